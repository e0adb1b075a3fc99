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
