# The runs behind the sizing guide

[The sizing guide](../docs/sizing.md) summarizes [the runs of 0.4.0](#disk-memory-and-idle-cost-of-040). The others were made on the way to release 0.1.0. This entry keeps each run's commit and method, and the worse runs.

All figures below are from virtual machines with AMD EPYC cores and virtual disks, whose speed varies by up to a factor of 2.
Signatures, TLS, `fsync` and client verification are on, and wide-area delays are emulated. A figure is one run unless it is a range.

## Disk, memory and idle cost of 0.4.0

One run each of `kestrel bench --report-only` on commit `ea01a705`, with the data on a disk. Replicas and banks shared 2 cores of a busy machine, except for 12 cores in the last row, so these runs give no latency.
File sizes and CPU time were sampled every 10 s. Resident memory is the report's peak, or the largest sample in the first and the last row.

| workload | resident MiB | other results |
| --- | --- | --- |
| three regions of 4, idle for 110 s | 484 | 7.5% of a core per replica at first, and 4.3 to 5.3% in the last minute |
| then 130 s at 63 transfers/s, with `reference_bytes = [35, 35]` and `max_transfers_per_request = 1` | 492 | 13% of a core, falling to 7%. The segments grew by 841 KB in 90 s, so by about 150 bytes per entry. The log and the snapshots reached 14 MB, and the log was not pruned yet. |
| one region of 4 with 10,000 banks and a million accounts, 95 s at 4,000 transfers/s | 507 to 554 | A snapshot had 10 to 11 MB. A run of 262,144 IDs had 27.0 bytes for each. |
| one region of 4, 100 s at 40,000 transfers/s and 7.9 per signature | 516 to 537 | The log stayed at 117 to 129 MB. |
| `history.toml` with 10 million entries, for 150 s | 503 to 510 | The joiner is included; we did not check that its backfill had finished. |
| `connected-banks.toml` | 534 | A timeout of 240 s stopped the runner after the traffic, so it checked nothing. The other runs had no violation. |

Not repeated, and so removed from the guide: the memory at 100 million entries, with 10,000 sessions and in an hour at peak, the latency of [connected banks](#connected-banks), and the [growth of the old generation](capacity.md#memory-in-long-runs).
The guide's provision for 10,000 idle sessions still rests on the older run.

## Idle cost

Means over the 38 replicas of the default topology, in one run of `kestrel bench` with `rate = [[0, 0], [0.1, 63]]` and `warmup_s = 160`. It used 32 virtual cores and a
build shortly before commit `50ee706`. Clients are connected throughout.

| state | share of a core | resident MiB |
| --- | --- | --- |
| idle, 50 to 70 s after the start | 3.8% | 377 |
| idle, 70 to 110 s | 2.6 to 2.9% | 378 |
| idle, 150 to 170 s | 2.2% | 378 |
| 63 transfers/s, the first 40 s | 25 to 27% | 382 |

The compilers cause most of the decline. With the same replicas on 8 cores, the share is 4.0% after 100 s, and about 3% after five minutes.

## Disk

| per entry | measured | worst case |
| --- | --- | --- |
| entry with a 35-byte reference and its own signature, and its Merkle nodes | 182 bytes | 198 bytes |
| ID index, for the region's own transfers | 32 bytes | 33 bytes |
| **total** | **214 bytes** | **231 bytes** |

That is `kestrel bench` with one region, 15 minutes at 63 transfers/s and `max_transfers_per_request = 1`, on commit `253d7a0`. The worst
case is calculated from the longest varints. With references of 0 to 35 bytes and 2.7 transfers per signature, an entry takes 118 bytes.

The log and the snapshots do not grow: 17 MB at that rate, and up to 220 MB at 40,000 transfers/s. In 10 idle minutes only RocksDB's own
metadata grew, by 11 KB; it is rotated at 1 MiB per file. While the index is rewritten it takes twice its size, and during a backfill 2.5 times.

## Length of the history

`kestrel bench workloads/history.toml --report-only` with three values of `preloaded_entries`, on commit `4599947` with `1ca36fe`. Eight replicas, a joiner
and the banks share 8 cores, at 1,000 transfers/s and 1.1 per signature. Half of the IDs belong to each region. The page cache was
dropped as the warm-up began. Each cell has one run on each of three machines, of which the last was 2.7 times as fast. None had a violation.

| | 1 million | 10 million | 100 million |
| --- | --- | --- | --- |
| worst-region p99, mean of the seconds before the first event, ms | 208, 205, 191 | 202, 205, 190 | 211, 208, 189 |
| the same, while the joiner starts and fetches | 222, 224, 192 | 224, 228, 195 | 249, 247, 206 |
| restart after SIGKILL, until its restart nonce is certified, median of three, s | 1.61, 1.61, 0.54 | 1.72, 1.46, 0.56 | 1.52, 1.52, 0.57 |
| the slowest of those three | 1.77, 1.76, 0.56 | 1.76, 1.54, 0.67 | 1.72, 1.80, 0.58 |
| join, from the process's start until it is a voter, s | 2.9, 3.1, 1.6 | 2.9, 3.0, 1.8 | 3.1, 3.0, 1.7 |
| backfill of 81-byte entries, with its slow start, MB/s | 29, 30, 29 | 111, 108, 115 | 135, 143, 224 |
| peak resident memory without the joiner, MiB | 434, 433, 433 | 474, 471, 468 | 482, 485, 494 |
| the joiner's | 427, 424, 426 | 481, 491, 483 | 560, 555, 598 |
| most open files, in any replica | 117, 113, 116 | 133, 134, 129 | 141, 149, 213 |
| SDK: p99 of balances, receipts and statements, ms | 10, 10, 3 | 9, 11, 3 | 17, 16, 5 |

A later run at 100 million, on `a5cbeaa` and the first machine, was worse: 228 and 292 ms, a restart of 1.86 s, and 77 MB/s. That machine had probably slowed,
since both commits then fetched 20 million entries at 80 to 88 MB/s in alternating runs.

These ledgers have few epochs. With many, a joiner needs a [pin](../docs/state-transfer.md#starting-from-a-pin) to vote as soon.

The [storage benchmarks](figures-0.1.0.md#storage), on commit `253d7a0` and 4 cores, measure the stores alone. Look-ups begin with an empty page cache.

| entries or IDs | 1 million | 10 million | 100 million | 302 million |
| --- | --- | --- | --- | --- |
| read, prove and verify a random entry, p50 and p99 | 0.17, 0.59 ms | 0.14, 0.34 ms | 0.23, 0.69 ms | |
| new ID, the first 5,000 look-ups, p50 and p99 | 8, 211 µs | 11, 260 µs | 53, 419 µs | 41, 282 µs |
| new ID, after 500,000 look-ups, p50 | 0.3 µs | 6 µs | 28 µs | 31 µs |
| recorded ID, the first 5,000, p50 and p99 | 39, 435 µs | 158, 683 µs | 246, 695 µs | 260, 855 µs |
| opening the index | 0.24 s | 0.27 s | 0.26 s | 0.50 s |
| index files and size | 4, 31 MiB | 3, 305 MiB | 13, 2.9 GiB | 34, 8.9 GiB |

The fill ended at about 300 million IDs, when a compaction exhausted the 22 GiB of free disk.

## Commands and range reads

Wall time of the whole command on commit `b96998c`, beside the running network of `history.toml` on the same 8 cores: the median of five runs, and their range.
The exports are three runs and one.

| entries | 1 million | 100 million | 100 million, without the [AOT cache](../docs/configuration.md#jvm-options) |
| --- | --- | --- | --- |
| `keygen --help`, the start alone | 0.35 s (0.33–0.35) | 0.39 s (0.36–0.47) | 0.47 s |
| `account balance` | 0.63 s (0.54–0.67) | 0.64 s (0.54–0.68) | 1.5 s |
| `transfer get` of the bank's oldest transfer | 0.55 s (0.49–0.73) | 0.51 s (0.45–0.53) | 1.2 s |
| `account statement` | 0.68 s (0.61–0.69) | 0.59 s (0.56–0.63) | 1.5 s |
| `transfer submit`, with a commit of about 0.2 s | 0.76 s (0.71–0.89) | 0.94 s (0.80–0.96) | 2.1 s |
| `ledger export` to tmpfs | 1.6–1.7 s | 37 s: 2.7 million entries/s, 320 MB/s | |

Nearly all of a short command is the JVM's start and the initialization of its libraries ([journal](cli-start.md)). For many calls, use the SDK or the [gateway](../docs/gateway.md).

| the SDK's verified `getEntries` | 3.4 million entries, idle network | 100 million, random positions, under load |
| --- | --- | --- |
| one entry, p50 and p99 | 0.7, 1.9 ms | 3.0, 11 ms |
| 1,024 entries, p50 and p99 | 2.2, 5.0 ms | 7.7, 21 ms |
| entries/s with 8 such calls in flight, after the client's warm-up | 1.0–1.4 million | 0.4–0.7 million |

## An hour at peak rate

`kestrel bench-host workloads/long-run.toml`: 40,000 transfers/s, 2.5 per signature, and twenty replacements. The disks and cores held five regions of 4
replicas, each on its own 2 cores; one shared the banks' 8. Of 144 million transfers none was refused, and there was no violation. The worst-region p99
was 381 ms, the p99.9 462 ms, the longest stall 0.23 s, and a replacement took 3.5 to 7.8 s. **No replica, joiners included, passed 583 MiB.**
The code was `0bdd532` with the storage and memory changes up to `f150c1f`, so its backfills had no throttle.

| median in minutes | 0–10 | 10–20 | 20–30 | 30–40 | 40–50 | 50–60 |
| --- | --- | --- | --- | --- | --- | --- |
| Frankfurt: p99 of 6 s intervals, ms | 256 | 264 | 260 | 276 | 275 | 265 |
| Singapore: the same | 346 | 355 | 355 | 365 | 372 | 364 |
| Lagos: the same | 341 | 341 | 344 | 353 | 358 | 356 |
| Frankfurt's three lasting voters: resident MiB | 512 | 525 | 537 | 550 | 552 | 556 |
| their heap | 283 | 290 | 290 | 290 | 290 | 290 |
| their open files | 114 | 115 | 115 | 115 | 115 | 117 |
| Lagos's three: resident MiB | 431 | 482 | 488 | 516 | 516 | 517 |

**Neither is quite flat.** The p99 ends 4 to 6% above its start. Backfills lengthen with the history, from 16 s to 265 s at 28 to 78 MB/s, so one or two
are always running after half an hour. During Frankfurt's own, the p99 of a minute is up to 20% higher. Native memory grew by 31 MiB in Frankfurt after minute 10,
6 of them in the last 20 minutes, and by 23 MiB in Singapore. Lagos's step is its ID filter growing to 32 MiB.

A replica collects its old generation when that holds twice the live data, and at least 192 MiB. At this rate that is a pause of 0.1 s, at most 0.19 s, every 5 minutes.

## Accounts

A million accounts of 10,000 banks give a worst-region p99 of 186 ms in two runs, as do 4,000 accounts. Replicas are resident with at most 429 and 425 MiB.
That is `kestrel bench` for 95 s with three snapshots, at 4,000 transfers/s and one per signature, with twelve replicas on the fastest of the machines
above, and the same commit. The two slower machines had 232 ms with a million accounts and 226 ms with 4,000, on earlier commits.

A snapshot of a million accounts has 15 MB. The replica thread only copies references to capture it, and copies the pages that it changes while a worker encodes.

### Connected banks

A voter has one TLS session per bank of its region. Each adds about 12 KB of resident memory beyond the initial heap, and 10,000 idle ones take a quarter of a core.

`kestrel bench workloads/connected-banks.toml --report-only` runs 4 replicas and 4,800 banks on 8 cores, at 2,000 transfers/s and 1.1 to 1.2 per signature, and restarts a follower.
The first two columns are three alternating runs each on commit `4a83851`, without and with `connection_per_bank`. The third is two runs on `c65af16`, with the load on a shared connection.
There, 10,000 further SDK connections on a second machine made 300 reads a second; the program that opened them with `BankConnections` is not in the repository.

| sessions per voter | 2 | 4,800, which carry the load | 10,000 beside the load |
| --- | --- | --- | --- |
| p50 before the restart, median of the seconds | 26–27 ms | 21–23 ms | 30 ms |
| p99, the same | 34–35 ms | 39–44 ms | 60–63 ms |
| p99 after the restart, the median and the worst second | 34–36, 47–108 ms | 95–170, 793–880 ms | 62–71, 451–482 ms |
| until all sessions are back | | 13–17 s | 21–25 s |
| the busiest replica thread | 30–32% | 38–42% | 35–40% |
| the busiest thread for clients' sockets | unused | 19–20% | 24–25% |
| peak resident memory | 428–431 MiB | 469–470 MiB | 540–542 MiB |

Every transfer was saved, without a violation. Most of the second column's spike is the runner's, whose 4,800 SDKs reconnect on the same cores. The third column's runs
each had a stall of about 0.4 s, probably a full collection ([journal](connected-banks.md)).

## Replicas and clusters

A replica's work per second does not grow with the number of clusters, because the [batch interval](../docs/timers.md#batch-interval) does. Latency grows by
about two intervals. At 25 clusters of 40 and 40,000 transfers/s, give a replica 1.25 cores, and 2 in the first clusters of the preference order.

| clusters × voters | batch interval, ms | peers | messages sent/s | KB sent/s | signatures verified/s | the same in the coordinator |
| --- | --- | --- | --- | --- | --- | --- |
| 5 × 4 | 10 | 7 | 934 | 339 | 1,184 | 1,556 |
| 10 × 4 | 20 | 12 | 793 | 364 | 1,186 | 1,603 |
| 25 × 4 | 50 | 26 | 699 | 432 | 1,037 | 1,545 |
| 5 × 13 | 10 | 15 | 1,061 | 576 | 3,430 | 4,851 |
| 10 × 13 | 20 | 19 | 859 | 595 | 3,345 | 4,889 |
| 25 × 13 | 50 | 30 | 721 | 645 | 2,779 | 4,670 |
| 5 × 40 | 18 | 42 | 723 | 770 | 6,217 | 8,965 |
| 25 × 40 | 90 | 56 | 500 | 744 | 4,549 | 7,800 |
| 5 × 100 | 45 | 102 | 538 | 704 | 6,249 | 9,025 |

The interval is now 30 ms at 10 clusters and 90 ms at 25, so the rows with a shorter one overstate the rates.
These are simulated means per replica on commit `677c079`, at 400 calls/s, so they leave out nearly all payload. `-Dkestrel.sizes=25x40` selects a size; that one needs over 12 GiB of heap.

```
mvn -pl testkit -am test -Dtest=ScaleBenchmark -Dsurefire.failIfNoSpecifiedTests=false
```

The runs below use `kestrel bench-host` on the same commit, at 4,000 transfers/s, with up to four replicas on each machine of 3 cores. Machines are at least 3 ms apart. None had a violation.

| network | transfers per signature | cores per replica | resident MiB, median | worst-region p99 |
| --- | --- | --- | --- | --- |
| 5 × 4 | 1.3 | 0.37 | 423 | 402 ms |
| 10 × 4 | 1.2 | 0.36 | 422 | 430 ms |
| 5 × 16 | 1.3 | 0.34 | 423 | 440 ms |
| 5 × 4, longer at full rate | 1 | 0.36 | 423 | 333 ms |
| the same with 10,000 banks and a million accounts, not 500 and 4,000 | 1 | 0.39 | 605 | 444 ms |
| `many-regions.toml`: 25 clusters, 142 replicas | 1.1 | 0.30 | 698 | 510 to 742 ms by region; 1,063 ms in the one that replaced a voter |

The larger population adds 5 to 18 ms at the median. Its p99 and its memory came from snapshots, whose present cost is under [Accounts](#accounts). A region's banks share the SDK's connections there; [Connected banks](#connected-banks) has their own.

**`many-regions.toml` misses its p99 of 600 ms on one machine.** These runs of `kestrel bench` had 32 virtual cores and one disk, at 1.1 transfers per
signature. None had a violation, and the regions shown saved every transfer. The figures of the first four regions were not kept on `50ee706`.

| commit | regions that keep their quorum | p50 | p99 |
| --- | --- | --- | --- |
| `c08fa63` | all 24 | 467 to 613 ms | 655 to 862 ms |
| `50ee706` | 20 of 24 | 451 to 587 ms | 740 to 888 ms |
| `50ee706`, on a busier host | 20 of 24 | 513 to 655 ms | 935 to 1,126 ms |

A replica then uses about 0.17 core and 400 MiB. [The journal](many-processes.md) has the profile and the other trials.

### 1,000 replicas

`workloads/thousand-replicas.toml` ran once with `kestrel bench-host` on commit `096909e`: 25 clusters of 40 at 40,000 transfers/s for 80 s, 2.1 transfers per signature, and an emulated 80 to 250 ms
between regions. The 269 virtual machines had AMD EPYC cores, 4 GiB a core and a virtual disk, and were at least 3 ms apart. Their processors differ by up to a factor of 2.

| machines | cores | run | CPU under load, median and maximum | memory in use, median and maximum |
| --- | --- | --- | --- | --- |
| 240 | 5 | four voters each | 55% and 69% | 2.4 and 2.8 GiB |
| 20 | 4 | two voters of the coordinator each | 48% and 61% | 1.7 and 1.8 GiB |
| 5 | 4 | the banks | 29% and 55% | 1.7 GiB |
| 4 | 4 | one joiner each | 22% and 26% | 1.7 GiB |

A voter outside the coordinator uses 0.54 core, and the virtual network 0.15 core more. Its resident memory peaks at 472 MiB at the median, and at most at 630 MiB. Idle, a machine with four voters is 17% busy.

| | |
| --- | --- |
| events | three replacements, a join and a leave, each done in 1 to 5 s; SIGKILL of 20 voters, whole machines at a time, for 20 s; the loss of Lagos |
| violations | none; all 4.6 million entries were checked |
| saved | 39,501 transfers/s. The 24 regions that kept their quorum saved everything, and changed no leader. Lagos refused while it was lost. |
| p50 | 367 ms in the coordinator, 431 to 532 ms elsewhere |
| p99, target 600 ms | **missed in 22 of 24 regions:** 455 ms in the coordinator, 559 ms in one region, 605 to 685 ms in 19, and 707 and 710 ms in two |
| p99 of Singapore, with 12 of 40 voters killed | 789 ms; those voters voted again 8 to 17 s after their restart |
| worst region's p99 in one second | 581 to 634 ms in the first 10 s and the last 24 s; 1,255 ms when two machines of the coordinator were killed |
| wide-area copies per region pair | 1.12 |

A whole region of 40 that returns under this load needs spare cores to catch up. With one core per replica, it committed again about 35 s after an outage of 6 s. Lagos returned after the traffic, and
voted after 9 s. [The journal](many-replicas.md) has the method.

## Backfill

A joiner votes 2 to 3 s after its process starts, at 1 to 100 million entries. [Length of the history](#length-of-the-history) has the method of the first two rows.

| the joiner's machine | backfill, goal 200 MB/s | rise of the p99, goal 10% |
| --- | --- | --- |
| 8 fast cores, shared with 8 replicas at 1,000 transfers/s | 224 MB/s | 9% |
| 8 slower cores, the same | **135 and 143 MB/s** | **18 and 19%** |
| 8 slower cores, shared with 12 replicas at 10,000 transfers/s | **50 and 61 MB/s** | **25 and 18%** |
| its own 2 cores, at 40,000 transfers/s, without the throttle | **28 to 78 MB/s** | **up to 20%** in the coordinator |

CPU sets the rate. On a shared machine, the start of the joiner's JVM also raises the p99 for about 3 s.

On the release itself, `3fda40b`, one run of `peak-history.toml` with a machine of 4 cores per replica had five backfills, at 60 to 102 MB/s. Its p99 was 390 ms, and one replica [diverged](divergence.md).

## Starting from a pin

[Those figures](../docs/state-transfer.md#starting-from-a-pin) are from commit `4599947` with `1ca36fe`.

## A live audit

On 8 cores that a region of 4 replicas shared, shortly after commit `4a83851`, a live audit of 3,418,006 entries at 200 per signature took 5.7 to 7.1 s in six runs: 480,000 to 600,000 entries/s.

## What limits twenty changes an hour

This is arithmetic; none of it was run.

**Wrong guess.** The first projection, for 500 GB, assumed 150 MB/s and changes in proportion to cluster size. It gave 19 backfills at a time, and 73 MB/s served by each of 38 voters.
It concluded that the limit of f incomplete voters lowers no rate, because any number of learners can backfill at once. But a voter can be in only one pending replacement
(`MemberRules`), so a region that keeps its size runs at most n + f backfills. No backfill at peak load had reached 150 MB/s either.
A region of four with four changes an hour therefore needs 111 MB/s per joiner at 500 GB, and three times that after three years.

| option | effect on the limit | cost |
| --- | --- | --- |
| More voters in the small regions | 9 backfills at 7 voters, instead of 5 | Machines. It needs no code. |
| A faster backfill | Proportional, up to what the complete voters serve | The ID index was [48% of a joiner's background CPU](long-histories.md#7-the-joiner-collected-more-than-it-hashed), and hashing 26%. The history still outgrows any rate. |
| Restoring a backup before the admission | The backfill covers only the time since the backup, and any number of machines can be prepared at once. | `backup restore` exists, and audits the whole history first. The joiner still builds its ID index from the entries: 32 minutes for 750 million IDs. |
| Shipping the ID index too | Removes that remainder. | An omitted ID would be recorded twice, so the index would need a certified digest. Not built. |
| Keeping old segments in an archive that the region shares | The backfill stops growing. | It changes the invariant that f + 1 replicas of a region hold each entry. Not built. |

## What the guide said about history before 0.4.0

Unless they say otherwise, these figures are of release 0.1.0.

### Length of the history

`kestrel bench workloads/history.toml --report-only` runs eight replicas, a joiner and the banks at 1,000 transfers/s. Each range covers three machines of 8 cores.

| entries | 1 million | 10 million | 100 million |
| --- | --- | --- | --- |
| worst region's p99 | 191–208 ms | 190–205 ms | 189–228 ms |
| the same, while a joiner starts and fetches | 192–224 ms | 195–228 ms | 206–292 ms |
| restart after SIGKILL, until the replica votes | 0.5–1.8 s | 0.6–1.8 s | 0.6–1.9 s |
| join, from the process's start until it votes | 1.6–3.1 s | 1.8–3.0 s | 1.7–3.1 s |
| backfill, with its slow start | 29–30 MB/s | 108–115 MB/s | 77–224 MB/s |
| p99 of the SDK's reads | 3–10 ms | 3–11 ms | 5–17 ms |

These ledgers have few epochs. With many, a joiner needs a [pin](../docs/state-transfer.md#starting-from-a-pin) to vote as soon.

At 100 million entries, a `kestrel` command that reads or pays takes 0.5 to 1 s with the [AOT cache](../docs/configuration.md#jvm-options), mostly for the JVM's start. For many calls, use the SDK or the
[gateway](../docs/gateway.md). The SDK reads 0.4 to 0.7 million verified entries a second there, and `ledger export` writes 2.7 million to tmpfs.

### Projection to a year

This is a projection, not a measurement: two billion entries, of which the largest region orders 750 million. The ID index was [measured](id-runs.md#cost-per-id) up to 250 million IDs.

| quantity | arithmetic | result |
| --- | --- | --- |
| entries | 2 billion × 182 to 198 bytes | 364 to 396 GB |
| ID runs | 2 billion × 27 bytes | 54 GB |
| page cache for their filters | 750 million × 2.6 bytes | 1.9 GB |
| duplicate checks at the region's peak | 15,000/s × 5 µs | 0.08 core |
| filters that a joiner fetches before it checks IDs | 2 billion × 2.6 bytes, at 55 to 300 MB/s | 17 to 93 s |
