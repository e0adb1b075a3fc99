# Pacing by CPU pressure

**Problem.** Rounds of batches took 14 of 23 cores at 40,000 transfers/s. The pacer lengthened the interval only once agreements were slow, and a mode for idle cores spent every saving on redundant work.

## Decision

Each voter measures how long its replica thread waits for a core, divided by how long it runs. It adds that to its health report. The interval is 20 ms times the region's median pressure over 0.3, and at most 100 ms.
The law has no state but an average over about two seconds. Bundles leave every third of the interval, and the SDK lingers for half of it. A full batch leaves at once, and is exempt from the voters' rate limit.

The mode for idle cores is deleted: broadcast votes, redundant checks, the spreading of small bundles, and the shorter linger. Acceptance by votes became the setting `acceptance_votes`.

| option | result |
| --- | --- |
| A second median, over the regions | Not built. A lying leader could falsify a value in its headers, and reports from all remote voters need a connection to each. Other regions follow the cuts anyway, and `PacingTest` shows that liars and a slow region lower nobody's rate. A slow coordinator does lengthen all regions' waits. |
| A floor of 50 ms | Not chosen. The promised deadlines of 350 and 380 ms would have almost no room, by arithmetic. |
| Each region's batch timed to arrive just before a cut | Not built. A region's batch is also its acceptance, so the wait only moves to the other side of the cut. With acceptance by votes we calculate 10 to 15 ms at p99, since the margin must cover the jitter of two agreements. |
| No use of the event loop's lag | Done only in the pacer, where it may have been a mistake; see below. The timeouts and the exchange still use it. |

## Measurements

`peak.toml`, cut to 30 + 45 s with one replacement, on one machine. These are single runs, and the later commit has other gains too.

| commit | cores | setting | worst p50 / p99, ms | replicas' CPU, s |
| --- | --- | --- | --- | --- |
| `ec3086a3` | 32, on a contended host | stretches from a pressure of 0.6 | 423 / 754 | 1,963 |
| `ec3086a3` | 32 | the same, with `acceptance_votes` | 391 / 616 | 2,013 |
| `ec3086a3` | 12 | stretches from 0.6 | 1,291 / 2,726 | 944, saturated |
| `542a3c7a` | 32 | `batch_interval_ms = 50` | 374 / 939 | 1,427 |

The goals were 17 cores and a p99 of 360 ms on 32 cores, and 500 ms on 12. **These runs miss all three.** The first row used 26 cores, so the law now stretches from 0.3.
On 12 cores there were only about 7 rounds a second, or an eighth of a replica's time. The rest is work per transfer, cold code and the base cost, which no interval removes.

The parts of the mode for idle cores were not timed one by one. Our attempt ran beside other work at a load average of 190, and its results were noise. An earlier experiment put the whole mode at 29% of the CPU.
The first two rows do not show that acceptance by votes is worth turning off; that needs alternating runs.

## Wrong guesses

- We expected a pressure of 0.6 at about 70% utilization to be early enough. It rises only near saturation.
- We removed the rule that a replica whose timers are late by L waits 2 L, up to 375 ms. `smoke.toml` on 3 saturated cores then had refusals in 2 of 6 runs, against 0 of 2 before, and `lost-disks.toml` collapsed once on a very busy machine. The cause is not proved, and the rule is not back. With it, `CpuShortageTest` and `SlowRegionTest` pass; the next step is to time both variants on 3 cores.
- Doubling the floor doubled the followers' wait for a due proposal, and one seed missed the deadline for a silent leader by 31 ms. That wait now follows the current interval.
- With syncs of 100 ms, one seed missed its deadline of 1.1 s. We blamed the wait for a cut. A trace showed a round with two syncs every 600 ms: a commit group that crossed the end of a log file. Rotating between groups took 20 seeds from 957–1,109 ms to 816–820 ms.
  The simulator's files have 32 KiB, so a real replica meets this far less often.
- In an idle network that had just started, a lost coordinator took 3.1 s to replace. Each region waited for the other's imports as evidence of a majority, and those waited for heartbeats. An overdue chain now has heartbeats of 250 ms until the ordering timeout.

## All changes together, on 12 cores

`peak.toml` was cut to 30 s of warm-up and 45 s with one replacement. Its 38 replicas and the banks shared 12 cores and one disk. The runs alternated.

| commit | worst p50, ms | worst p99, ms | replicas' CPU, s |
| --- | --- | --- | --- |
| 98dc7eed | 2,168; 1,086; 1,100 | 2% refused; 1,926; 2,033 | 1,009; 943; 937 |
| 14f2c60b | 540; 572; 1,031 | 984; 1,085; 3% refused | 901; 918; 956 |

