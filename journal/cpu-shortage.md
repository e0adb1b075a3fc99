# Goodput under a shortage of CPU

**Problem.** On 12 saturated cores, the three large regions of `peak.toml` refused 6 to 23% of their transfers. Lagos and Sydney refused none, and had about half the latency.
The replicas' stages explained 1.0 s of São Paulo's 1.8 s, so the rest was in the SDK.

## Causes

Each rule assumed that a receipt takes under a second, and made things worse once it did not. We found them by reading, guided by each thread's time on a core and in the run queue.

| cause | effect | change |
| --- | --- | --- |
| The SDK's window shrank whenever latency was 400 ms above its lowest, whatever the reason. Its minimum of 256 counted a request once more per 32 transfers. | At most 8,192 transfers per round trip: too few for 12,000/s above 680 ms, and enough for 2,000/s. | The minimum is 256 requests with up to about 65,000 transfers. |
| The window measured its lowest latency again only while at most 256 were open, counted by weight. | Large requests overshoot that. | It counts requests. |
| The resend timeout followed the (f + 1)-th highest latency of the voters. A connection uses two voters, so from f = 2 on it stayed at 750 ms. | Up to 320 requests a second went to other voters, which had to compile their client path, look the IDs up and prove them. | Voters report an *extra delay*, and the (f + 1)-th highest extends the SDK's limits. |
| A voter that was silent for 200 to 400 ms lost all its open requests to the next. | The same. | The same. |
| A bank that had exceeded its quota could have open only the receipts of the last second. | By arithmetic, its window halves in each round trip of 2 s. | The extra delay extends that second. |
| The balance index waits while the ledger grows fast. A stall looked like a low rate. | All replicas indexed their whole lag at once. In one stall, maintenance threads took 2 cores for 6 s instead of 0.6. | Under pressure it catches up no faster than the rate at which it would wait. |
| Waiting for a core looked like pauses or a slow disk. | Leaders handed over to voters that had yet to compile a leader's code: 28 of the 44 suspicions of one run, without those for closed connections. | No such drain from a median pressure of 1.5. |

The extra delay comes from the batch interval, the event loop's lag and the syncs. The age of the oldest unordered batch would be more direct, but it reaches 800 ms in an idle network, and would have delayed failovers there.

## Options not built

