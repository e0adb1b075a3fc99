# Bytes per transfer on the disk, and the default heap

**Problem.** One disk of 430 to 800 MB/s [limited twelve replicas](disk-bandwidth.md), and [stalled 38](disk-bursts.md#the-hosts-writeback). Zstandard began only after the disk had stalled, and ended 30 s later, just before the next stall.
It could not be always on, since it takes about 0.45 µs per transfer and replica, half of that on the replica thread.

**Method.** A quiet machine of 32 virtual EPYC cores with one virtual disk, unless stated otherwise. Each figure is one run. Bytes are each thread's `write_bytes`.

## Bit packing

Most of what Zstandard saves is in fixed-width fields: an entry's origin, and the high bytes of accounts and amounts. Hardly any of their bits vary between neighbors.

| option | bytes per entry | ns per entry: in, out | verdict |
| --- | --- | --- | --- |
| plain | 90 | | |
| Zstandard at level −1, [measured earlier](compressed-backfill.md#compression) | 56 | 234, 77 | It stays for backups and archives, since it also finds repeated text. |
| a codec that knows each field | about 55, calculated | | Not built: each new kind of entry would change it. |
| **a mask of the varying bits in each record's first 64 bytes, per block** | 56 | 28, 30 | Chosen, and always on. `Long.compress` is one instruction on x86. |

The last row is the best round of a microbenchmark with the server's JVM options. In a profile at 584,000/s, packing took 3% of a replica's time for entries, and 5% of the replica thread for the log.
References are not compressed. A block whose entries have origins of different lengths, as when only some regions have passed epoch 127, packs less well.
The log's compression by Zstandard is deleted, and a saturated disk now only stops the zeros for new log files.

| bytes per transfer and replica, in large requests | before | now, at 260,000/s | floor |
| --- | --- | --- | --- |
| segments | 89 | 58 | about 45 |
| log, in whole pages | 69 | 59 | about 35 |
| ID runs, with their first merge | 54, calculated | 60 | 16 per copy |
| all | 212 | 177 | about 110 |
| zeros, until log files are recycled after 9 million entries | 61 | 12 on average | 0 |

Snapshots and the balance index, which waits at this rate, wrote under 1 byte. The floor is the entropy of the workload's fields, by estimate.
The log's records are 48 bytes per transfer by calculation; we have not explained the rest, beyond the page that each sync writes again.
**At 600,000/s even the floor is 790 MB/s, so that disk cannot meet the aim.** The next step is the ID runs: the smallest could hold only an order of positions, and no IDs.

## Pacing the merges

All replicas merged their first 16 ID runs at 4.2 million entries, at 30 MB/s each. For 38 replicas that is 1.1 GB/s and 1.5 cores, and a merge is needed only once in 105 s at the peak rate.
A step now waits for 19 times its own duration, or until the ledger has grown by a quarter of the rows that it merges. The change was not timed by itself.

## Summary filters for all home banks

At 584,000/s, a follower spent 15% of its time probing the filters of single runs. It had made its first look-up for a bank after the summary had omitted that bank, which lasts for 16 million entries.
A voter checks more requests exactly when its peers are late, so this cost came at the worst time. Every bank of the own chain is now included.

## The heap

Survivor spaces of 36 MiB overflowed at 500,000/s, so the batches in flight were promoted. They now have 72 MiB, and the heap's maximum grew by as much, so [all limits](../docs/memory-limits.md#all-limits-at-once) still fit.

| young generation, at 600,000/s offered on tmpfs | saved per s | young pauses: median, longest | all pauses of 12 replicas | resident |
| --- | --- | --- | --- | --- |
| 144 MiB, [an earlier build](disk-bandwidth.md#runs) | 431,000 | up to 158 ms | | 872 MiB |
| **216 MiB** | 530,000, in the machine's first run | 10, 157 ms | 32 s | 923 MiB |
| 768 MiB | 584,000 | 18, 34 ms | 6 s | 1,482 MiB |

Neither met the p99, and 768 MiB would put a replica above 1 GiB at any rate. A size that follows the machine needs a launcher that reads its memory, or a larger maximum heap, from which the limit of the ledger state follows.
The first full collection now comes at 320 MiB instead of 192, which was hardly above the live data at these rates.

## Results

**The aim of 600,000/s is missed, and the highest rate that met the p99 is 260,000/s.** No run had a violation or an unknown outcome. The rows are of two machines; the second's host was contended.

| workload | data on | machine | result |
| --- | --- | --- | --- |
| `capacity-local.toml`, 260,000/s | disk | first | p99 381 ms. The disk fell to 410 MB/s for 12 s, which only the background writes noticed. |
| 320,000/s | disk | second | 278,000/s saved. The disk stayed near 400 MB/s for 25 s. |
| 440,000/s | tmpfs | second | 0.3% refused. Singapore's banks built a backlog at the end of the ramp, with young pauses of up to 128 ms, and needed 25 s to clear it. The last 19 s had 380 to 520 ms. |
| 520,000/s for 20 s | tmpfs | first | 0.4% refused; a median of 575 to 755 ms |
| a step from 500,000 to 1,500,000/s | tmpfs | first | 508,000/s saved. The seconds before the step had 390 to 440 ms, and the last one 850. |
| `peak.toml` | disk | second | p50 415 ms, p99 1,604 ms |
| `peak-settlement.toml` | disk | second | 7% refused, in four periods of 7 to 17 s. Replicas took 13% more CPU time, and a cut's execution 9 ms instead of 2. |

**The stalls of `peak.toml` remain.** Its replicas wrote about 310 MB/s instead of 320 to 420, but that machine's disk slowed to about 250. We had expected a third less to suffice.

On 12 cores and tmpfs, `peak-settlement.toml` refused 27% of its transfers, and `peak.toml` none, with a p99 of 2,242 ms; one run each of `2f6a024a`. **So the mix misses its aim of a p99 within 10%.**
We suspect the execution: a payment runs from its bytes, but every other kind is decoded into objects and encoded again. The runs were not profiled.

## Against release 0.3.0

`capacity-local.toml` at 220,000/s for 20 s, on 12 cores and tmpfs, in alternating runs. A test suite shared the cores during the third pair. Plain transfers thus lose no capacity to rules version 4, net of all other changes.

| build | saved per s | p99, ms | replicas' CPU time, s | violations |
| --- | --- | --- | --- | --- |
| release 0.3.0 | 175,000, 163,000, 137,000 | refusals | 435, 433, 416 | submissions without an outcome, in each run |
| `2f6a024a` | all, all, 202,000 | 478, 537, refusals | 385, 372, 362 | none |

## What limits the rate on tmpfs

At 520,000 to 584,000/s, replicas and banks used 22 to 26 of 32 hardware threads, and the busiest replica threads 71 to 75% of theirs. Execution is 40 to 50% of that thread, and a cut blocks it for 19 ms.
Each of an agreement's five steps can wait for one, so an agreement takes 50 to 60 ms instead of 10, and the next cut is larger. **Execution on another thread is the next step, and is not built:**
reads, admission and membership all use the ledger on the replica thread.

**Wrong guess: that the limits on inlining slow execution.** It takes 390 ns per transfer in a replica, and 90 in a microbenchmark with the same options; 66 with the JVM's defaults, and 112 with forced inlining of its hottest methods.
Its samples are mostly the first access to an account's row, so we infer cache misses. Hashing took 210 to 214 ns in all three.
