# The start of a command

**Problem.** A balance took the SDK 8 to 20 ms and the CLI 1.1 s, or 2.1 to 2.9 s without the AOT cache. `keygen --help` was slower with the cache than
without it. All times are wall times of `account balance` on 8 virtual AMD EPYC cores, beside a sandbox. They vary by about 0.05 s.

| where the time went | s | change | gain, s |
| --- | --- | --- | --- |
| The launcher ran `find-jdk` twice and a second script: about 20 processes. | 0.09 | One sourced file, and no `grep` or `dirname`. | about 0.07, not measured alone |
| picocli is Java 5 bytecode, which the AOT cache silently omits. It was read from its jar and verified in every process. | 0.23 | The build adds stack maps and raises the class version. | 0.15 |
| The JVM loads all 8,400 classes of the cache at its start, a replica's too. | 0.28 | A second cache of 6,700 classes, trained on the short commands in a JVM of their own. | 0.04 to 0.10 |
| G1 starts threads and tables that a short process never uses. | | The serial collector, as a default that `KESTREL_JAVA_OPTIONS` can override. | 0 to 0.04 |
| Netty's transport, BoringSSL, the Corretto provider and protobuf's descriptors initialized in turn, after the arguments were parsed. | 0.33 | Three threads initialize them while the main thread parses. | the rest |

Together they give 0.61 s instead of 1.07 s, and 1.5 s instead of 2.1 s without a cache. [sizing-runs.md](sizing-runs.md#commands-and-range-reads) has each command.

**Wrong guesses.**

- *Round trips.* The handshake, the confirmation, the checkpoint and the statements are all within the region. The client's thread waited for 24 ms in all.
- *The extraction of native libraries,* 13 MB per process. Once the three threads ran, loading them from `lib/native` changed nothing: 0.608 against 0.615 s.
- *A cache without class linking,* which loads classes on demand. It was slower: 1.16 to 1.20 s against 0.89 to 0.92 s. Nor did a fixed mapping address help.

**What remains** is flat: 0.14 s until `main`, 0.11 s for picocli's reflection, 0.06 s for Jackson and the two TOML files, 0.07 s for gRPC's channels and the
handshakes, and 0.05 s for the calls. Nearly all of it is class initialization in the interpreter, which JDK 25 cannot cache. A native image or a resident process would remove it;
`kestrel gateway` is such a process.

## A refusal for a slow start

A new SDK connection refused writes once f + 1 of its first connections had been silent for 3 s. On an overloaded machine that refused a user's first transfer.

A slow client alone did not reproduce it: with a ninth of one core, a transfer took 22 s and was saved, because silence is counted in ticks, and a busy thread has few.
It takes replicas that are slow too, as in a sandbox. No timeout can tell those from hung ones, and a new client of a hung region should still be refused soon.

So another region is the control. If it answers while the home is silent, the fault is the home's, and the refusal comes after 3 s as before. If nothing
answers, the transfer waits for 8 s, the connections' own timeout. A refused connection or a replica's own refusal still counts at once.

## Export

`ledger export` decoded and formatted on the thread that read and wrote, at 1.1 million entries a second. Chunks of 128 KiB are now formatted on the common pool and written
in order; the bytes are the same. 100 million entries take 37 s instead of 95 s. The one thread that reads the segments and writes 11.7 GB is now the
limit: the process spends 21 s in the kernel.

## Range reads and the live audit

A verified range costs the SDK's thread about 0.7 µs per entry, of which hashing the leaves and their nodes is half. That bounds a connection at 1.4 million entries a second, and from the
page cache it reaches 1.0 to 1.5 million, with 8 or 16 pages of 1,024 or 2,048 entries in flight. So nothing was changed.

A live audit of 3.4 million entries takes 5.3 to 7.2 s, before and after these changes, and 21 to 27 CPU-seconds. It is warm-up that limits it: the compilers use as much CPU as the SDK's thread.
Without the cache's profiles it took 6.3 to 6.5 s against 6.2 to 6.5 s, and with the parallel collector and huge pages 8.2 to 8.4 s, so its options stay.
