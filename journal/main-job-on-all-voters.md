# The main job with verification on all voters

**Question.** Since [the last runs](main-job-with-stages.md), all voters verify signatures, banks get shares, replicas use G1, roles avoid slow machines, and a change of epoch costs less.
On the reference set-up, what is the worst region's p99 of `population-connected.toml` now, and where does the time go? At which rates do single signatures, large requests and instant payments stop?

One machine cannot answer: 38 replicas and 100,000 sockets saturate its 32 cores, and it has neither tenants that slow single voters nor a disk per replica.
The smallest set-up that can is the previous one: 38 voters, 3 joiners and 20 machines for the banks, since 11 were too few. One more machine merges the records.

**Answer. The p99 shows no gain, and misses its goal of 400 ms.** It was 796 and 1,022 ms before, and 810 and 1,398 ms at the last commit, against a limit of 250. The median is unchanged.
Long pauses are almost gone, and in those two runs the replacement of the coordinating leader no longer stalled its region. Single machines of the banks, with about 50% steal time, set their p99.
The runs also found [a collapse of the leader](#the-leaders-collapse), which refused transfers in two of three runs before its fix. Single signatures stop at about 150,000/s, and large requests between 500,000 and 600,000/s.
No run violated a promise or logged an error.

## Method

The [reference set-up](../docs/performance.md#method), with [the same layout and command](main-job-with-stages.md#method) on new machines. Each also logged its collector and sampled its threads once a second. A request had 1.5 or 1.6 transfers.

- **Before** is `dbbbe6e2`: 0.5.0's design with one replica thread, after the first moves of code into stages. **After** is `da470cae`. **Fixed** is `09ec2440`, which answers the collapse in "after 1".
- The order was after, before, after, before, after, fixed, fixed. The runs of "fixed" displaced the third of "before", so **neither has three runs, and they did not alternate.**
- A run's set-up overlapped the idle end of the previous one. No traffic overlapped.
- **"After 3" was disturbed in its warm-up:** every machine created the AOT cache of "fixed", until 46 to 11 s before the measurement. On 12 machines that did not finish, so "fixed 1" ran there without the cache. Later runs used a copy.

## The table

Three figures in a cell are those of half, 90% and the last of the replicas or their machines. Each run offers 3.2 million transfers in 80 s, and takes that long. A refused transfer has infinite latency.

| | limit | before 1 | before 2 | after 1 | after 2 | after 3 | fixed 1 | fixed 2 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| refused | 0 | 0 | 0 | 1,379 | 0 | 26,472 | 0 | 0 |
| worst region's p50, ms | 250 | 393 | 410 | 377 | 410 | 410 | 422 | 386 |
| **its p99, ms** | 250 | **796** | **1,022** | **2,971** | **725** | **infinite** | **810** | **1,398** |
| p99 of the median second, ms | 250 | 570 | 677 | 502 | 653 | 685 | 711 | 894 |
| Frankfurt's worst second in its replacement, ms | | 1,542 | 1,332 | infinite | 504 | 7,247 | 898 | 4,026 |
| request to certificate, mean ms | | 58 / 78 / 85 | 59 / 94 / 192 | 60 / 182 / 487 | 66 / 105 / 190 | 57 / 674 / 1,457 | 63 / 90 / 217 | 54 / 87 / 103 |
| – a bundle's attestations | | | | 15 / 60 / 114 | 15 / 25 / 30 | 13 / 33 / 83 | 13 / 18 / 77 | 13 / 25 / 28 |
| – a leader's agreement | | 14 / 25 / 25 | 18 / 25 / 28 | 15 / 164 / 678 | 15 / 28 / 28 | 15 / 121 / 121 | 17 / 31 / 31 | 11 / 29 / 29 |
| – a sync of the log | | 1.6 / 4.4 / 18.4 | 1.4 / 4.9 / 13.7 | 1.5 / 5.1 / 12.0 | 1.8 / 6.0 / 16.3 | 1.7 / 5.5 / 12.6 | 1.6 / 4.7 / 14.3 | 1.6 / 4.3 / 13.6 |
| certificate to execution, mean ms | up to 250 | 317 / 335 / 493 | 316 / 342 / 406 | 303 / 330 / 372 | 312 / 337 / 679 | 281 / 359 / 521 | 321 / 340 / 661 | 305 / 328 / 331 |
| machine busy, % | | 37 / 54 / 65 | 36 / 51 / 66 | 42 / 61 / 65 | 37 / 61 / 67 | 44 / 57 / 63 | 41 / 59 / 67 | 41 / 57 / 69 |
| steal time, % | 0 | 5 / 19 / 61 | 6 / 12 / 59 | 4 / 22 / 61 | 7 / 28 / 62 | 4 / 26 / 60 | 6 / 23 / 60 | 7 / 25 / 63 |
| some task waits for the disk, % | | 1 / 1 / 5 | 1 / 1 / 4 | 1 / 2 / 4 | 1 / 2 / 5 | 1 / 2 / 3 | 1 / 2 / 3 | 1 / 2 / 4 |
| sent, MB/s, all interfaces | | 25 / 67 / 132 | 27 / 60 / 130 | 25 / 69 / 113 | 20 / 71 / 122 | 25 / 72 / 115 | 23 / 68 / 139 | 27 / 63 / 146 |
| the thread that votes runs, % | | 37 / 45 / 60 | 38 / 45 / 52 | 31 / 38 / 49 | 31 / 39 / 50 | 30 / 38 / 43 | 32 / 39 / 43 | 31 / 37 / 42 |
| – in the kernel, mostly sending | | 6 / 8 / 9 | 6 / 8 / 9 | 6 / 7 / 9 | 6 / 8 / 9 | 6 / 7 / 8 | 6 / 8 / 8 | 6 / 8 / 8 |
| it waits for a core, % | 0 | 9 / 19 / 25 | 8 / 17 / 29 | 13 / 26 / 34 | 13 / 30 / 32 | 15 / 24 / 34 | 13 / 29 / 35 | 14 / 26 / 34 |
| cores for verification | | 0.10 / 0.47 / 0.62 | 0.12 / 0.49 / 0.65 | 0.15 / 0.34 / 0.40 | 0.15 / 0.36 / 0.43 | 0.14 / 0.30 / 0.38 | 0.15 / 0.35 / 0.41 | 0.14 / 0.32 / 0.42 |
| a replica's cores | 0.16 | 0.96 / 1.43 / 1.76 | 0.95 / 1.38 / 1.75 | 1.20 / 1.61 / 1.71 | 1.16 / 1.60 / 1.76 | 1.23 / 1.58 / 1.86 | 1.20 / 1.56 / 2.07 | 1.18 / 1.52 / 2.02 |
| collector pauses over 100 ms; the longest, ms | | 41; 364 | 39; 341 | 1; 156 | 2; 135 | 3; 136 | 0; 89 | 2; 204 |
| largest resident set, MiB | | 835 | 849 | 911 | 934 | 1,064 | 917 | 823 |
| banks' machines: steal time, % | 0 | 5 / 11 / 28 | 7 / 22 / 40 | 4 / 18 / 23 | 5 / 9 / 37 | 5 / 24 / 40 | 5 / 47 / 55 | 9 / 19 / 50 |
| all banks' cores | | 34 | 34 | 27 | 27 | 28 | 27 | 28 |
| SDK threads' lag at p99, ms | 0 | 43 | 52 | 16 | 11 | 897 | 59 | 141 |

The limits are [counted as before](main-job-with-stages.md#the-table). For the rest of its time, the thread that votes sleeps until a message or the next batch.
"Sent" counts a packet on each interface of its tunnel, and counts received ones on the loopback. The median replica really sends 6 or 7 MB/s, and the busiest 40 to 46.

## Why the last were last

For each region we took the slowest 1% of `history.csv`, and grouped them by second and by the bank's machine. The shares below are of that 1%.

| run | region and p99, ms | share | cause |
| --- | --- | --- | --- |
| before 1 | Sydney, 796 | 64%; 30% | the end of its replacement; the second in which Frankfurt's leader had a full collection and was replaced |
| before 2 | Singapore, 1,022 | 72% | one of six bank machines, with 22% steal time and saturated threads |
| before 1, 2 | Frankfurt, 685 and 606 | 52%, 70% | the second of its change of epoch |
| after 1 | all | 73% or more | Frankfurt's collapse, from 14 to 20 s |
| after 2 | Singapore, 725 | 65% | the three seconds around its change of epoch. Its leader's thread ran 50% and waited 37%. |
| after 2 | São Paulo, 670 | 88% | Its leader lost 31 to 40% of its time, and **handed over only after 28 s.** |
| after 3 | Frankfurt, infinite | all | two of three collapses |
| fixed 1 | Singapore, 810 | 95% | one of six bank machines, with 55% steal time |
| fixed 1 | Frankfurt, 634; São Paulo, 597 | 92%; 91% | two of eight, with 47 and 34%; one of four, with 49% |
| fixed 2 | Frankfurt, 1,398 | **99%** | one of eight, with 50%. Its banks' medians averaged 587 ms, and those of the other seven 284 to 300. |

The 4,026 ms of "fixed 2" during the replacement are that machine's too: it lost up to 64% of its time then, and the region's median stayed at or below 423 ms.
The other regions of that run had a p99 of 469 to 621 ms, so even without steal time at the banks the goal would be missed.
In both runs of "fixed", every change of leader was a handover, and no timeout replaced one.

## The leader's collapse

In "after 1", Frankfurt's leader handed over at 12.6 s. Its next three leaders took 90, 164 and 678 ms per agreement instead of 15, certified about 50 batches in 8 s, and were each replaced.
While one led, it received 20 to 47 MB/s instead of 8, and its ordering thread had no idle time. "After 3" collapsed three times, at -6, 17 and 43 s.
The first and the last needed no event: 16 to 21% steal time at the leader sufficed. After the first, the SDK's threads saturated too, and Frankfurt's p99 stayed above 4 s for 20 s.

We inferred the cause from the code, and did not trace the messages. An attestation lists all open bundles, and a receiver sends a late leader reminders that carry whole attestations. So the later a leader is, the more it receives.
`09ec2440` gives reminders a budget, and paces attestations by the backlog. The main job did not collapse in its two runs, but neither did one of the three before, so they do not prove the fix.
**A deep backlog still stalls a region,** as the single signatures show below.

## Past the peak

One run each of `09ec2440`, on the same machines. The stepped files got the rates below, for 10 s (`single-steps.toml`) or 8 s (`batched-steps.toml`) after a ramp of 2 s. Their banks share connections, and large requests had 76 transfers on average.
A replica uploaded the previous run's ledger at about the start of the first step of single signatures.

| offered per s | receipts per s | worst p99 of the median second, ms | machine busy, % | ordering runs, % | cores for verification |
| --- | --- | --- | --- | --- | --- |
| **single signatures:** 50,000 | all | 509 | 39 / 54 / 70 | 40 / 48 / 54 | 0.3 / 0.7 / 0.7 |
| 75,000 | all | 520 | 40 / 64 / 72 | 37 / 48 / 54 | 0.5 / 1.0 / 1.2 |
| 100,000 | all | 723 | 45 / 73 / 79 | 38 / 49 / 52 | 0.5 / 1.5 / 1.6 |
| 125,000 | all | 978 | 52 / 77 / 82 | 41 / 51 / 58 | 0.7 / 1.5 / 1.9 |
| 150,000 | 144,000 | 1,999 | 61 / 81 / 84 | 42 / 55 / 62 | 0.9 / 1.8 / 1.9 |
| 200,000 | **149,000** | refusals | 66 / 80 / 83 | 44 / 55 / 68 | 1.0 / 1.7 / 1.8 |
| 40,000, from 4 s later | 40,000 | refusals in Frankfurt | 49 / 65 / 70 | 36 / 53 / 65 | 0.3 / 0.5 / 0.7 |
| **large requests:** 200,000 | all | 448 | 33 / 48 / 59 | 35 / 49 / 53 | |
| 300,000 | all | 436 | 38 / 55 / 69 | 37 / 47 / 51 | |
| 400,000 | all | 479 | 43 / 58 / 67 | 40 / 50 / 53 | |
| 500,000 | all | 584 | 51 / 64 / 71 | 41 / 53 / 59 | |
| 600,000 | **393,000** | refusals | 48 / 59 / 66 | 38 / 46 / 59 | |
| 700,000 | 502,000 | refusals | 50 / 63 / 72 | 36 / 44 / 49 | |
| **`instant.toml`:** 40,000 | all | 989 | 51 / 73 / 75 | 39 / 46 / 48 | 0.2 / 0.5 / 0.6 |

- **Single signatures** are limited by the cores of Frankfurt and Singapore, whose working voters are about 80% busy. Up to 100,000/s, Singapore alone is over 520 ms. At that rate, four of Frankfurt's 13 voters sent almost nothing and were 26 to 38% busy; three of them had 19 to 41% steal time.
  With 60 µs at f + 1 voters and 2.5 cores each, the calculated limit is 290,000/s.
- **After that overload, Frankfurt certified about 10 batches in 7 s,** although the rate was back at 40,000/s. Its leader changed five times, and it refused 37 to 95% of its transfers until the last second of the traffic.
  The new leaders certified no batch within their timeout. The cause was not traced.
- **Large requests** first saturate the ordering thread of Frankfurt's leader, the coordinator: at 600,000/s it ran 60% and waited 28%, with 9 to 13% steal time. The busiest relays sent about 150 MB/s.
  Frankfurt's batches then reached other regions up to 1.4 s late, the coordinator changed three times in 6 s, and receipts almost stopped in two single seconds. Whether that thread or the relays came first was not separated.
  Disks were no limit, with waits of at most 9%. At 700,000/s the load generator ran up to 4.6 s late, so that row is only a lower bound.
- **Instant payments** were all saved, with a worst p50 of 596 ms and a p99 of 1,543. The whole payment took 1,201 and 2,459 ms, and one of 2.2 million was not committed. No leader changed. Their answers almost double the entries, and a cut executes in 11 ms instead of 2.
  São Paulo set the p99 with a stall of 1 s that was not traced. Frankfurt's slowest seconds coincide with 67% steal time at one bank machine.

## The next bottlenecks

The order is a judgement of their effect. None was confirmed by removing it.

1. **Recovery from a backlog.** Both overloads cost leaders or coordinators with no fault injected, and goodput fell when they changed. A new leader must certify its first batch in time, however much is pending.
2. **The SDK's CPU time, and how it behaves when short of it.** Its threads still take 23 cores, or 0.6 ms per transfer; the banks' processes saved 7 cores, mostly in their collector. A bank machine that loses half of its time then sets its region's p99.
3. **The leader's ordering thread has little headroom at the ordinary peak.** It runs 42 to 50% and waits 22 to 37% for a core, on a machine that is only 60 to 70% busy. The leader also serves its share of the sessions, with 0.3 to 0.5 core.
   The median voter's ordering thread ran 23% [without bundles](main-job-with-stages.md#the-table) and runs 31% now, and a replica takes 1.2 cores instead of 0.95. Verification on all voters raises the capacity, but at this rate certification is no faster.
4. **A slow leader stays too long.** São Paulo's added 90 to 250 ms to its region's median for most of 28 s.
5. **The median itself.** Singapore's is 377 to 422 ms in six of the seven runs, so a p99 of 400 ms needs shorter rounds, and not only a shorter tail. A request takes about 60 ms to its certificate, half of it waiting for a batch.
