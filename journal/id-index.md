# The transfer ID index

This is the index of releases up to 0.3.0. [Certified ID runs](id-runs.md) replaced it.

Every voter looks up and inserts each ID of its own region. With 38 replicas on one machine at
40,000 transfers/s, that is 400,000 a second, so each microsecond costs 0.4 core.

Figures are from `IdIndexBenchmark`: 10 million random IDs in requests of 20, tmpfs, process CPU
per ID for look-up, insert, flush and compaction. Other builds shared the machine, and two runs of
the same code differ by up to 30%.

## Wrong guess: the cost is in the inserts

The first version buffered IDs in a hash table and ingested sorted files, to avoid RocksDB's skip
list. One run each, side by side:

| variant | µs per ID | look-up part |
| --- | --- | --- |
| sorted files, universal compaction, `get` | 7.7 | 5.3 |
| write batches instead | 8.2 | 5.5 |
| leveled compaction instead | 9.7 | 5.8 |
| `get` with direct buffers | 8.1 | 5.6 |
| `keyMayExist` first | 7.9 | 5.5 |
| `multiGetAsList` (incorrect, see below) | 6.5 | 4.1 |
| direct buffers, unpartitioned filters outside the cache (unbounded memory) | 5.5 | 2.9 |

The look-up of an absent key was two thirds of the cost, and no option removed it: RocksDB tests one
filter per sorted run.

## Decision: one Bloom filter in front, and sorted files

A single filter with all bits of a key in one word answers in one cache miss. With it, and with a
sort that creates no object per ID, three alternating runs gave:

| writer | µs per ID | look-up in the first 2 million |
| --- | --- | --- |
| sorted files (chosen) | 3.4, 3.0, 2.5 | 0.41-0.43 |
| write batches (`WriteBatchWriter`) | 3.6, 3.7, 3.5 | 0.34-0.43 |

The filter alone gave 4.2 and 4.4, on a busier machine. Compaction triggers of 4, 8 and 12 sorted
runs gave 4.6, 4.3 and 4.2 at 30 million IDs under a load average above 100, which is within the
noise. A later profile showed a gain, and the trigger is now 10 while the filter is effective ([capacity](capacity.md#overlapping-the-cache-misses)).

The filter is not stored, so it has no format and cannot be stale. The price is a scan at each start
and at each fourfold growth: 10 s for a database that grew from 3 to 9 million IDs during the scan.
The benchmark inserts far faster than a region does, so it overloads the old filter meanwhile; the
look-up took up to 2.2 µs in those intervals. Storing the filter would remove the scan at start; the scan
was bounded instead ([long histories](long-histories.md)).

## Bug: `multiGetAsList` reports damage as absence

A test overwrote 8 bytes of a table file and expected an exception. RocksJava's `multiGetAsList`
returned normally, with null for the keys that it could not read. A voter would have treated a
recorded ID as new. The index now uses `get`, which throws, and the scan checks the iterator's status.

## Pacing compaction

All replicas of a cluster index the same IDs, so they merge the same ten files at the same moment. RocksDB's self-tuning limiter never goes below a twentieth of its
maximum, which was 20 MB/s. With 38 replicas on one machine each merge took 3.3 cores for 2 s, and raised the p99 of those seconds from 360 to 470 ms.
The threads already had idle priority, which did not help; we suspect that virtual cores share physical ones.

The rate is now 4 MB/s, and five times more for each file beyond the merge's trigger. In the next run of `peak.toml` the index never took more than 2 cores, and
no slow second was a merge.
