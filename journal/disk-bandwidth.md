# The disk's bandwidth, and what limits capacity after it

**The aim of 600,000 transfers/s for `capacity-local.toml` on one disk is missed.** It needs about 1,100 MB/s even with compression, and the disk sustains about 430.

**Method.** A quiet machine of 32 virtual EPYC cores with one virtual disk. Unless stated otherwise, the workload was shortened to 25 s of warm-up and 15 s measured. Each figure is one run.

## Roofline

The disk took 810 MB/s from `fio` for 14 s. Under the replicas it took 700 to 1,050 MB/s for about 20 s, and then 360 to 440 MB/s for 10 to 20 s. We take that for the host's write-back, which we cannot observe.
An earlier test that overwrote 4 GB on another machine had shown 2,500 MB/s, and misled us.

| bytes per transfer and replica | plain | compressed |
| --- | --- | --- |
| segments | 89 | 56, [measured earlier](compressed-backfill.md#compression) |
| log, in whole pages | 69 | about 42, estimated |
| ID runs, with their first merge | 54, calculated | 54 |
| all | 212 | about 150 |
| zeros for new log files, until the first are recycled after about 9 million entries | 61 | 0 |
| transfers/s of 12 replicas at 430 MB/s, calculated | 170,000 | 240,000 |

The plain sizes are from each thread's `write_bytes`. Random IDs alone are 16 bytes in each of four copies, and 600,000/s would allow 60 bytes in all.

## When to compress

| option | verdict |
| --- | --- |
| always | About 0.45 µs per transfer and replica, by calculation. That is 0.7 core for `peak.toml`, which is short of cores. |
| above a rate | It would cost a replica with its own disk a seventh of its capacity. |
| **while writing entries waits for a third of the time** | Chosen. The first version counted CPU time too, which page faults on tmpfs could bring near that third. |

A log record is compressed on the replica thread, because its address is its offset in the file.

## Runs

| data on | build | offered per s | saved per s | note |
| --- | --- | --- | --- | --- |
| disk | `205d10bb`, [earlier](cost-per-transfer.md#result) | 300,000; 450,000 | 227,000; 133,000 | |
| disk | [pauses](bugs/slow-disk-blocks-ordering.md), [direct writes](direct-writes.md) | 400,000; 600,000 | 323,000; 348,000 | |
| disk | and a heap of 1,200 MiB | 600,000 | 252,000 | mean sync 66 ms instead of 35 |
| disk | direct writes, all segments compressed, G1 for the banks | 600,000 | 322,000 | contended host |
| disk | `94fead9b`, the unshortened workload | 300,000 | 275,000 | p99 under 390 ms for the 7 s between two slow periods of the disk |
| disk | `94fead9b`, young generation of 216 MiB | 400,000 | 323,000 | no refusal until the disk slowed |
| disk | `94fead9b`, a step from 333,000/s | 1,000,000 | 234,000 | the disk was slow throughout |
| tmpfs | `94fead9b` | 600,000 | 431,000 | young pauses up to 158 ms; 36 full collections |
| tmpfs | and `-Xms480m -Xmn216m -XX:SurvivorRatio=1` | 600,000 | 531,000 | up to 81 ms; 13 |
| tmpfs | and `-Xms1200m -Xmn768m -XX:SurvivorRatio=4` | 600,000 | 533,000 | up to 43 ms; 5 |

No run met the p99 of 500 ms, so **none establishes a capacity**, and compression shows no gain beyond the variation of the disk. On tmpfs the p99 passed 500 ms during the ramp, between 530,000 and 580,000/s.
No run of the new builds had a violation or a submission without an outcome. With the default heap, no replica exceeded 872 MiB.

## The collectors

**The banks' process** paused for 3.2 of 15 s at 200,000/s on 12 cores, up to 260 ms at a time, since G1 copies every transfer in flight. The p99 was 2,624 ms. With generational Shenandoah, direct writes and a table of open IDs without objects, it was 427 ms.
G1 with 960 MiB of young generation and 5 threads still paused for 4.9 of 15 s at 450,000/s. Shenandoah paused for under 50 ms in all of each later run.
It costs CPU time at low rates: 9.2 and 9.9 s against G1's 6.7 and 6.4, in alternating runs of 20 s at 20,000/s on two cores, where the p99 was 368 and 331 ms against 323 and 280.

**Wrong guess: a higher limit for the replica's old generation at high rates.** It removed most full collections of 100 ms. But the heap then grew by 300 MB inside young collections, which took 35 to 100 ms each instead of 5. It was not kept.

**The default heap stays.** A young generation of 216 MiB gains a fifth on tmpfs, but [all limits at once](../docs/memory-limits.md#all-limits-at-once) would no longer fit a machine of 3 GiB. [Sizing](../docs/sizing.md) names the options for such rates.

## Not built

- **Execution on another thread, and agreement on digests.** At 350,000 saved per second, the replica threads of Frankfurt's voters were 29 to 38% busy, by a sampler that undercounts a process above one core. Execution was 39% of that, and hashing payloads 6%.
  At 530,000/s on tmpfs an agreement took 48 to 79 ms, and a cut's execution 17 to 27 ms. So votes do wait for execution, and moving it is the next step where the disk and the cores suffice.
- **Sharing the leader's signature checks.** The [earlier design](bank-signature-checks.md#sharing-the-signatures) reached 90,000/s, against an aim of 150,000/s. Any such design changes what an attestation of the leader means.
