# Diagnosing gray failures

## The problem

A voter whose disk completed no sync for 40 s was ready, and counted toward the quorum margin, which counted the peers that had sent any message.
Nothing named a voter that paused for 0.6 s in every 2.6 s. The tests missed both: no workload could slow a disk, and the simulator's tests never read the status.

## Who measures

| option | result |
| --- | --- |
| The leader times each vote. | Not built. It sees a delay but no cause, and nobody times the leader. |
| `kestrel status` compares the replicas' counters. | Not built. It needs two polls, and the dashboard and the alerts would each repeat the logic. |
| Each replica diagnoses itself and tells its cluster. | Chosen. It costs 75 bytes per local peer and second. |

A liar can claim to be healthy, as it could by voting until the moment that matters. So no decision of the protocol uses a diagnosis, and a hung disk fails `/readyz` but refuses no write.
Loss and lag are properties of a pair of replicas. A replica blames itself when f + 1 pairs agree, which f faulty peers cannot bring about.
A hung disk blocks the replica thread once 64 MiB are pending, so peers keep that cause instead of replacing it with silence.

## Measurements

Three regions of four real processes on 8 shared cores, 1,000 transfers/s, one run, with one fault at each leader:

| fault | until the replica's own diagnosis |
| --- | --- |
| hung disk | about 2.5 s |
| 100 ms per sync | about 3 s |
| 0.6 s of pause in every 2.6 s | about 3 s |

No other replica reported a problem during the faults. The highest healthy values that the run logged were 26 ms per sync and 0.06% of retransmissions, both during the start; the thresholds are 50 ms and 0.5%.

In one run of `bin/check-diagnoses`, on an idle region of four processes, `kestrel status` named a slow disk after 3.2 s, a hung disk after 2.4 s, pauses after 3.3 s, and 10% packet loss after 2.0 s.
Prometheus fired the alert of each, and none for a replacement with a backfill of 200,000 entries. That backfill is shorter than most rules' waiting times; `deploy/alerts-test.yml` covers one of eight hours.

## What was wrong at first

- Eight of the twelve replicas reported pauses in their first ten seconds, so restarts would have raised alerts. Those seconds no longer count.
- A follower without requests of its own logged no slow second for a change of leader.
- A chain without a batch since the start appeared to have been silent for a day.

A pause also lengthens every sync and every wait for a chain. The stall of a sync is therefore counted in ticks, and a slow second takes the earliest cause that reaches half of the longest measurement.

## Alerts

Each alert on a region first reduces the series to one per instance. `KestrelDiskFilling` requires the same trend three hours earlier, which delays it by that long but excludes any one-time growth.

## Moving roles

A ledger command would make the choice of coordinator durable, but needs new rules, approval, and a working order. The choice is kept in memory instead, with an expiry.
It only replaces the cluster that the voters return to anyway, so a wrong choice cannot keep the role in a region that fails.
