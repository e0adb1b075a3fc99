# Repair on a slow voter

**Problem.** Among 25 regions, one that had lost 12 of its 40 voters stood for 60 s. Its quorum needed a machine that lost 44% of its time. We inferred that repair had crowded out the votes.

## The trace

Simulated: a region of ten among 12 to 25 regions of four. Each task takes 0.3 ms of its voters' one core, and more at one slow voter. Three others lose power, so the quorum needs that one.
The simulator has no bounded send queues, and a task's cost does not depend on its content. Each row is one seed.

| the slow voter | what happened |
| --- | --- |
| is current, at 1 ms per task, with 25 chains | One change of view, and the full rate. |
| is current, at 2 ms, which is about all of its time | Almost no batch for 6 s, and then 2 a second. No repair traffic reached it. |
| cannot keep up with the chains, at 4 ms | No batch until the run ended, 14 s later. Hardly any repair traffic reached it. |
| **has just restarted, at 1.5 ms, with 16 chains** | **No batch until the run ended, 10 s later, in 11 views.** |

In the last row it caught up within 2 s. Its batches were late because they waited in its own queue, so it took a local backup for most chains. It then received 175 second copies a second beside 260 first ones, for good:
a backup ends only when the regular route is as fast. That kept its queue full, and its votes behind every view's timeout. Its first fetches, of all chains at once, also made a queue of over a second.

## Decision

1. A replica that is short of CPU starts no local backup, and ends those that it has.
2. Such a replica, or one that lags, has at most four open fetches. Its own chain is exempt, so a network of five regions does not change.

| `RepairBudgetTest`: 12 chains, 1.4 ms | first receipt after the loss | the slow voter's longest queue, ms |
| --- | --- | --- |
| only 2 | over 10 s | |
| only 1 | 3.2 s | 933 |
| **both** | 3.8 s | 440 |

So the first change ends the stall. The second only halves the queue, and the region then needs fewer views: 3 instead of 6 in another run.

## Not built

- **Votes ahead of repair in the send queues.** The traced queue is the receiver's. A sender's queue fills only after megabytes in the sockets, which stay in order.
- **The smallest batch after a failed view.** The third row needs it, and **that stall remains.** Leaving out the requests is not enough, since a vote needs the batch's imports, and those are at least the leader's executed heights.
  A leader would have to import only what a quorum holds, for as long as the slow voter is needed, and voters would have to keep those heights unpruned.

Neither change has run on real processes with 25 regions.
