# Three stages on three threads

**Problem.** One thread voted, executed and served clients. On the reference set-up it ran 34 to 73% of the time while the median machine was two-thirds idle, and whatever
delayed it delayed votes: a large cut, a storm of reads, a thousand handshakes. [Tuning](idle-cores.md) had failed twice.

**Decision.** Ordering, execution and the API are separate state machines. This entry has what they share; [the view](ordering-view.md), [execution](execution-stage.md) and [the API](api-stage.md) have their own.
`2cd58094` is the last commit with one state machine.

## The link between stages

| option | why, or why not |
| --- | --- |
| Locks around the ledger | Ninety classes read it, and a seed could no longer replay a run. Not built. |
| One queue per pair of stages | A request that the API sends after a cut's receipt could then reach ordering before that cut's result. Every such triangle would need sequence numbers. Not built. |
| **One inbox per stage** | Delivery is causal, which an event loop's task queue gives for free. The API's queries and proofs of absence rest on that. |
| A record type per message | It lets a tool prove immutability, but the API alone has dozens of queries. Only the large messages are records; the rest are calls on an interface in `core.stage`. |

A port drops nothing and blocks nobody. Blocking would deadlock, since messages flow in both directions between each pair, and a dropped result would break a rule of safety. So each sender has its own bound:
a window of cuts, a refusal of submissions, skipped cuts for the API. Only peers' messages are dropped, as a full connection does already.

**The start is not staged.** Replaying the log alternates between ordering and execution at each batch, since a cut can create the chain of the next record. As messages between threads, that would need its own
flow control. Instead the other threads wait, and the starting thread delivers all messages itself. The offline tools use the same mode.

**The Java packages kept their names,** although they moved into six Maven modules. Liars that are built outside this repository import them.

## Order of work

The queues came first, on one thread and with all direct calls in place. The simulator delayed each queue from then on, so every converted call was tested against lag as soon as it landed.
The threads came last, when no import crossed a stage.

**Imports were not enough.** With none left, two calls still crossed, both through interfaces of `core.store`: the resolver of IDs, and the loader of archived pages. Each ran execution's code on another stage, and its callback on execution.
Neither changed a result on one thread. The simulator now fails when a stage uses another's timers, workers or sessions, which shows both.

**A mistake in the simulator.** Its model of a machine with one core first charged a task's time again for each hop between stages. That raised the load of the tests of CPU shortage, although the work had only been divided. A hop is now free on that core,
and a stage has its own, separately drawn cost.

**What the simulator cannot show.** A task is atomic there. On real threads, a reader of the entry or ID store can see half of a cut. Workers always could, so the stores were thread-safe already; readers must bound what they read by their own view.

**Every seed was redrawn.** The queues alone, with no change of logic, failed 7 of 3,029 simulated tests, and two expected failures passed. Those tests had depended on their draw.

## Timers on a saturated core

`CpuShortageTest` gives each event 4 ms of one core, and forbids a change of coordinator. Of 40 seeds, 1 failed before the stages and 4 after.

- Four publishers each had a timer of their own, which is 16% of that core. They now run in ticks that existed before, and 1 of 40 failed.
- In that seed the coordinator changed its leader just after the start. Its first cut had already covered the others' batches when they complained, 20 to 115 ms after the timeout.
  A cut that only awaits its acceptances now has a timeout of its own, since a new term would take longer. With half a timeout, 1 of 60 seeds still failed: its acceptances took over 0.9 s.

## What the whole suite found

- **A status that mixed two moments.** Ordering combined the newest view with a status of sync that was up to a tick older. After a retirement it showed the new network epoch with no entry to read back,
  which is when `status --wait` releases the retired disks. `DiskReadBackTest` lost entries that way. The status now precedes the result of every cut with a command. The rule: values that are read together travel together, or in the safe order.
- **A false leak.** `PeerMessageFuzzTest` saw a replica grow by 2.4 MB under a flood, in three draws. Its batches and its ledger grew as before. The arrays of executed links had passed a power of two, and doubled. They now grow by an eighth.

## Measurements

Release 0.5.0 (`2cd58094`) alternated with this one on an otherwise idle virtual machine with 32 AMD EPYC cores. Each side used its own runner and SDK,
so the figures include admission and the cheaper execution. No report had a violation or an error, and no log had an error line. Nothing ran on 12 cores.

### Peak

`kestrel bench workloads/peak.toml --report-only`, with all data on one ext4 disk. The runner gives each of the 38 replicas two processors, so **they had two stage threads**.

| commit | p50, ms | p99, ms | median second's p99, ms | replicas' CPU, s | largest RSS, MiB | per signature | `view_changed` | `drain_changed` (impairments) | `request_not_admitted` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `2cd58094` | 360 | 1,475 | 402 | 2,838 | 579 | 4.0 | 34 | 13 (6) | |
| `37e46cc9` | 366 | 1,199 | 416 | 2,624 | 685 | 4.3 | 10 | 12 (3) | 1,868 |
| `2cd58094` | 355 | 1,089 | 403 | 2,763 | 543 | 3.7 | 0 | 10 (2) | |
| `37e46cc9`, 2.5% steal | 393 | 1,533 | 450 | 2,765 | 633 | 5.0 | 0 | 8 (1) | 1,646 |
| `2cd58094` | 351 | 1,165 | 386 | 2,685 | 699 | 3.8 | 14 | 20 (7) | |
| `37e46cc9` | 369 | 1,538 | 412 | 2,602 | 574 | 4.4 | 11 | 16 (5) | 2,065 |

