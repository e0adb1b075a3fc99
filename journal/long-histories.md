# Long histories and long runs

**Problem.** Nothing but entries and proofs may grow with time. These are the bottlenecks in the order found.
[sizing-runs.md](sizing-runs.md) has the final figures. All runs are on virtual machines with virtual disks.

## 1. The runner

An hour at 40,000 transfers/s is 17 GB of entries, and a machine had 24 GB free. The runner kept the data of removed replicas, copied the
ledger once per host, and wrote it twice more for the report. It now deletes, hard-links, and has `--report-only`. The record itself fits:
checking 147 million submissions took 6.5 minutes with a 30 GiB heap. Replacing the *newest* voter keeps three per region alive for the hour.

The default 38 replicas did not fit the available machines, so the hour has 20. It was started first, and so ran without any fix below.

## 2. Memory followed the ID index

A Frankfurt voter went from 700 to 960 MiB, in steps where the Bloom filter grew (16, 64 and 128 MiB), while RocksDB filled its 64 MiB cache.
Lagos, with a seventh of the IDs, levelled off at 800. An outgrown filter also stays until the collector frees it.

The first plan was to store the filter, to avoid its scan at each start. But the largest region has 100 million IDs after seven weeks, so for
almost all of its life no filter that fits in memory helps, and a stale one would record an ID twice. The filter is now capped at 32 MiB,
and the scan at 25 million IDs. RocksDB's cache has 16 MiB, since uniform look-ups miss a cache of either size.

The price is 28 to 31 µs per new ID in a large index, flat from 100 to 302 million. The gain: filling the index alone to 100 million peaked
at 752 MiB instead of 1,065. A 25-minute run of the new code grew by 150 MiB, but its machine was so overloaded that a quarter of the transfers were
refused, and it shows nothing. Section 6 shows that the drift was not gone.

## 3. A minute of refusals at 100 million entries

Twelve replicas on 8 cores started on a preloaded ledger with an empty page cache, and refused every write for 60 s. All were scanning
their index, and each index had dozens of unmerged files: RocksDB's write stalls do not apply to ingestion. A look-up tests a filter in each.

| index alone, after a bulk load | files | new ID, cold, p50 |
| --- | --- | --- |
| 100 million, unthrottled | 78 | 304 µs |
| 490 million, unthrottled | 776 | 7,497 µs |
| 100 million, throttled above 12 files, and left to settle | 13 | 53 µs |

Bulk inserts now wait for compaction, for at most a second per call. That lowers their rate from 700,000 to 450,000 a second. The later runs had no
refusal after the warm-up, but they also have eight replicas and a third of the load, so they do not show what each change gains.

Wrong guess: that a compaction needs the index's size in free space. The throttled fill ran out of 22 GiB with 9 GiB of IDs. The likely
cause is that RocksDB deletes no file that is newer than a running compaction, so the output of the small ones piles up behind a long one.

That was also the one user path whose time depended on the size: the p99 of reads was 43 s. A CLI call took 1.1 to 1.7 s at every size, half of it the JVM's start.

## 4. Backfill

The joiner hashed each entry to verify the range proof, and again to build the blocks. The proof is now checked against the nodes of the built
blocks, before any is written. Blocks are decoded without copying every entry, the ID table is sorted by a primitive prefix, and the leader
is the last local source. Together, with 20 million entries and eight replicas on 8 cores, in alternating runs:

| | fetch, MB/s | worst-region p99 before and during, ms |
| --- | --- | --- |
| before | 105, 104, 95 | 207 to 248, 207 to 244, 211 to 253 |
| after | 150, 168, 138 | 204 to 247, 205 to 234, 207 to 244 |

Sparing the leader did not remove the rise. It is 20% even for a 1.3 s backfill of a million entries, so on shared cores much of it is the
joiner's JVM starting. In a profile of the joiner, the index takes as much CPU as fetching and storing; hashing is 40% of the latter.

A joiner still reaches 950 MiB. The parallel collector grows the old generation to `-Xmx` before it collects it, and the responses in flight
are promoted. Only a smaller `-Xmx` lowers that.

## 5. Found by reading

The replica thread listed every segment four times a second to look for missing ranges, which is 30,000 after a year. It now starts at
the end of the sealed prefix. The gain is not measured. Nothing read old segments, so a scrub was added.

## 6. Memory followed `-Xmx`

The hour was repeated with the smaller caches, and stopped after 30 minutes because it still drifted. Section 2 had found the smaller part.

| a Frankfurt voter, MiB, at minute | 0 | 4 | 9 | 14 | 19 | 24 | 29 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| heap | 256 | 544 | 592 | 592 | 592 | 592 | 592 |
| other anonymous memory | 122 | 205 | 218 | 234 | 243 | 250 | 260 |
| resident | 416 | 788 | 849 | 865 | 874 | 881 | 890 |

Only 80 MiB of that heap were live. The parallel collector grows the old generation to `-Xmx` before it collects it, and a young collection that
touches new pages took up to 59 ms against the usual 3 to 12. The JVM's own tracking explained about 110 MiB outside the heap; the rest is `malloc`, for RocksDB and TLS.

