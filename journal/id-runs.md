# Certified ID runs

## The problem

The [first index](id-index.md) was private to each replica, and could only be built from entries. Whoever lacked IDs therefore waited for the whole history. A retired region's banks
waited 39 to 44 s at 40 million entries. A quorum with two backfilling voters [refused writes](bugs/two-returning-voters-stall.md). Indexing, at 1.5 µs per entry, also bounded a join.

## Who builds whose runs

All figures in this table are calculated, for two billion entries and a region with 37.5% of them.

| option | disk per replica | CPU per transfer of the network | a retirement or a moved bank | a destroyed region's runs |
| --- | --- | --- | --- | --- |
| own runs only | 20 GB | 0.15 µs | a scan of all entries: 30 min | lost |
| own runs, copied to f + 1 voters of a majority of regions | 20 to 54 GB | 0.15 µs, and 81 wide-area bytes per copy | fetch filters, scan the uncertified range | need their own holders, handover and repair |
| **everybody builds all** | 54 GB | 0.4 µs | nothing | survive with the entries |

We chose the last. It also removed the notion of source clusters from the index, and lets any region look up any key. Its price at 1,000,000 transfers/s is 0.4 core of
background work and 81 MB/s of writes per replica, and 20 ns per transfer on the replica thread. Rows sort by bank, so other regions' filters stay out of the page cache.

## Layout

| ranges | table | runs after one year, and ten | largest merge |
| --- | --- | --- | --- |
| 2²⁴, 2²⁸ | 512 MiB | 15, 82 | 7 GB |
| 2²⁰, 2²⁴, 2²⁸ | 32 MiB | 22, 90 | 7 GB |
| **2¹⁸, 2²², 2²⁷** | 8 MiB | 38, 172 | 3.6 GB |

These are calculated means. The small table needs no storage of its own, since a start reads its entries again.

Filters are mapped, because 1.9 GB do not fit a small machine's heap. A page can then be read from the disk long after its hash was verified, and a zeroed sector would make every ID new. So each
cache line has a checksum, which took about a tenth of a look-up in a profile.

## Cost per ID

`IdIndexBenchmark`, commit `5d267468`, the server's JVM options, one virtual EPYC core of a busy machine, ext4, requests of 32 random IDs. One run per size.
Look-ups are elapsed time, averaged since the previous tenth of the run. Storing is the append's elapsed time and the CPU time of sorting and merging, averaged since the start.

| IDs | runs at the end | look-up of a new ID | storing | look-up of a recorded ID |
| --- | --- | --- | --- | --- |
| 2 to 20 million | 7 to 16 | 0.39 to 1.29 µs | 0.19 to 0.28 µs | 22 to 39 µs |
| 125 million | 41 | 3.9 µs | 0.34 µs | 79 µs |
| 175 million | 21 | 1.3 µs | 0.47 µs | 103 µs |
| 250 million | 37 | 3.7 µs | 0.41 µs | 78 µs |
| 2 billion, 750 million of them the region's; extrapolated | 38 on average, 61 at most | 3.8 µs, 6.1 at most | 0.45 µs | |

A run costs a look-up about 0.1 µs whatever its size, while its filters are in the page cache. The files took 27 bytes per ID.

**The aim of 0.5 µs on a young ledger was missed at first:** a home ID cost about 1.1 µs, against 1.4 before. We had guessed 15 ns per run, for one overlapped cache miss. In the profile, loading the
line is a third of a look-up, and the search for the partition a fifth. One private filter over all small runs removes most tests; see below. The aim of 5 µs at 750 million holds on average, by extrapolation, against 31 µs before.

## Summary filters

A replica keeps one Bloom filter of 16 MiB for each of up to four spans of 2²⁴ positions. A key sets 4 bits of one word. Only the keys that pass it are tested against the runs of that span.
It has the runs that this process wrote, and the banks for which it has made a look-up. Every other run or bank is tested as before, so a restart, or a voter's first turn as a checker, costs only time.

**Why no recorded ID becomes new.** A range counts as covered only after each of its keys is added or its bank is marked as omitted, and a look-up reads the coverage first. A summary of an earlier generation of the index is not used.
Its memory is reused only after the running look-ups have ended. Two mutations, of the coverage and of the omitted banks, are detected.

