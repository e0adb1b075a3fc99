# What the code assumes of its libraries

Each assumption was checked against the library's source, independently of the writing of the code that relies on it. The sources were
gRPC 1.85.0-SNAPSHOT (in use: 1.85.1), Netty 4.2.8-SNAPSHOT (4.2.21), RocksDB 11.9 (11.8.1, whose Java source and `OPTIONS` file were read too),
the Corretto provider's main branch and 2.5.0 tag, and JDK 25.

## Faults

| assumption | what the library does | fix | test |
| --- | --- | --- | --- |
| A frame's size bounds its memory. | Protobuf keeps unknown fields as objects. A 4 MB frame of nested groups allocated 480 MB, retained 238 MB and took 105 to 370 ms, on the replica thread and before authentication. A lying replica could send an SDK four times that. | `FrameMarshaller` discards unknown fields, and counts the others before it parses. | `SessionMethodTest`, `ApiEndpointTest` |
| Clients' bytes on the wire bound their cost. | gRPC accepts gzip by default, on both ends. | No decompressor is registered. | `ApiEndpointTest` |
| A connection has at most 16 streams. | Reset streams do not count, and resets have no limit by default. | 100 in 30 s. | `ApiEndpointTest` |
| A handshake is short. | TLS has 10 s, but gRPC then waits 120 s for HTTP/2. At 500 connections a second that fills all 20,000. | 20 s. | none: it is a duration |
| `/livez` answers while the replica does. | The JDK's HTTP server reads a request on a pool thread, with no timeout by default. Four stalled clients held the pool. The dashboard had the same code. | `PageServer`: virtual threads and limits. | `PageServerTest` |
| A key file that was written with `O_SYNC` is durable. | Its name is not, until its directory is synced. Neither were the ancestors of a new directory, nor a subdirectory that a killed process had created. | `DurableDirectories` | `DurableNamesTest` |
| A line that was printed is written. | `PrintStream` hides errors. `kestrel feed` exited with 0 on a full disk, and went on after its reader had ended. | It checks after each page. | `BankCommandsTest` |
| Arguments are UTF-8. | They are decoded by the locale; see [payment-file-ids.md](payment-file-ids.md). | They are validated. | `MainTest` |
| A RocksDB status has a text. | `getState` may return null. | It is checked. | none: no input is known to cause it |

Lowering the frame limit alone was not enough for the first fault: a queued call of 260 KiB would still retain 15 MB.

## Assumptions that hold

| library | assumption | evidence |
| --- | --- | --- |
| Netty | Every peer is verified, also on a resumed TLS session. | Resumption skips the trust manager, and servers issue TLS 1.3 tickets by default. `Handshake` verifies the session's certificate again. The SDK has a new context for each connection, so it never resumes. |
| Netty | A handshake ends within 10 s, and small writes are not delayed. | The defaults of `SslHandler` and `TCP_NODELAY`. |
| Netty | A paused connection reads no more. | `SslHandler` reads on only until it has one record. |
| Netty | A channel can move to another event loop. | Deregistering clears each handler's cached executor. |
| Netty | A failed write is noticed. | The void promise fires `exceptionCaught`, which closes the connection. Writes wait for `isWritable`. |
| Netty | Every buffer is released. | Four replicas with paranoid leak detection and a collection every 2 s reported none over 120,000 transfers, a wiped disk and failed handshakes. |
| gRPC | A call is never repeated, and sending is not bounded. | The SDK disables retries and service configs. Both ends check `isReady` and have their own limit. |
| gRPC | Control frames are bounded. | At most 10,000 are queued. The SDK sends no pings; it detects a silent replica itself. |
| RocksDB | An ingested file is durable when the call returns, without the WAL. | `SstFileWriter` syncs it, and ingestion syncs the link and the directory before it writes the manifest. |
| RocksDB | Ingestion does not modify the file. | `write_global_seqno` is false, although the Javadoc says true. |
| RocksDB | Damage never reads as absence. | A filter partition that cannot be read counts as a match. Blocks have XXH3 checksums. With `paranoid_checks`, a failed compaction stops the database, and the next ingestion fails. |
| Corretto | A signature cannot be altered into another valid one. | `Ed25519Test` adds the group order to S. |
| Corretto | Weak keys never verify anything. | The provider does not check a key's order, so the ledger and `kestrel genesis` do, before they list it. |
| Corretto | There is no fallback. | Signers name the provider, which refuses them if its library or a self-test failed. Only the parsing of keys is the JDK's. |
| Corretto | A cached verifier is clean after a failure. | `verify` resets it in a `finally`. One that threw is not cached again. |
| Corretto | Any message can be verified. | Above 1 MiB it throws an unchecked exception. The largest that a decoder accepts is a snapshot offer of 394 KB. |
| `fsync` | A failed sync is never repeated. | `WriteQueue` runs nothing after a failure, and the replica halts. |
| `fsync` | `fdatasync` is enough for the log. | Files are written in full, synced and renamed before use, and the directory is synced. No thread is interrupted, which would close its channel. |

## Caveats that remain

- **Ingestion ignores write stalls.** Nothing bounds the files that wait during a long compaction. That slows only the look-ups that pass the Bloom filter.
- **Universal compaction rewrites the whole index,** by default also every 30 days, and needs its size in free space.
- **After a failed `fsync` and a restart without a reboot,** the page cache may hold log records that the disk lacks. If a power loss follows, the next
  sync marker shows them as damage. Until then the replica has a damaged disk, and counts toward f.
- **The reset limit is per connection, and streams that end normally have none.** The client port still needs a firewall against floods.

## Warnings

`mvn package` and the logs of 12 replicas after 3 million transfers had none. RocksDB's own `LOG` has two at each start or ingestion, on the prefetch
size and on a missing unique ID, both about the file that is being ingested. `-XX:-PrintWarnings` hides the JVM's warning that raising a thread's
priority needs a privilege; replicas only lower it.
