# Compressed blocks and fetched ID runs

The goal is 300 MB/s of uncompressed history at 40,000 transfers/s, indexes included, for at most 10% of the p99. **The first builds missed both parts.** [The last](#yielding-cores) meets either one on a shared machine, but not both at once.

One run of `workloads/backfill.toml` at `205d10bb`, on a quiet machine of 32 cores, moved 7.3 GB in 75.5 s: 97 MB/s, with the throttle reaching its floor. The seconds' p99 rose from 400-900 ms to as much as 1,860 ms,
and Singapore refused 4% of its transfers. All 39 replicas shared one disk, and a log sync took 32 ms. The disk is the suspect, but there is no control run without the joiner, with the earlier code, or with separate disks.

The runs below were on a machine with a load average of 130 to 200, where only CPU seconds are comparable.

## Compression

One preloaded segment of 90-byte entries, in blocks of 128, by the thread's CPU time. One run of eight passes each.

| zstd level | bytes per entry | compression, MB/s | decompression, MB/s | both with a new context per block |
| --- | --- | --- | --- | --- |
| 3 | 50.8 | 189 | 569 | 97, 239 |
| 1 | 51.6 | 267 | 609 | 134, 255 |
| **-1** | 56.2 | 384 | 1,169 | 172, 368 |
| -7 | 61.6 | 439 | 1,418 | 200, 410 |

A joiner decompresses each block twice, once on the balance index's single thread, so decompression decided. We had guessed that a context costs 3 µs. It costs more than its block, so contexts are pooled.

| who compresses | verdict |
| --- | --- |
| Every replica, as it executes | Rejected: 0.24 µs per transfer at every replica, by calculation, on the path that limits the throughput. |
| The source, for each transfer of the block | Rejected: the same work at every join, and no saving of disk. |
| **The source of a block's first copy** | The joiner stores what it received, and later copies need no compression. Entries that a replica executed stay uncompressed on its own disk. |

Files, messages, backups and archives share one block encoding. A segment's identity is its Merkle root, since zstd's output may change between versions.
A response is 8,192 entries, not a whole segment: 16 segments in flight would be 60 MB of heap, and a slow link would exceed its timeout.

## ID runs

A joiner fetches each certified run that it mostly lacks, from its own region, and checks each partition against the certified hash. That took a tenth of its workers' Java samples, about 0.1 µs per entry.
[Building](id-runs.md#cost-per-id) costs 0.2 to 0.5 µs and another read of the entries. The price is 27 bytes per entry on the link, which nearly cancels the 34 that compression saves.

## Runs

Four voters and one joiner, 20 million entries (1.8 GB), one run per row unless it has several times. The time is from `backfill_started` until the joiner reports itself complete, which excludes the balance index.

| build | cores | transfers/s | time | note |
| --- | --- | --- | --- | --- |
| `459bd68c`, before | 11 | 5,000 | 21 s | |
| `542a3c7a` | 11 | 5,000 | 32 s | The throttle was at or near its floor for 20 s. |
| `459bd68c` | 3 | 500 | over 45 s | |
| `d37d3e32` | 3 | 500 | 31, 36, 37 s | Throttled in 1 and 4 ticks; the third run was profiled. |

The builds differ in much else, such as the batch interval, and the runs did not alternate. The joiner's `entries/` took 1.1 GB instead of 1.8.

**The first new build was slower.** The throttle compared each tick's mean delay with the lowest of the last 300 to 600. With one or two cuts per tick, jitter alone exceeded its 15 ms.
It now smooths the delay and tolerates the measured jitter, up to 50 ms. A backfill that adds only jitter is therefore throttled less, which may have contributed to the p99 above.

The joiner's workers used 24 to 25 CPU-seconds, or 1.2 µs per entry, with the balance index two-thirds done. Of their Java samples, hashing had 45%, the balance index 24%, and decompression 17%, which overlaps the index.
So 300 MB/s needs over 4 such cores, and the balance index's one thread is at or beyond its limit there. It now indexes 64 pages per task and copies whole blocks; neither change was timed alone.

## What went wrong

The first reader of sealed segments checked a long block's CRC before allocating it. A forger can compute that, and make it allocate 512 MB. It now hashes such a block entry by entry first.

## Copying the balance index

A joiner that lacks 256 segments or more now copies the balance index from f + 1 voters, as one with an archive does. One run per row, at 40,000 transfers/s.
The 12 cores were part of a busy machine, whose host took a fifth of the CPU time when we looked, so those rows are hardly comparable.

| build | set-up | MB/s | a second's p99 before, and during |
| --- | --- | --- | --- |
| before | 4 voters, 12 cores, 31 million entries | 223 | 60 ms; mostly 130 to 140 ms |
| copy, and a throttle that opens by 40% per tick | the same | 178 | 62 to 252 ms; 205 to 497 ms |
| both, and a throttle that counts the batch interval | the same, 26 million | 213 | 59 to 246 ms; 90 to 1,156 ms |
| **copy alone** | 4 voters, 20 quiet cores, 51 million | 276 | not recorded |
| **copy alone** | `backfill.toml`, 32 quiet cores | 117, throttled in 137 logged ticks | not recorded |

Our time limit ended the last two runs before their reports, so their records were not checked either. The faster opening showed no gain and a worse p99, and was removed.
The throttle does not see that a backfill's CPU use stretches the batch interval, which we suspect of doubling the median in the first row. Counting it showed no clear gain in one run, so it was not kept.
**Both parts of the goal are still missed.**

## Yielding cores

Three regions of four voters on 12 cores showed why the p99 doubled. The throttle never acted, since the cuts were on time. The backfill raised the voters' CPU pressure, so they extended the batch interval, and transfers waited for batches.

| CPU time per entry | joiner's workers | all sources' workers |
| --- | --- | --- |
| blocks compressed by their first source, at 40,000 transfers/s | 0.82 µs | about 0.5 µs |
| blocks stored bit-packed, and sent as they are, at 2,000 transfers/s | 0.53 µs | 0.16 µs |

The roofline is four SHA-256 blocks per entry, and half a block for its ID. In the second profile, hashing with the JDK's digest around it had about two thirds of the joiner's samples, and no other method over 5%.
So 300 MB/s needs 1.8 such cores in the joiner and 0.5 in the sources. Fetched partitions of ID runs are now copied twice instead of five times at the source, and written directly; that was not timed alone.

One run per row, at 40,000 transfers/s, and on tmpfs unless it says otherwise. Latencies are the median second's p99 in the joiner's region, for the 12 s before the join and during the backfill.

| set-up | limit on the interval's extension | MB/s | p99, ms |
| --- | --- | --- | --- |
| 3 × 4 voters, 12 cores, 42 million entries, before bit-packing | none | 192 | 232, 467 |
| the same, 31 million | 15 ms above the lowest of the last two minutes | 47 | 201, 247 |
| the same | **40 ms above what lasts at the lowest rate** | 51 | 213, 234 |
| 2 × 4 voters, 12 cores of a busy machine, 41 million, on its disk | **40 ms, as above** | 75 | 334, 293 |
| `backfill.toml` with 66 million, 32 cores | none | 319 | lost: our time limit ended the run during its check |
| the same, but the host withheld 85 CPU-seconds | **40 ms, as above** | 191 | 310, 315; at most 359 |

**The first limit never left its floor.** A joiner's pacer starts at zero, so a machine that is always under some pressure looked disturbed for two minutes.
The second takes its baseline from 3 s at the floor. On 12 cores it stayed near the floor too, so that machine has no room for a backfill. On 32 cores it acted three times: while the joiner compiled its code, and twice on reaching 400 MB/s, when the p99 rose by 14%.
With two regions, the p99 varied more without the backfill than with it, and the limit still held the rate down: it cannot tell other causes of pressure from its own.
We kept it, since payments come before a join. We expect no pressure on a replica's own machine, but did not measure there.

Idle scheduling priority was not tried. A thread that gets no core cannot reach a safepoint, so on a saturated machine each collection would stall its replica.

## Next

- Measure on separate machines, and `backfill.toml` on a disk. The 38 voters alone write about as much as that one disk takes.
- The limit falls to its floor while the joiner compiles, and needs 10 s to open again. It also overshoots downward, from 400 to 134 MB/s.