`IdIndexBenchmark` to 20 million IDs, alternating, on a busy machine. Look-ups are the mean of the run, in ns. Building is sorting, merging and summarizing, per ID of any region.

| variant | look-up of a new ID | building |
| --- | --- | --- |
| no summary | 1,130, 1,023, 1,060 | 333, 322, 324 |
| hashing and access in one loop | 447, 435, 426 | 447, 448, 463 |
| **hashing first, then a short loop of accesses** | 324, 321, 286 | 394, 364, 352 |

With 24 ns for the append, a home ID costs 0.70 µs instead of 1.42, so the aim of 0.5 is still missed. Runs of 2²⁷ positions are never summarized, so an old ledger gains less.
The first version added all regions' keys, which took 173 ns per transfer at replicas that made few look-ups. It also was on the heap, where each young collection copies it until its promotion.

One later run, with [direct writes](direct-writes.md) and the JVM's loop optimizations, on two reserved cores, gave 224 ns per look-up, 19 for the append and 278 for building: 0.52 µs. It had no control run.
The look-up of a recorded ID took 42 to 54 µs before the first merge and 91 to 132 µs after it, since merged rows are then read from the disk.

## 750 million IDs

One run of `IdIndexBenchmark` on one core, beside other work on that core and its disk. Look-ups cover the last 17 million IDs of each step. Storing took 0.27 to 0.43 µs.

| million IDs | 75 | 150 | 225 | 300 | 375 | 450 | 525 | 600 | 675 | 750 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| runs at the end | 31 | 16 | 32 | 17 | 33 | 18 | 34 | 19 | 19 | 36 |
| look-up of a new ID, CPU µs | 2.4 | 0.7 | 1.6 | 0.9 | 1.9 | 0.9 | 2.8 | 1.2 | 2.7 | 1.8 |
| the same, elapsed | 7.7 | 1.4 | 5.2 | 4.0 | 2.9 | 1.9 | 6.1 | 1.8 | 4.6 | 3.8 |

The aim of 5 µs holds at 750 million, and in CPU time at every size. The rest is waiting for the core, and for the reads after false matches.

A recorded ID took 290 to 700 µs on that disk. Its directory and its block are two reads, which miss the page cache after a merge; the first figures of 22 to 39 µs were of cached rows.
We left that. Caching merged rows takes 24 bytes of memory per ID and [CPU time for each new page](direct-writes.md), and a retry reads its old entry from the disk anyway.

## Certification

| option | entries per certification | pending state | what a liar can do |
| --- | --- | --- | --- |
| each voter reports its hash | f + 1 to n per region | a tally per run | add entries, unless the ledger knows the layout |
| **one command with f + 1 signatures** | 1 | none | nothing that is recorded |

The ledger then needs no layout, so the simulator can use ranges of 8 to 64 entries. A cut with a command cannot commit by votes, so voters wait for four ranges: one command per 26 s at the peak rate.

## On real processes

One run each, on four shared cores.

| run | result |
| --- | --- |
| a destroyed region is retired at 40 million entries | its banks' first receipt after 2.9 s, against 39 to 44 s on eight cores |
| a joiner at 12 million entries, 5,000 transfers/s and 2% retries | all filters 3 s after its snapshot, all entries after 21 s; no refusal |
| `kestrel ledger index` at 12 million entries, beside four replicas of 0.3.0 on three cores | 17 s of CPU, 28 s elapsed |

We did not convert the RocksDB files: they lack the other regions' IDs.

## What went wrong

- **Remote runs that their holders had deleted.** A voter kept the filters of small runs after the ledger had certified their merge, since it had no gap. A minute later no peer had their blocks, and
  those retries stayed unresolved. Only a run that is certified now counts as fetched. `CertifiedRunTest.returningVoterReplacesRemoteRunsThatItsPeersHaveMerged` failed before that.
- **The campaign hardly reached the new code.** Of 600 mixed seeds, 4 read a remote block, because short backfills end first. The scenario `runs` withholds the certified entries, and 211 of its first 300 seeds do.

## Not done

- A joiner fetches the filters of all banks, and could start with its own banks' filters.
- A leader with local runs does not know what a batch costs voters with remote ones, so it [limits each bank's old IDs](bugs/repeated-ids-replace-leader.md).
- A voter that no peer gives the newest entries still has a gap, as does every backfilling voter before rules version 4.
