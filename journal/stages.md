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
