# 142 replicas on one machine

**Problem.** `many-regions.toml` should have a p99 under 600 ms on 32 cores. It had 3.4 to 4.8 s on 28, and left 2% unsaved. **The goal is still missed;**
[sizing-runs.md](sizing-runs.md#replicas-and-clusters) has the figures.

**Roofline.** A replica has 0.225 core. The longest path is 290 ms, and a transfer waits for up to two batch intervals, so at 100 ms about 110 ms remain for its 30 or so
wake-ups. At 80% utilization a wake-up waits about 1 ms on average, and much longer when a cut makes all 142 replicas work at once.

## Profile

Per replica on 32 cores, in percent of a core: replica thread 13, compilers 1.8 (7 in the first 20 s of traffic), bank signatures 0.9, storage and snapshots 1, and the banks' process 0.6.

The replica thread was profiled with the same workload on four machines of 8 cores. Everything runs with cold caches, and the profile is flat.

| share | work |
| --- | --- |
| 19% | kernel: sockets and waking up |
| 17% | certificates |
| 15% | execution |
| about 20% | TLS, Netty and decoding |
| 5% | the exchange's maintenance of 25 chains |
| 5% | appending batches |

## Changes, in the order found

| evidence | change | effect |
| --- | --- | --- |
| Each process extracted its own copy of three native libraries. | They are in `lib/native`. | Together with the next, and with the timers of [idle-cost.md](idle-cost.md): p50 530 to 430 ms in nine clusters of 4 on 8 cores |
| Half of a snapshot's CPU went to writing single bytes. | A page is encoded with one store per value. | |
| By reading: requests counted as overdue after 120 and 150 ms, less than they wait for a batch. | Those limits grow with the network. | not measured alone |
| By reading: a cluster made two batches per cut when the coordinator's interval had grown more than its own. | It also observes the gaps between cuts. | not measured alone |
| Replicas grew from 360 to 650 MiB, and the collector touched the new pages in its pauses: 1 to 3% of a core. | The launcher starts small heaps only if memory is short. | The collector is under 0.3%. |
| The p99 doubled for 2 s at each snapshot of 8 MB. | Writes are spread over up to 10 s, and the encoding over 16,384 entries. | The encoding's spread alone: peaks of 900 ms against 1,450, on a host whose steal time varied |
| The pacer settled at 90% utilization. | Six times the excess in place of twice, for many small clusters | Nine clusters, Singapore's p50: 424, 413 and 347 ms at factors 2, 4 and 6 |
| Clusters with a short interval outran the coordinator. | 90 ms at 25 clusters, not 50 | See below. With free cores it costs about 60 ms, by arithmetic. |
| By reading: a stretched wait for a cut could reach the leader timeout. | The interval stops at half a heartbeat. | |

A factor of 6 is not used everywhere. A quorum of 27 has slow agreements even with free cores, and would lengthen its interval for nothing.

## Trials on 32 cores

One run each, with `kestrel bench workloads/many-regions.toml` and the pacer's constants overridden. None had a violation. The range is over the 24 regions that keep their quorum.

| least interval, ms | factor | other | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| 50 | 3 | | 413–623 | 1,069–1,351 |
| 80 | 3 | heap of 384 MiB | 384–578 | 824–1,051 |
| 50 | 6 | the same | 342–535 | 826–1,114 |
| 110 | 3 | the same, compilers at low priority | 382–562 | 645–1,042 |
| 80 | 3 | young generation of 192 MiB, compilers at low priority | 397–594 | 808–1,030 |
| 50 | 6 | 4 to 8% steal time | 476–625 | 1,043–1,490 |
| 50 | 6 | from here on the encoding is spread; 2 to 7% steal time | 451–591 | 813–1,085 |
| 50 | 9 | at most 150 ms; 3 to 8% steal time | 473–653 | 818–1,221 |
| 100 | 6 | at most 200 ms; `AOTCompileEagerly` | 391–531 | 591–739 |

The chosen values are 90 ms, factor 6 and at most 250 ms, without eager compilation, which [harmed a burst](jvm-options.md). They gave 740 to 888 ms and 935 to 1,126 ms, and so did not
repeat the last trial. Whether its interval, its limit, eager compilation or a quiet host made the difference is not known.

## Wrong guesses

- The compilers were expected to be the cure. In nine clusters on 8 cores, C1 alone cost the replica thread 14.5% against 11.5% plus 2.5% for C2. Higher thresholds for C2, low priority,
  deeper inlining, no uncommon traps, and huge pages for `malloc` changed nothing beyond the noise.
- Four machines of 8 cores were to stand in for one of 32. They stayed saturated at an interval of 250 ms, and predicted nothing but the profile.

## What still limits it

- Between events, the p99 of 4 s is 580 to 700 ms at an interval of 100 ms. Both a shorter and a longer interval raise it, so a round must become cheaper: it costs a replica about 13 ms.
- A replacement raises the p99 for 8 s. All replicas take a snapshot, compile the code of a configuration change, and the joiner's JVM starts.
- The set-up and the start of the warm-up still change leaders and coordinators several times, while the compilers take a third of the machine.

Not tried: a relay could hold the acceptances that no commit needs until its next write to the same peers. By arithmetic that saves a third of the local batch messages, or under a tenth of the thread.

## With the pacer of 0.4.0

One run of `many-regions.toml` at `8b291481`, on a quiet 32-core machine with one disk, saved everything in the 24 healthy regions, without a violation.
**Their p50 was 699 to 879 ms and their p99 1,047 to 1,325 ms, against a goal of 700.** The run of the preceding commit timed out after a set-up of 155 s, so nothing compares the latency.
The machine used 25.5 cores, and 24.6 before: replica threads 12.1, compilers 3.3, datagrams 2.7, maintenance 2.0.

- **The interval is the bottleneck.** Batches waited 125 ms on average, so it was at its cap of 250 ms with a fifth of the cores idle. A cut probably wakes all replicas at once, which no interval changes.
  Pressure now adds the same time to every floor instead of multiplying it, and that did not suffice. The next trial is a fixed interval of 120 to 150 ms.
- **The profile is flat.** With 25 × 4 replicas on 12 saturated cores, compilers took 18%, Ed25519 11%, datagram threads 11%, execution 6%, tree maps 3% and planning 2%.
  An array of chains, one plan instead of two, and no search for sources without a gap showed no measurable gain.
- Each replica replaced 44 senders and started 48 datagram sessions, set-up included. That was not traced.

### A fixed interval of 130 ms

**The guess that the cap wasted idle cores was wrong.** With the interval fixed at 130 ms, one run of `6552f49b` on a quiet 32-core machine used 27 cores, and replica threads waited five times as long as they ran.
Agreements took 50 to 130 ms, so rounds still took about 190 ms. The p50 was 885 to 1,288 ms, and the p99 2.6 to 4.4 s. The cap stays.

Six replicas were sampled for 50 s. A replica used 0.18 core:

| share | work | grows with |
| --- | --- | --- |
| 15% | certificates, at about 60 µs a signature | clusters × quorum |
| 15% | compilers | |
| 12% | the datagram thread | clusters |
| 6% | execution | transfers |
| 6% | snapshots, scrubbing and indexes | accounts, transfers |
| about 6% | keepalives of idle connections | replicas, after [a stall](bugs/snapshot-polls-share-targets.md) |

The 44 replaced senders belong to the set-up, in which replicas start over half a minute and each refused connection moves a subscriber on. During the measurement there were 3.1 per replica, with two voters killed.

Two waits had grown with the interval for no gain. The SDK lingered for half of it, and a follower sent a bundle every third: 208 ms together at the cap, for 1.4 transfers per signature instead of 1.1.
A request's cost does not grow with the clusters, so both now follow the interval's stretch and not its floor: 46 ms at the cap, and 17 instead of 75 at the floor.
The pacer also added its stretch to the floor, so moderate pressure cost a large network up to 70 ms per interval for a small share of its rounds. The floor is now only a lower limit.

**The next run showed no gain.** At `04a6106c` the interval stayed at its cap, and the machine was still saturated: 27 cores, and waits of 4.7 times the running time. The p50 was 805 to 985 ms.
All regions stalled for 4 s when two voters restarted, and changed the coordinator twice, so the p99 was 4.6 to 5.4 s. That stall was not traced. Only the last five seconds had a p99 of 720 to 810 ms.
The run of `8b291481` was on another host and did better, and no run alternated with it. So the shorter linger's 1.2 transfers per signature may have cost more than it saved on this machine.
The set-up took 95 s instead of 133, and a replica's background thread fell from 0.7% of a core to 0.2% at most.

## Alternating runs

This is the control for the run of `04a6106c`, which the docs gave until then: a p50 of 805 to 985 ms and a p99 of 4.6 to 5.4 s, at 0.17 core per replica.
`bin/kestrel bench workloads/many-regions.toml --report-only` ran with default settings on a 32-core machine with one disk. The host was contended in the first pair, and quiet afterwards.
The rows are in the order of the runs. Each latency is the worst of the 24 healthy regions, which refused nothing. No run had a violation or an unknown outcome.

| build | p50, ms | p99, ms | median second's p99, ms | replicas' CPU time, s | transfers per signature | region 12: refused | its longest stall, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `6552f49b` | 891 | 1,847 | 1,081 | 5,567 | 1.43 | 1,397 | 14.7 |
| `e5c87056` | 799 | 2,278 | 1,023 | 4,956 | 1.16 | 1,976 | 21.4 |
| `6552f49b` | 780 | 1,251 | 960 | 4,703 | 1.41 | 1,367 | 14.9 |
| `e5c87056` | 739 | 2,024 | 956 | 4,643 | 1.16 | 1,729 | 17.9 |
| `6552f49b` | 826 | 2,070 | 1,003 | 4,705 | 1.42 | 1,485 | 16.2 |
| `e5c87056` | 680 | 2,092 | 839 | 4,757 | 1.15 | 1,443 | 15.7 |

The p99 of 5 s did not recur. **The newer build had a lower p50 in every pair, and a higher p99 in every pair.** The CPU time shows no certain change.
Two of region 12's four voters are down from 35 to 45 s. In the newer build, Frankfurt's worst second was at 40, 47 and 41 s, with a p99 of 1.9 to 2.0 s. The older build had at most 1.0 s from 35 to 50 s.
Region 12 also resumed later in two of the three pairs. Neither difference was traced.

## Shared verification of certificates

It is not needed with a core per replica. This is arithmetic for 25 × 40, at 11 rounds and 40,000 transfers a second, and 40 to 60 µs a signature:

| cores per replica | outside the coordinator | in it |
| --- | --- | --- |
| signatures per round | 420: the cut, 12 acceptances, the own two quorums, and relayed batches | 700 |
| their cost | 0.18 to 0.28 | 0.31 to 0.46 |
| the rest of the rounds 0.15, transfers 0.07, banks' signatures 0.06, base 0.05 | 0.33 | 0.33 |
| total | 0.51 to 0.61 | 0.64 to 0.79 |

If 17 of 40 voters attested to each commit, the mean would fall by 0.08 to 0.12 core. The attesters would save nothing, and the others would wait for them and for one more message.
In clusters of 4 it would save about 5% of a replica's time. We did not build it.
