# Accepting a cut by votes

**Problem.** The third agreement on a transfer's path only says "this cluster holds the cut". It still waited for the previous height and took two phases.
In Sydney a cut executed 11.8 ms after it arrived at the median, and 27 ms at p95, mostly waiting for Singapore's header.

**Design.** Each voter signs once the cut is on its disk, and a quorum of signatures counts as the cluster's acceptance. A prepare phase is needless, since the cut is already unique.

**Deleted in 0.6.0.** `70f96074` is the last commit with the package, `models/acceptance.pml` and the rules in `docs/protocol.md`. The 738 lines saved about 10 ms,
and were off by default, because [on shared cores they gained nothing](pacing.md). Their rules for barriers ran in every network all the same, and [acceptors](acceptors.md) would have added a case to each.
Without those rules, a change of term could omit a cut that only votes had committed. So a network that used them restarts once without the setting before it upgrades: a restart nonce is a barrier, which imports every voted cut.

## What earlier versions got wrong

All of these were found on paper, before the code.

| version | fault |
| --- | --- |
| The header that leaves a term must *accept* the voted cuts. | It needs a new merge rule, or two batches per change of term. Importing them is enough: the import rule carries them to the next coordinator. |
| Any quorum of an epoch's votes counts. | A voter votes, loses its disk, and has its nonce certified. It no longer counts toward f, and its old vote can still complete a quorum. Hence barriers. Spin finds this as `NONCE_IS_NO_BARRIER`. |
| Voters vote without a request. | They can be ahead of a correct leader, and must then refuse its barrier. The leader relays the cuts anyway, so its request costs no hop. |
| Unsigned votes, since links are authenticated. | Identity keys are never erased, so removed voters could make a lagging replica execute a cut that did not commit. |
| Votes commit any cut. | A cluster that executes the end of a network epoch leaves it without an accepting header. Replicas that missed the votes could never learn of that commit. |
| Every voter sends to every remote replica. | It saves a hop, and doubles the bytes that Sydney sends to Singapore. |

## Gain

The reference set-up, 40,000 transfers/s, no events. One run switched variants every 4 s, and has 12 s of each. Cells are p50 / p99 in ms.
One of Singapore's machines lost 16% of its time to other tenants.

| variant | Sydney | Lagos | São Paulo | Singapore |
| --- | --- | --- | --- | --- |
| headers only | 324 / 366 | 314 / 344 | 316 / 352 | 324 / 396 |
| votes | 314 / 348 | 308 / 334 | 312 / 344 | 324 / 388 |

A cut now executes in Sydney 7.3 ms after it arrives, and 13 ms at p95. In Singapore it executes 4 ms sooner, but that region's own votes slowed its agreement by as much.
They then also went to its leader, which had no use for them. Votes now stay inside a cluster only if its own commit waits for them.

Other machines, after that change, again with 12 s of each variant:

| variant, cumulative | Sydney | Lagos | São Paulo | Singapore | Frankfurt's agreement |
| --- | --- | --- | --- | --- | --- |
| headers only | 321 / 356 | 308 / 340 | 311 / 344 | 329 / 366 | 14.6 / 24 |
| votes | 316 / 350 | 303 / 332 | 308 / 344 | 325 / 360 | 14.2 / 24 |
| **requests wait one interval, and not for the next cut** | 314 / 340 | 301 / 330 | 306 / 332 | 323 / 358 | 14.7 / 24 |
| they wait half an interval | 314 / 348 | 301 / 340 | 307 / 342 | 323 / 366 | 14.9 / 29 |

Requests used to wait for the next cut so that its acceptance found no height in progress. Votes make that needless. At half an interval they wait 1 ms less,
and the extra batches slow the coordinator by as much. We had expected 25 ms from this work and [the overlaps](overlapping-steps.md) together, and got 6 to 12.

The simulator, with hops of 1.8 ms and syncs of 2 ms, showed 2 to 4 ms. It charges nothing for CPU time, so its agreements end within the batch interval and no acceptance waits for a height.

## Votes filled thin links

A vote is one datagram outside congestion control, and a cluster of 4 sends about 0.5 Mbit/s of them to each relay. The tests of thin links had no idle cores, so they ran without votes.
With idle cores, another bank's overload on a link of 3 Mbit/s delayed transfers by 1.5 s instead of under 0.5, and a region did not recover from an outage within 40 s.

A subscription now says whether its link has spare capacity, and only then gets votes. The overload test also runs with idle cores. The outage test was run with them for 6 seeds, which passed.
Two of those had failed on an older build of the exchange, with this change. The gains above were measured before it.

## Checks

`bin/check-models` runs both models at the sizes that take under a minute. `merge TERM_COUNT=2 CUTS_PER_TERM=1 EPOCH_CHANGE=1 VOTES=1` was run once: 20 million states in 13 minutes, without an error.
`acceptance.pml` with a power loss and an empty disk together did not finish in a minute, and was not completed.