No transfer was refused, and `term_changed`, `stage_message_dropped` and `api_cuts_skipped` stayed at 0. **The median run takes 5% less CPU time, but its p50 is 14 ms worse.** The ranges of the p99 overlap.
Drains are no more frequent than before. In the last run, five replicas of two regions drained within two seconds, and Lagos changed its leader without a fault. The logs were not kept, so the symptom is unknown.

Our first guess for the p50 was admission. A control points to the second thread instead: the same file without events, with `warmup_s = 25` and `duration_s = 15`. Each row is **one run**, without refusals.

| commit | stage threads | p50 in Frankfurt, Singapore, ms | p99, ms | Frankfurt's `certification`, `batch_wait`, ms | replicas' CPU, s | per signature |
| --- | --- | --- | --- | --- | --- | --- |
| `2cd58094` | | 281, 359 | 447 | 60, 44 | 988 | 3.8 |
| `ae4ff0b4` | 2 | 307, 380 | 487 | 78, 55 | 963 | 4.4 |
| `ae4ff0b4` | 1 | 274, 354 | 504 | 58, 43 | 988 | 3.7 |

Most of the difference arises before certification. We have not traced it.

### Peak after the fixes to admission and CPU pressure

In `9d2868ec`, [admission](admission-by-rejection.md) allows for slow rounds, and CPU pressure is the ordering thread's wait divided by the running time of all stage threads instead of its own
([the cause](main-job-with-stages.md#the-next-bottlenecks), item 4). It also has a few other fixes since `37e46cc9`. The command is the same, on a fresh machine of the same type, with the AOT caches created beforehand. These are all six runs, in order.

| commit | p50, ms | p99, ms | median second's p99, ms | replicas' CPU, s | largest RSS, MiB | per signature | `view_changed` | `drain_changed` | `request_not_admitted` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `2cd58094` | 358 | 1,170 | 408 | 2,854 | 537 | 3.9 | 47 | 12 | |
| `9d2868ec` | 356 | 1,034 | 398 | 2,881 | 584 | 3.8 | 7 | 12 | 346 |
| `2cd58094` | 348 | 1,195 | 389 | 2,674 | 542 | 3.7 | 28 | 16 | |
| `9d2868ec`, 4.6% steal | 375 | 1,325 | 429 | 2,736 | 671 | 4.3 | 19 | 16 | 522 |
| `2cd58094` | 347 | 993 | 386 | 2,602 | 559 | 3.8 | 17 | 32 | |
| `9d2868ec` | 357 | 1,248 | 397 | 2,777 | 712 | 3.9 | 14 | 14 | 521 |

No transfer was refused, no report had a violation or an error, and `term_changed`, `stage_message_dropped` and `api_cuts_skipped` stayed at 0.

- **The median run's p50 is 9 ms worse than that of 0.5.0, and it takes 4% more CPU time.** Both medians lie within the range of 0.5.0, and the ranges of the p99 overlap. Each run took more CPU time than the run of 0.5.0 before it, by 1 to 7%.
- **The 5% of CPU time that `37e46cc9` saved is gone.** Transfers per signature are back at the level of 0.5.0, except in the run with steal; the other two had at most 0.33% steal.
  This suggests that the saving came from slower pacing. The fixes were not measured separately, and the two commits did not alternate with each other.
- `request_not_admitted` fell to about a quarter, but not to 0.

### One region with idle cores

`kestrel bench steps.toml --report-only --data-directory /dev/shm` (tmpfs), with `[tuning] stage_threads` appended for `ae4ff0b4`. No process was pinned.

```toml
seed = 23
warmup_s = 12
duration_s = 24
topology = { replicas = { frankfurt = 4 } }
population = { banks = 40, accounts_per_bank = 500 }

[traffic]
rate = [[-12, 20000], [-2, 500000], [4, 500000], [4.01, 700000], [8, 700000], [8.01, 900000], [12, 900000],
        [12.01, 1100000], [16, 1100000], [16.01, 1300000], [20, 1300000], [20.01, 1500000]]
```

A step gives thousands of receipts per second and, if nothing was refused, the worst second's p99.

| commit | stage threads | at 500,000/s | at 700,000/s | the four steps above | replicas' CPU, s | largest RSS, MiB | per signature | `view_changed`, `drain_changed` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `2cd58094` | | 499; 105 ms | 408; refusals | 336 to 425 | 357 | 979 | 177 | 52, 3 |
| `ae4ff0b4` | 1 | 503; 153 ms | 515; refusals | 462 to 531 | 314 | 704 | 203 | 0, 0 |
| `ae4ff0b4` | 1 | 504; 181 ms | 534; refusals | 477 to 520 | 308 | 680 | 203 | 0, 0 |
| `ae4ff0b4` | 3 | 501; 100 ms | 695; 120 ms | 602 to 691 | 377 | 838 | 219 | 4, 1 |
| `ae4ff0b4` | 3 | 498; 111 ms | 697; 107 ms | 668 to 734 | 359 | 857 | 219 | 4, 1 |

**Three threads carry 700,000/s; one thread and 0.5.0 carry 500,000/s.** The steps are coarse and last only 4 s.

- The script's timeout of 110 s was too short, and ended all nine runs. These five had written their reports. The other four were still checking the ledger, and gave no figures: two of 0.5.0, and one with each number of threads.
- Averaged over all steps, the single thread ran 84% of the time. Of three, `ordering` ran 54 to 56%, `api` 32% and `execution` 29 to 30%, each in its busiest replica.
- The load generator was a limit too: its busiest SDK thread ran 75 to 81%, and submissions were issued 12 to 18 s late at p99. The rates under overload may therefore understate the replicas.
- With three threads, each run had one drain and one change of leader without a fault. With one thread, neither had. We suspect the limit of 200 ms on execution's lag, but did not record the cause or the step.
  `term_changed`, `stage_message_dropped` and `api_cuts_skipped` stayed at 0.
