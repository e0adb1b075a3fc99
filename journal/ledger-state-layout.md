# Accounts in copy-on-write pages

**Problem.** One thread executes every transfer, on a budget of about 0.15 µs besides hashing. The same thread must capture a snapshot of a million accounts
without a pause, and a command with many operations must apply atomically.

**Options.** These were compared by reasoning; only the last was built.

1. Flat arrays, cloned for each snapshot: 40 MB copied on the replica thread at once.
2. A persistent map: free snapshots, but several allocations per transfer.
3. Rows of five longs in pages of 128, with an index of row numbers. A capture copies the page references; the first write to a page after it copies 5 KB.

**Choice.** The third. The same capture is the undo record of a command and of a dry run, so there is no separate undo log. Clusters and operators are
small, and are copied into a draft instead.

**Measured** with `ExecutionBenchmark` (thread CPU time, 100 transfers per request, uniform accounts, a capture every million transfers, a loaded EPYC host):

| accounts | ns per transfer | bytes allocated per transfer | capture | encoding, on a worker | snapshot size |
| --- | --- | --- | --- | --- | --- |
| 4,000 | 95–99, after a first round of 198 | 0.3 | 33–42 µs | 1–5 ms | 92 KB |
| 1,000,000 | 524–723 | 40 | 36–93 µs | 73–92 ms | 15 MB |

The budget holds while the busy accounts fit in the cache. With a million equally busy ones it is missed by a factor of four: a transfer then has two dependent
cache misses per account, and each page is copied once per snapshot, which is the 40 bytes. That is 2–3% of a core at 40,000 transfers/s, so nothing was done
about it then. Execution now [looks up a group's accounts first](capacity.md#overlapping-the-cache-misses).

Storing each value as its XOR with the row before cut the snapshot from 40 MB to 15 MB.

## The copies lengthened the collector's pauses

With a million accounts the p99 peaked every 30 s. The first suspects were the encoding and the 15 MB write, but the collector's log showed the
cause. Every page was copied once after each capture, over many seconds, and each copy outlived the young generation. With the encoder's
buffers that promoted 65 MB per snapshot, in pauses of 30 to 165 ms. The CPU figures above do not show it.

- A snapshot is now encoded at once, and then released, after which pages are written in place again. Commands release their capture too.
- Pages have 16 rows, so the writes during the encoding copy an eighth as much. A capture now copies 250 KB of references.
- The encoder keeps its buffer, and the file is written back in steps of 256 KiB.

These were measured together, with `kestrel bench` on 8 virtual cores: 12 replicas, 10,000 banks, 4,000 transfers/s at one per signature, 95 s.

| | worst-region p99, ms | highest p99 of a second at the three snapshots | young pauses per replica, s | resident MiB |
| --- | --- | --- | --- | --- |
| 4,000 accounts | 226 | no peaks | 0.2–0.3 | 420–431 |
| a million, before | 293 | 360, 357, 344 | 0.9–1.4 | 552–652 |
| a million, after, on another machine | 232 | 342, 269, 236 | 0.3–0.5 | 428–436 |

On a machine 2.7 times as fast, two runs with a million accounts and one with 4,000 all had 186 ms, and no peak. A restored table still copies each page once, since the decoded image is never released.
