# Draining a voter, and the timelines of the failure rows

## Problem

Only the leadership moved away from an impaired voter. Its routes and its clients stayed or returned, so São Paulo had about 750 ms in each periodic pause.
A voter that stopped or was removed dropped its clients' open submissions, which were all sent and checked again.

The simulator missed both. At its light load a backup route hides later pauses (288 ms before the change, and after it), and a resend costs no CPU.
The tests therefore assert that the voter drains and that nothing is resent, besides the latency.

## Decision

A voter [drains](../docs/monitoring.md#draining) on its own evidence, so a liar can give up only its own roles. This revises the rule that [no decision uses a diagnosis](gray-failure-diagnosis.md).
Two limits keep a shared fault from rotating the roles: nobody drains while most voters are impaired, and a voter hands over at most once in 3 s.

| attempt | result |
| --- | --- |
| The new leader does not wait for the previous leader's report. | Simulated silent leader, by region: 541, 522, 666, 589 and 560 ms became 488, 483, 637, 546 and 552. |
| A voter does not blame the leader for the time of its own sync. | With 100 ms syncs everywhere, no leader changes. |
| The log starts no sync for volume below 8 MiB after a requested one. | Not measured alone. Locks still waited for two syncs in the run below. |
| A thread that measures its own wake-up delay finds noisy machines. | It found one of four. [The mean sync time](tail-at-peak.md) replaced it. |
| A third region serves a chain whose sender is silent, even if the route counts as full. | 720 ms with and without it, in a simulated pause whose last batches reach only the coordinator. With it, a flapping coordinator still caused over 2 s on separate machines, so it was removed. |

## One run on separate machines

The reference set-up at 40,000 transfers/s, with all events in one run of an instrumented build. It had draining and acceptance by votes, but not the SDK's earlier resend, the stable routes or the fast return.
The promise checker did not run. No transfer was refused. A figure is the healthy regions' p99 in their worst second; most undisturbed seconds had 320 to 360 ms.

| event | before | measured, ms | target |
| --- | --- | --- | --- |
| Frankfurt's leader is replaced | about 420 | 382 | 380 |
| Frankfurt's leader restarts | 383 | 457 | 380 |
| the leader of Frankfurt, Singapore or Sydney goes silent | 953, 922 | 718, 941, 935 | 700 |
| every sync takes 100 ms | 1,000 to over 2,000 | 1,200 to over 2,000 | 650 |
| the coordinating region flaps | not run | over 2,000 | 450 |

The event of packet loss had no effect: no replica reported loss. The machines probably lacked `nft`. Slow, hung and pausing voters were not run again there, nor was the loss of the coordinator.

## Timelines, and what still limits each row

Times are in ms from the event.

**Restart.** The view changed within 20. The role went to the machine with the most scheduling delay in Frankfurt. As leader, its timers were late by 332 ms in the first second and by about 200 in later ones.
The p99 of `certification` rose from about 45 to 120 for one second. The successor is the next voter in the rotation, not the fastest.

**Silent coordinating leader.** The view changed at 263, and the locked batch was certified at 305. The backlog of 2,019 requests followed at 349, and reached Sydney at 517.
That is a stall of 310, and 45 more for the large batch. Detection is most of it, and a shorter timeout would replace leaders for the ordinary pauses of these machines.

**Another silent leader.** Singapore changed its view at 169 and had certified its backlog at 290, and its replicas saw at most 477. But the silent leader also served clients, who resent 1,792 requests.
The SDK leaves a silent voter early only if a later request overtakes one there. The leader also relays the cuts, so no voter had receipts, and the SDK waited its full 600.
It now resends after 400. That change was not measured on separate machines; by arithmetic it gives about 740. Less needs states more often than every 250 ms.

**Every sync takes 100 ms.** No role moved. The p99 of `certification` was about 230, that of `global_order` about 700, and that at the replicas 850 to 1,100.
The SDK added 300 or more: latency exceeded its base by over 400, so it took the delay for overload, shrank its request window and resent requests. It cannot tell a slow disk from a queue.
A sync's p99 was often 200, so some locks wait for the sync before theirs. Even without both, two agreements each wait for the previous height: five syncs in series, or about 800.
The three syncs that the design assumes need overlapping heights. The simulator's limit is 1.1 s.

**Flapping coordinator.** Singapore had the role at 670, and the first seconds had 1,423. Frankfurt never regained it. But in its fourth pause, São Paulo, Lagos and Sydney lacked its last one to three batches
until after it resumed, when these were 1.6 to 1.8 s old. They replaced Singapore at 7,700, and São Paulo at 13,200. We infer that the cuts covered those batches, and that nobody fetched them from the coordinator in time.
Why is not known; the last attempt above was one guess. The simulator's seeds have 312 to 321 ms. Two runs of earlier builds had 481 and 492 ms, which may have the same cause.
A coordinator could delay its imports of a chain that has recently stalled until a majority holds them. That was not built.

**Also not built.** A cut-off region's request for a term never expires, so its return can complete a majority with two old requests and change the coordinator. A replica does not drain before a full collection.
