# The peak of 0.4.0 on separate machines

**Question.** On one 32-core machine, `peak.toml` has a p99 of 350 to 390 ms in most seconds, and about 1 s while all 38 replicas wait for [their shared disk](disk-bursts.md#the-hosts-writeback).
Does that tail disappear with a disk per replica? And what do the new pacer and timeouts cost or gain where cores are idle and links lose packets: at peak, with a silent leader, and with a lost coordinator?
One machine can show neither, since its disk and its CPU pressure are shared.

**Smallest set-up.** The goals are stated for the [reference set-up](../docs/performance.md#method): 38 voters, 3 joiners and 5 machines for banks, with 4 cores each.

## Results

One run each of `62bc75a4`, at 40,000 transfers/s and 2.5 per signature. `bench-merge` found no violation, and no healthy region refused a transfer.
The figures of 0.3.0 are from other machines, and its faults cut off whole machines, so the columns show no certain gain or loss.

| worst region, ms | 0.3.0 | this commit | simulated, 12 seeds | goal |
| --- | --- | --- | --- | --- |
| `peak.toml`: p50, p99 | 304, 422 | 337, 380 | | p99 320 |
| `silent-machine.toml`: worst second for Frankfurt's and Singapore's leader | 382, 660, perhaps not leaders | 750, 788 | 563 | 500 |
| `coordinator-lost.toml`: the others' worst second | 1,408 | 1,286 | 1,135 | 1,100 |

**The long tail of one machine is gone, and all three goals are missed.** Seven seconds of the peak had a p99 above 420 ms, the worst 629 ms. None of these spikes lasted over 2 s. They were not traced.

The median is now the miss: it is 33 ms above that of 0.3.0, which is the price of a floor of 20 ms and no acceptance votes. Frankfurt's requests waited 24 ms for their batch, and the others' 12.
The replicas used 4,060 s of CPU time, set-up included, and at most 551 MiB.

The simulator underestimates a failover by 150 to 225 ms. The two fault runs also had a median second of 410 ms against 371, so about 40 ms of that is their younger processes or slower hosts.

That commit had a timer for the coordinator's silence which [was then removed](fast-failover.md). In the simulator it had saved 20 to 60 ms of a lost coordinator.

**A mistake.** The hosts' records include ledgers of 650 MB, which crossed the lossy links at under 1 MB/s. Remove the links' conditions before collecting them.

## The second question

Since those runs, a silent leader is replaced sooner, a change of term is not paced, a region's CPU pressure must agree with its cores' load, and a replica writes fewer bytes. The simulator had underestimated a failover by 150 to 225 ms,
and one machine shares its CPU pressure, so neither can say whether the three goals hold now. The set-up is the same.

One run each of `ea01a705`, without a violation. The hosts' median steal time was 3 to 6%.

| worst region, ms | `62bc75a4` | `ea01a705` | goal |
| --- | --- | --- | --- |
| `peak.toml`: p50, p99, p99.9 | 337, 380, 528 | 332, 405, 451 | p99 320 |
| its worst second | 629 | 470 | |
| a silent leader in Frankfurt, in Singapore; a silent follower | 750, 788; at most 500 | 732, 661; 572 | 500 |
| a lost coordinator | 1,286 | 1,285 | 1,100 |

**All three goals are still missed.** Sets of machines differ by about 20 ms, so only Singapore's failover and the peak's worst second are likely gains. The p99 rose in Lagos and São Paulo, and the silent follower got worse; neither was traced.
The median is unchanged: a request waits for its own region's batch, for Frankfurt's, and for the import of the acceptances, at a floor of 20 ms each.

## Figures that were not repeated

These are single runs of `d79289e3`, before release 0.2.0, on the reference set-up with 1.8 transfers per signature. Only `peak.toml` and `peak-reads.toml` were checked; the rest used a histogram per second in the load generator.

`peak.toml` is 40,000 transfers/s for 110 s during three replacements. No transfer was refused.

| run | p50, ms | p99, ms | p99.9, ms | goal for p99 |
| --- | --- | --- | --- | --- |
| with UDP blocked between regions | 324 | 399 | 535 | 650 |
| `peak-reads.toml`: 20,000 reads/s in Frankfurt | 326 | 369 | 485 | 10% above 340 |
| `peak-history.toml`: 80 million entries and five backfills, without the banks of Lagos and Sydney | 340 | 534 | 634 | 320, missed |

The reads of `peak-reads.toml` had a p99 of 117 ms, and raised that of Frankfurt's transfers from 255 to 290 ms.

`burst.toml` jumps from 63 to 40,000 transfers/s. Its worst second has a p99 of 370 ms, which meets the goal of 400 ms.

`capacity-batched.toml` saved all of 250,000 transfers/s for two minutes on an empty ledger, after a ramp of 22 s. Singapore had a p99 of 597 ms, and the other regions at most 447 ms.
[The journal](capacity.md) has shorter runs of both kinds on an earlier build.

At 40,000 transfers/s, with the files of `workloads/failures/`. A latency is the healthy regions' p99 in their worst second. They refused no transfer. Without any event, some seconds had up to 420 ms.

| event | workload | result | goal |
| --- | --- | --- | --- |
| Two leaders restart, and one is replaced. | `planned-leader-change.toml` | 416, 378 and 373 ms within 5 s | 380 ms |
| A region returns after 25 s. | `region-returns.toml` | It refuses for up to 6 s more. The others have at most 514 ms. | 5 s |
| A region returns after 5 minutes. | `region-returns-late.toml` | 6 s; 532 ms | 15 s |
| f voters of each cluster have slow disks, hung disks or pauses. | `slow-disks.toml`, `hung-disks.toml`, `periodic-pauses.toml` | 453, 394 and 395 ms from 3 s on | 350 ms |
| Every disk of the coordinating region takes 200 ms to sync. | `coordinator-degraded.toml` | up to 1.3 s for 7 s, then 418 ms | 450 ms from 5 s on |
| The coordinating region pauses for 1 s in every 2 s. | `coordinator-flaps.toml` | single seconds of 0.5 to over 2 s for 26 s, then 403 ms | the same |
| Every disk takes 100 ms to sync. | `all-disks-slow.toml` | 1.9 s | 650 ms |
| One bank offers 25,000 transfers/s to links of 20 Mbit/s; the others offer few. | `noisy-bank.toml` | 662 ms | 500 ms |

[The journal](draining.md) has the timelines.