| option | result |
| --- | --- |
| a smaller `-Xmx` | Not tried: a large network or an overload needs the room, and running out stops the replica. |
| `HeapLimiter`: a full collection at twice the live size, and at least 192 MiB | The heap stays at 290 MiB. The price is a pause of 60 to 160 ms every 5 minutes at peak rate on 2 cores. Before, it came every 6 minutes in Frankfurt and about every 20 in Lagos. |
| reusing the ID tables | Frankfurt promotes 0.4 MB/s, like Lagos, instead of about 1.2. The rest is probably the batch headers that wait for a snapshot. |
| `TrimNativeHeapInterval` | Returns what `malloc` has freed. It ran only together with the others. |

With all three, a whole hour stayed under 583 MiB, and its p99 was 381 ms against 585 ms; changes to the exchange and the index have a share in that. Native
memory still grows by 4 to 5 MiB in ten minutes in Singapore, and less in Frankfurt by the end. The cause was not found; RocksDB's per-table metadata and
larger compactions are the suspects. Checking the record took 12 minutes, in 30 GiB of heap.

## 7. The joiner collected more than it hashed

Sixteen responses of 1 MiB, each decoded and rebuilt into blocks with spare capacity, overflowed the 12 MB survivor space. The runs below have 20 million
entries, eight replicas and 1,000 transfers/s on one machine of 8 cores. Each is one run, and adds to the row above; the first two ran under the profiler.

| change | fetch, MB/s | joiner's pauses, s | full collections | its resident MiB | its CPU, s | p99 of a second, before and during the fetch |
| --- | --- | --- | --- | --- | --- | --- |
| none | 114 | 4.6 | 9 | 866 | 80 | 210, 270 |
| requests of 2,048 aligned entries, exact blocks, reads of 256 KiB, `HeapLimiter`, a batched ID index | 131 | 1.3 | 3 | 569 | 68 | 210, 255 |
| one write per run of blocks, reused ID tables | 174, 194 | 0.7 | 0 | 494, 497 | 55, 55 | 202, 235 |

Writing a response in one call took `pwrite` from 15% of the background threads' time to 6%. A read had opened the file for each 10 KB block, which
defeats read-ahead. Hashing is now 26% of that time and the index 48%, besides its compaction. The plan to keep a response in one buffer was dropped, since
decoding was 1.4%. Across regions a request still asks for 1 MiB, because the round trip sets the rate there.

## 8. Yielding

Twelve replicas at 10,000 transfers/s leave 8 cores little to spare. Each cell is the worst-region p99 of two runs, alternating but for the throttle's first cell, in ms.

| variant | three replacements, 1.5 million entries | one join, 12 million entries |
| --- | --- | --- |
| low thread priority alone | 331, 332 | 322, 330 at 65, 67 MB/s |
| compiler threads at low priority too | 329, 287 | |
| a fixed 15 MB/s | 304, 300 | |
| `BackfillThrottle` | 319, 315 | 285, 306 at 50, 61 MB/s |

Between joins the p99 of a second is 220 to 260 ms. Even at 15 MB/s a join raises it to between 310 and 410 ms for three seconds, so most of a join's
cost to its neighbors is the start and the compilation of a JVM. The compiler's priority gave one good and one bad run, and was left alone.

The throttle costs rate wherever the machine is noisy. Section 7's last workload, repeated with it 75 minutes later, fetched at 80 to 88 MB/s in four runs, against 194. The
p99 before the join had also gone from 202 to about 230 ms, so the machine had slowed; the two effects were not separated.

## 9. Restart

Class initialization times showed two steps that grow from 1 to 100 million entries: opening RocksDB, from 0.04–0.05 s to 0.06–0.39 s, and listing
the segments, from 0.02 s to 0.07–0.14 s. Both now run while TLS loads, which takes 0.3 s. RocksDB opens its tables on 8 threads, and deletes leftovers later.

The larger cause was the measurement. The preloader handed over an index in the middle of its compaction, so eight replicas on one machine each repeated
that work during the run. Even the JVM's own start took up to twice as long then. Two runs at that size were discarded because the shared disk filled, probably with those copies, and the replicas stopped with `storage_failed`. The preloader now waits for it.

| restart on the two slower machines, s | 1 million entries | 100 million |
| --- | --- | --- |
| before, two runs of three restarts | 1.2 to 1.6 | 1.5 to 3.3 |
| after, the same number, with a longer workload and a dropped page cache | 1.4 to 1.8 | 1.3 to 1.8 |

The growth is gone, but a restart of a small ledger is no faster. The runs do not show how much of the gain is the preloader's.

## 10. Time to vote

Each epoch's keys are proved by the one before. A year's 175,000 epochs took a joiner 30 s on 8 cores, for 413 MB of proofs.

| option | result |
| --- | --- |
| checking f + 1 signatures instead of a quorum | Not built: under a factor of 2, and an unknown peer is served at 25 MB/s, which alone takes 17 s. |
| a proof that skips epochs | Impossible: the keys that could sign it are erased when their epoch ends. |
| a pin from the operator, who already supplies the genesis | 1 s. The SDK has the same option. |

The backfill then verifies the earlier proofs on one low-priority thread. It used to run them on all cores at normal priority, beside ordering.

## Not done

- **A pin is optional,** so an operator who omits it still waits.
- **Listing the segments** is linear in their number. It is hidden at 1,500, and was not measured at a year's 30,000.
- **Installing a snapshot** was not changed. With 4,000 accounts it ends 0.12 s after the server starts.
