# A network that was short of CPU gave no receipts

**Found by** an independent, model-run test under load. We had put such failures down to a busy machine.

**Symptom.** `workloads/faults/lost-disks.toml` runs 15 replicas at 1,000 transfers/s. On 3 cores, 0.1.0 saved 816 to 927 a second, and 0.2.0 saved 118 to 249. In our repetition 0.2.0 saved none, and a region certified 36 batches in a minute.

## Causes

1. **Priority inversion in the JVM.** A wall-clock profile showed the replica threads blocked for 40% of the time on the lock of the compile queue. Its holder was a compiler thread that waited for a core.
   Commit `79716d33` meant to move the compilers from nice −4 to 0. But `CompilerThreadPriority` takes a nice value, and it was given Java's normal priority, 5.
2. **Too much compiling.** With equal priorities, the compilers took 57% of all CPU in the first minute. We had lowered the interval of the counters' reports from 2,048 calls to 128, [against one slow second](../jvm-options.md#compiling-in-the-same-second).
   With the AOT cache's profiles, that interval decides when the optimizing compiler gets a method.
3. **Timeouts that ignored the shortage.** Event loops lagged by 0.5 to 2.5 s. Leaders changed every 4 s and coordinators every 5 s, and most fetches timed out. The timeouts stopped growing at 6 s.
4. **Datagrams.** Their handshakes took a quarter of the CPU for 15 s, in interpreted code.

## Fix