Two of three runs halve the latency. The cores are still saturated, and the worst run is no better: Singapore refused 11% of its transfers, for a reason that was not traced.

Two properties of such a machine mislead. A run that is the first on a new virtual machine took 40 to 50 s longer, and usually waited for the host's CPUs.
And all replicas share the disk: `log_sync` took 9 to 34 ms, while `capacity-local.toml` on tmpfs had under 2 ms.

## Fixed intervals within one run

A temporary build switched all replicas' interval and votes every 6 s during `peak.toml`, on a quiet 32-core machine, at about commit `5887b9c8`. Each variant had four turns.
Latencies are medians over its seconds, for the worst region. Cores include the banks' process.

| interval, ms | votes | p50 / p99, ms | p99 of the best quarter of seconds | cores | pressure |
| --- | --- | --- | --- | --- | --- |
| 20 | no | 480 / 687 | 480 | 20.6 | 0.82 |
| 30 | no | 345 / 381 | 375 | 20.5 | 0.40 |
| 30 | yes | 378 / 468 | 394 | 23.4 | 0.57 |
| **40** | no | 343 / 389 | 385 | 18.0 | 0.39 |
| 60 | no | 610 / 748 | 627 | 14.0 | 0.47 |
| 60 | yes | 454 / 636 | 493 | 13.8 | 0.46 |

Most turns of 20 and 60 ms fell into [periods of slow syncs](disk-bursts.md#the-hosts-writeback), so those rows say nothing about their intervals.

The law now stretches from a pressure of 0.2, which gives 40 ms here: 2.5 cores less, for 8 ms of p99. A whole run on 32 cores was not repeated with it, nor one with a machine per replica.
**`acceptance_votes` stays off:** on shared cores it cost 2.9 cores and gained nothing.

On 12 cores, with slow syncs in a third of the run, the p50 was 888 ms at an interval of 60 ms, 852 at 100 and 867 at 170. Agreements took 70 to 85 ms there.
With the threads on a transfer's path at nice −6, those of the SDK included, it was 739. That needs a privilege, and was not built.
On tmpfs and 12 cores of a busy machine, 100 and 160 ms had a p50 of 1,423 and 1,323 ms in one run. That is within the noise, so the cap stays.

## The steps of the median

Singapore has a floor of 245 ms. These are the means of its stages, with a replacement.

| step, ms | 32 cores, about 30 ms, with 9 s of slow syncs in 30 | 12 cores, 100 ms, tmpfs |
| --- | --- | --- |
| a follower's bundle, and the certificate's way back | 16 | 42 |
| the wait for the region's batch | 25 | 76 |
| its agreement | 18 | 68 |
| the wait for the cut, and its agreement | 18 + 17 | 68 + 81 |
| the wait for an acceptance, and its agreement | 6 + 18 | 26 + 68 |
| execution | 1 | 15 |
| median at the bank | 354 | 919 |

Timing the cuts by one region's batches cannot help: all four other regions have a floor of 240 to 250 ms, and each has its own phase. On 12 cores, agreements fill most of the interval, so there is no idle time to align.

## Below the cap on 12 cores

With the pacer at its cap, about 2 of 12 cores stay idle: the pressure comes from 38 replicas that wake up for the same cut. So we expected a shorter interval to pay.
Variants alternated every 6 s in `peak.toml` without events, on tmpfs, beside a busy machine. A cell is Singapore's median second, over three turns.

| variant | p50 / p99, ms | its agreement, ms | pressure |
| --- | --- | --- | --- |
| 100 ms, in three runs | 549 / 645; 568 / 736; 508 / 607 | 30; 40; 26 | 2.7; 3.9; 2.2 |
| 75 ms, second run | 615 / 751 | 45 | 3.7 |
| 55 ms, second run | 706 / 901 | 55 | 4.5 |
| seven bundles per interval instead of three, second run | 544 / 646 | 32 | 2.9 |
| background threads and compilers at nice 10, first run | 530 / 641 | 26 | 2.1 |
| time slices of 0.3 ms for the other threads, first run | 740 / 928 | 51 | 3.6 |

Agreements slow down by more than the waits shrink, so the cap stays. In the third run, which had no variants, Singapore's mean was 27 ms in the SDK, 96 until the certificate, 377 until execution and 19 for the receipt.

## Pressure beside idle cores

On a contended 32-core machine, one run of `peak.toml` had an interval near 85 ms with 17 cores idle, and a median of 455 ms instead of 350. The run queue also counts the time that a virtual core takes to wake up.
The pressure is now at most a third of busy over idle time, for the allowed cores or the container's quota, whichever is busier. That is 40 ms at a load of 55%, which was the best fixed interval on 32 cores, and the cap from 75%.
The load alone would not do: cores that are full of work at idle priority delay no replica.