- **A longer interval while the event loop lags,** as in 0.3.0, was our first suspect. The refusals ended without it. [Pacing](pacing.md#fixed-intervals-within-one-run) has longer intervals on 12 cores.
- **A lowest latency that expires,** as in BBR. Each connection would take the others' queue for its base, and overload would end at the longest allowed queue.

## Measurements

The changes were not timed one by one. `peak.toml` was cut to 30 s of warm-up and 45 to 59 s with one replacement, on 12 cores of a machine whose other cores were busy. These are single runs, and they did not alternate.

| code | refused after the warm-up | worst p50 / p99, ms |
| --- | --- | --- |
| `83c5af03` | 17%; 8.6% | 3,393; 1,783 / infinite, with stalls of 11 s in the warm-up |
| the first four rows above, at a load average over 100 | 0.1% | 1,818 / 4,150 |
| the first four and the balance index, while other work held the disk's syncs at up to 1.5 s | 1.1% | 2,147 / infinite |
| `fefd4699`, on tmpfs | 0 | 919 / 1,890 |

The third row also varied the interval and the threads' priorities.

| other workload | before | after |
| --- | --- | --- |
| `smoke.toml` on 2 cores, one run each | 7.6% refused | none |
| `smoke.toml` on 3 cores of a quiet machine | refusals in 2 of 6 earlier runs, on a busier machine | none in 6; p99 692 to 821 ms |
| `faults/lost-disks.toml` on 3 cores of that machine | | 3 of 3 pass both checkers; 921 to 927 saved a second |
| Four voters and their banks on 2 cores, 16,000/s and 40% more as retries among 1.1 million old IDs; one run each | 32% refused | 0.8% refused, at a median of 13.7 s |
| `overload.toml` on 5 cores, one run | | 11,700 to 16,700 receipts a second after the first 3 s of the overload; normal latency within 4 s of its end |

No submission lacked an outcome in either run with retries, so that earlier symptom was not reproduced.

## What still limits it

- In the first 15 s of load, the compilers take 3 to 5.4 of the 12 cores. The network then cannot save 40,000/s, and refuses for about 25 s.
- Afterwards the cores stay saturated. The busiest replica threads and the SDK's threads are runnable for 85 to 90% of the time, and get 0.12 to 0.2 cores each.
- A request stays in the window until its last retry is proved, so many old retries delay the same connection's new transfers.
- Restarts still stall a region for over 10 s when 12 to 15 replicas share 2 cores of a busy machine. `overlapping-drains`, `votes-and-term-changes` and `late-return` of `workloads/faults/` stalled for 18 to 50 s there, and passed on 4 cores.
  In alternating runs of the second, the longest stalls were 50 and 30 s, against 34 and 40 s for `83c5af03`.
- The TypeScript client ignores the extra delay.

## Refusals beside a partition

An independent, model-run test had 15 replicas at 4,000 transfers/s, with two liars, 1% of burst loss, a hung disk, three restarts, and Lagos cut off for 35 s. The connected regions refused 4 to 13%.
The trigger is a shortage of CPU: the run takes about 6 cores when it has them. Each row on real processes is one run.

| control | refused in Frankfurt, Singapore | their p99, ms |
| --- | --- | --- |
| The simulator with the same faults at 300 transfers/s, 8 seeds | none | under 700 |
| `6552f49b` on 12 cores | none | 444, 461 |
| `6552f49b` on 4 cores, without the loss | 2.9%, none | infinite, 5,050 |
| the same at the same time, with [wider windows](bugs/windows-throttle-under-cpu-shortage.md) and an hour of other changes | 0.4%, none | 3,329, 4,755 |

The last run's refusals were all of the largest bank, from the SDK's queue, within 15 s of the first transfer. No fault caused one.

## Restarts on two cores

`faults/votes-and-term-changes.toml` restarts 8 of its 13 replicas at once, and has a further fault every 12 s at most. One run each:

| cores | longest stall of each region, s |
| --- | --- |
| 2 of a busy machine, `6552f49b` | 51, 29, 58 |
| 2 of a quieter one, with the SDK's change | 50, 23, 47 |
| 3, with all changes above | 29, 11, 13; beyond the 10 s of P6 only once, at 11.6 s |

On 2 cores a restarted process took 10 to 20 s to open its ports, and 13 to 28 s more to vote. So each fault arrives before the recovery from the last.
São Paulo replaced 13 leaders meanwhile, at least partly while its quorum needed its liar. Compilers at nice 10 changed nothing without faults: a p50 of 852 against 848 ms.
**This is open.** We see no remedy but a cheaper start.

## The peak on 12 cores, with the wider windows

Each row is one run of `peak.toml`, for the worst region. The runs did not alternate, and the goal of 500 ms is missed.

| build | machine | p50 / p99, ms |
| --- | --- | --- |
| release 0.3.0; `090c2a28`; three alternating runs each | quiet, one disk | 1,054 to 1,246 / 2,291 to 2,780; 545 to 561 / 1,838 to 3,167 |
| `70533b96`, which has only the SDK's change, with stage tracing | quiet, tmpfs | 518 / 913 |
| the same, without events, with four variants in turn, beside other workloads on 20 cores | the same | 838 / infinite; 4% refused around one stall that was not traced |
| `04a6106c` | tmpfs; a test suite ran on the same cores | 5,513 / infinite; 14% refused |

In the second row, most seconds had 505 / 610 ms. The two first joins raised the p99 to 830 and 850 ms, and the third, which met a merge of ID runs, to 1,280.
The batch interval accounts for about 250 ms of the 610, and [a shorter one is slower](pacing.md#below-the-cap-on-12-cores). So the goal needs cheaper rounds.

## Against 0.3.0 on 12 cores

`taskset -c 0-11 bin/kestrel bench workloads/peak.toml --report-only` ran with default settings on a quiet 32-core machine with one disk. The rows are in the order of the runs, and each latency is the worst region's.
No run had a violation or an unknown outcome.

| build | p50, ms | p99, ms | median second's p99, ms | refused, of 4.4 million | last refusal, s after the load starts | replicas' CPU time, s | transfers per signature |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.3.0 | 1,822 | infinite | 2,585 | 41,210 | 41 | 1,697 | 15.3 |
| `ea01a705` | 599 | 1,296 | 733 | 0 | 17 | 1,550 | 9.1 |
| 0.3.0 | 1,849 | 4,093 | 2,675 | 185 | 32 | 1,632 | 14.4 |
| `ea01a705` | 580 | 1,194 | 718 | 0 | 16 | 1,561 | 8.8 |
| 0.3.0 | 1,201 | 2,689 | 1,655 | 0 | 22 | 1,628 | 9.9 |
| `ea01a705` | 646 | 1,204 | 810 | 0 | 13 | 1,537 | 10.2 |

The count of refusals excludes the warm-up of 30 s. Every run of `ea01a705` had less than half the p99 of 0.3.0's best, and **still misses the goal of 500 ms**.
These runs replace that of `70533b96` in the docs: 518 / 913 ms and 1,515 s of CPU time. It was faster, but on tmpfs, and did not alternate with them.