The compilers run at nice 0, and background threads at 3 instead of 12. The optimizing compiler gets a method after 16,384 calls.
[Timeouts grow with the event loop's lag](../../docs/timers.md#the-timeout-of-a-role), and a replica that lags by 100 ms uses TCP.
A lagging leader also waits up to 375 ms between batches. Without that, back-to-back batches took all spare CPU: a restarted voter needed 24 s to vote, and the next faults then exceeded f.

These are single runs of the workload's first 12 or 25 s on 3 cores. The machine's other cores were busy, which slows these too; 0.1.0 missed the limit of 10 s there as well.

| variant | saved a second | first receipt in the last region, s |
| --- | --- | --- |
| 0.1.0 | 681 | 18 |
| 0.2.0, compilers at nice 0 | 130 | over 17 |
| 0.2.0 without the cache's profiles | 0 | 35 |
| 0.2.0, only the optimizing compiler at nice 19 | 277 | 20 |
| 0.2.0 without the optimizing compiler | 758 | 12 |
| new timeouts alone | 0 | over 45 |
| new timeouts, compilers at nice 0 | 59 | 22 |
| the same without the optimizing compiler | 705 | 13 |
| the same with it, after 8,192 calls | 597 | 12 |

With the whole fix, the full workload ran five times on 3 cores, while the machine's load average was over 100 on 32. It saved 618 to 823 transfers/s.
**Three runs had no violation, and two missed the limit,** with stalls of 10.0 to 10.3 s. One run on 4 cores saved 806 without a violation. Three consecutive runs at a load average of about 50 had none either, and saved 736 to 830. No run had an idle machine.
Three runs with an ordering timeout of up to 6 s all missed it, by up to 1.3 s. A restarted voter still needs up to 20 s to vote, half of it for the JVM's start.

**Wrong guesses.** The timers alone, which we suspected first, changed nothing on real processes. Safepoints that wait for background threads took 31 ms on average. Less inlining in the first compiler gained nothing.
We did not bisect by runs: the profile and the history of the options named the commit.

**Later runs.** The fix had [a regression after pauses](pauses-delay-leader-change.md). One run stopped all regions for good; its repetitions had [more than f lost disks](lost-disks-before-key-renewal.md).
Of four runs on 3 cores, two at a time on a busy machine, one passed, one exceeded f, and two had stalls of 10.8 to 15.5 s. One of those stalls was the cold start. The others came while a restarted voter needed longer than the 15 s that the checkers allow.
Three further runs, one at a time and with the regression fixed, saved 633 to 790 transfers/s. **Two passed, and one had a stall of 12.2 s.**

## The remaining stalls

On 3 cores of a busy machine, eight further runs passed, some with stalls of over 9 s. We added five busy loops on those cores, and logged each fetch and each socket's queues.
The stalls then came at the cold start, or while a quorum waited for a restarted voter.

| cause | evidence | fix |
| --- | --- | --- |
| A peer's socket was read once per iteration of the event loop, 32 KiB. Netty's default of 16 reads is lost with a new allocator. | Restarted voters read about 100 KB/s from each peer, whose send queues held 2 MB. | 16 reads. |
| Local fetches timed out while their answers were queued. Only a gap of 200 batches got the long timeout, and a slow cluster makes three a second. | One range was requested five times. The copies delayed votes and statuses. | A gap of over 16 batches gets it in a cold or lagging replica. |
| The leader timeout added the larger of its backoff and 3 L, so the first leader changes did not lengthen it. | Rounds took 1.5 to 2.7 s, and one height took four views. | It adds both, with 5 L. In 30 simulated seeds that saves 15 to 26% of the leader changes, at equal throughput. |
| A stall of 2 s made all replicas poll for snapshots five times a second. | 350 rounds in the 8 s of a warm-up. | Once a second while the event loop lags. |
| A voter reported its lost keys only after its first cut. | That was 2 to 4 s after its snapshot. | It reports after the snapshot. |

Runs with the busy loops:

| build | passed | saved a second | longest stall in a failed run, s |
| --- | --- | --- | --- |
| before | 3 of 7 | 573 to 806 | 15.4 |
| 16 reads alone | 1 of 2 | 630, 683 | 11.4 |
| the same with the last two fixes | 0 of 1 | 699 | 10.3 |
| all five | 3 of 3 | 747 to 815 | |

The last three ran at the same time as three of the first row, of which one passed. Without the loops, three consecutive runs with all fixes passed, and saved 818 to 868 transfers/s.
One other run [failed in its set-up](old-disk-copy-races.md).

**Still open.** One of the passing runs had its first receipt in Lagos after 9.9 s. The compilers take a third of the cores in the first half minute, and a restarted JVM needs 5 to 15 s to serve. With less CPU, the limit is missed again.
In the simulator, with waits of up to 600 ms for a core, a hung leader stalls its region for over 10 s in at least 3 of 30 seeds, before and after. [That was traced later](starved-region-replaces-hung-leader-late.md).

## Cost

- Methods that run once per batch are optimized up to a minute or two later, and many replicas may again compile them in the same second. Background work competes more with ordering. Neither was measured at peak load.
- A replica that lags by 0.5 s replaces a silent leader after about 2 s, one that answers but certifies nothing after 3.3 s, and a lost coordinator after 4 s. It has no parity against packet loss.
- A cold or lagging replica loses 1.5 s or more, instead of 0.25 s, to a local peer that withholds a large answer. One peer can occupy an iteration of the event loop with 512 KiB.

## Tests

`NettyNetworkTest`, `FailureDetectorTest` and `SlowRecoveryTest` show the five later causes.

`ThreadPriorityTest` reads the nice values of a JVM with a replica's options. `CpuShortageTest` gives every task of every simulated replica a cost, or makes it wait for a core. Its three seeds, a minute each:

| shortage | saved before | saved after | changes of coordinator before | after |
| --- | --- | --- | --- | --- |
| 4 ms per task | 903 to 1,526 | 1,389 to 1,521 | 0 to 7 | 0 |
| waits of up to 300 ms | 1,295 to 1,399 | 1,404 to 1,535 | 8 to 13 | 0 |
| waits of up to 600 ms | 292 to 430 | 911 to 1,138 | 12 to 15 | 0 |

The first row's test demanded no refusal at all. After later changes, one seed refused 4 or 5 transfers of 1,500. That form stays, as expected to fail, beside a weaker one that demands nine saved in ten.

With waits of up to 5 s, two of three seeds executed under 20 batches in 15 minutes until the timeouts lost their limit. At 8 ms per task, almost nothing is saved before or after.

On commit `60855cd7`, two of three runs passed on dedicated cores of a busy machine. In the third, a region stalled for 11.3 s, from 22 s into the measurement.

On commit `136c5256`, four consecutive runs of the workload on 3 cores passed both checkers. At 22 s it pauses Sydney's leader for 8 s, and the quorum then needs a voter that restarted on an empty disk at 5 s.
That voter cannot vote before its keys are renewed. In three runs, the renewal followed its report by 5 to 6 s. In the other, its JVM took 7 s to start and it reported at 15.5 s. The pause came before the renewal, and Sydney stalled for 8.2 s.
The stall of 11.3 s probably had the same cause. We changed nothing.

## Retries of old IDs

A model-run test offered four voters 2,500 transfers/s for 19 s, and 40% more as retries of IDs among 2.2 million preloaded entries. On three cores of an overloaded machine, 33,598 and 57,112 submissions
had no outcome 60 s later, most of them new transfers. Without the retries, all had one. The cause is unknown.

On three cores of a less busy machine, everything was saved, at a p99 of 376 ms against 2,804 ms for 0.3.0 (one run each). So the collapse needs a shortage of CPU too.

## Refusals by the SDK

Most refusals that remained came from the SDK's windows and resends. [Goodput under a shortage of CPU](../cpu-shortage.md) has the causes and the runs.
`FailoverTest`, `RequestWindowTest`, `BankWindowTest`, `BalanceIndexerTest` and `PacingTest` cover the changes.
