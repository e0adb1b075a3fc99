# Writing a payload twice

**Problem.** A transfer reaches the disk in the log, before the vote, and again in a segment, after execution. The question is what
the second write costs, and whether the log could be the permanent store.

**CPU and bytes.** Two minutes of one Frankfurt follower in `workloads/long-run.toml` (40,000 transfers/s, 2.7 per signature, 2 virtual
cores, commit ebe661d), from each thread's `schedstat` and `io` in `/proc`:

| writer | CPU per transfer | bytes to the disk per transfer |
| --- | --- | --- |
| log, with zeros for new files | 0.52 µs | 213 |
| **segments: the second write** | **0.24 µs** | **119** |
| ID index, with compaction | 1.34 µs | 59 |
| the whole replica | 23 µs | 391 |

Hashing and building the entry are not in that row. They run on the replica thread, and any design needs them.

**Latency.** A temporary build put `entries/` on tmpfs, which takes the second write off the disk. Eight replicas shared one virtual
disk and 8 cores, at 20,000 transfers/s and 26 per signature, so the disk carried eight second writes. Worst-region p99 in ms, alternating:

| segments on | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| the disk | 221 | 237 | 217 |
| tmpfs | 229 | 227 | 220 |

There is no difference beyond the noise.

**The write-once store.** `WriteOnceEntryStore`, in `testkit`, implements `EntryStore` on a log that is never pruned. It stores an entry without
its transfer and its signature, and reads those from the batch's log record. It is told where each request lies, and it has no recovery, no
backfill and no cache of recent entries, all of which favors it. So it was compared as a store, and has not run inside a replica.

`WriteOnceBenchmark` stores 8 million entries as fast as the disk allows: cuts of 400 transfers in five certified batches, 2.7 transfers per
signature, and one log sync per cut. It ran on commit 4599947's stores, on 8 virtual EPYC cores and a virtual disk. The runs alternated; the first
pair includes the compiler's warm-up.

| per entry | twice: `SegmentStore` | once |
| --- | --- | --- |
| CPU to store it, with hashing, µs | 1.99, 1.66, 1.12, 0.92 | 2.40, 1.83, 1.09, 1.40 |
| bytes written | 236 | 253 |
| bytes kept | 126 | 150 |
| log sync, p99, ms | 1.18, 1.23, 0.58, 0.44 | 1.14, 0.73, 0.37, 0.52 |
| CPU to read it in a scan, µs | 0.55, 0.41, 0.31, 0.28 | 0.53, 0.29, 0.24, 0.30 |
| read, prove and verify a random one from the page cache, p50, µs | 108, 103, 59, 63 | 209, 135, 116, 127 |

```sh
mvn package -DskipTests -Ddistribution.format=dir
java @server/src/main/resources/io/kestrel/server/server.jvm-options \
  -cp "testkit/target/test-classes:cli/target/kestrel-0.1.0/kestrel-0.1.0/lib/*" \
  io.kestrel.testkit.baseline.WriteOnceBenchmark DIRECTORY
```

**Wrong guess: that writing once writes less.** A log file is filled with zeros before use, so that a sync changes no metadata. A pruned log
recycles its files and skips that; a permanent one cannot. Without the zeros the variant would write the 150 bytes that it keeps, 36% fewer,
and each sync would also write the file's size. That form was not measured.

**Choice: twice.** Writing once saves no CPU, keeps 19% more, and doubles the time of a proof, which reads several log records. It also breaks two
limits. At 63 transfers/s with one signature each, a real replica's log took about 800 bytes per entry (five 8 MiB files for 50,000 entries)
against the limit of 250, and it grows while idle. And a backfill delivers entries and not batches, so the segment format would have to stay too.

A permanent payload file beside a pruned log would meet both limits. It was not built: a vote would wait for two `fsync` calls.
