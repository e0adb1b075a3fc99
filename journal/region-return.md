# The return of a region

## The problem

At 40,000 transfers/s, a region that was cut off for 25 s accepted writes 17 s after its return, and the others' p99 rose to 1.3 s. The earlier tests of a return had almost no load,
so a backlog was a few packets. A simulation with 8,000 transfers/s over the packet model showed both faults:

| after the return | before | with the first version of this design |
| --- | --- | --- |
| 2 to 3.5 s | The others' slowest transfers take 650 to 780 ms, as the region's backlog is ordered. | They take 280 ms, as ever. The region installs a snapshot. |
| 3.5 s | | The region has receipts. |
| 6 to 7.5 s | The region has executed the log, and has receipts. | |

The suspect had been the load of the region's fetches on its sources. But the simulator has no CPU cost, so the rise must be a wait: a cut covers the returning chain before every region has it.

## Options

| option | verdict |
| --- | --- |
| Execute the log faster. | On paper 8 s at best for 110 MB and 10,000 certificates, and it grows with the absence. |
| Take frequent snapshots during an absence. | The healthy regions would pay for as long as it lasts. |
| **Take one at the return, jump to it, and keep the own skipped IDs in memory.** | [The argument](../docs/durability.md#why-no-id-is-recorded-twice) needs no stored format. A restart falls back to the backfill. |
| The coordinator imports the backlog once every region reports it. | The slowest link would delay the snapshot. Headers cannot carry the report, since imports are transitive. |
| **The coordinator imports it in parts, and passes them on.** | One more copy for a few seconds. |

## Runs on separate machines

Each is one run on the reference set-up, with São Paulo cut off for 25 s and without the history checker. The cut drops messages in the replicas, so it does not include TCP's reconnection.

| build | snapshot installed | new receipts | the others' worst second, before and after the return |
| --- | --- | --- | --- |
| first | 2.7 to 3.9 s | none in 24 s | 379 and 588 ms |
| the client's window, growing backfill requests, a limit on the backlog | about 3.5 s | 6 to 7 s | 479 and 431 ms |
| offers from a quorum at once, on the download's connections | 2.1 to 3.3 s | 5 to 6 s | 409 and 422 ms |
| followers jump after their leader (dropped) | 3.5 s | 5 to 6 s | 346 (in the last 13 s) and 385 ms |

**The target of 5 s is missed by up to a second.** After the jump, the region still has to fetch and execute the cuts since the snapshot, which takes 2 to 3 s. The gap of 101 MB was backfilled 14 to 17 s after the return.

## What failed

- The replicas of the first run accepted writes after 5 s, and the SDK sent none. Its window had shrunk on the latencies of the outage, and requests that waited for the backfill filled it. Expired requests now count for neither.
- That backfill did not end. A response of 1 MiB on a new wide-area connection takes about as long as the timeout, and each slow response selected another peer, with another slow start.
  Requests now grow from 512 entries, and a peer that delivers is kept. The simulator's segments of 64 entries had hidden this.
- Voters could not pass segments to each other, since a range proof needs the nodes of the other missing segments. They now keep those nodes from the proofs that they receive.
- A limit in bytes let one cut import 600 heartbeats. And a voter that saw them ahead took itself for lagging, and dropped batches that arrived out of order. The others had 510 ms.
- The route through the coordinator made a test of a full link fail, so it does not start after congestion.
- A look-up that was queued across a second jump could sign the absence of a skipped ID, because that jump discarded the set. The set now stays until the index is complete.

## What remains

- A follower that has jumped rejects a leader's older imports, so the leader often changes two or three times. The leader is the relay of the cuts, and the next one starts a new connection.
  Making followers wait for the leader's jump showed no gain, on machines or in the simulator. In that run they first jumped to an older snapshot, and the leader did not. Skipping such a snapshot is the next thing to try.
- A region that is cut off asks for a new term, and such a request never expires. In the first run it completed a majority, so the return changed the coordinator. That was the 588 ms.
  Suppressing the complaint while no remote batch arrives failed, because deferred batches are appended 600 ms late. Requests [now expire](bugs/term-request-never-expires.md).
- Every voter downloads the snapshot from another region. That is 110 KB here, and 15 MB with a million accounts.
- The limit on the backlog was measured only together with other changes.

## Large regions and withholding relays

**Problem.** A region of 40 needed 35 s on separate machines, and one of 4 with liars and without UDP needed 9 s. Counting a simulated replica's tasks by message type, and the logs of one real run, showed these causes.

| evidence | change | effect |
| --- | --- | --- |
| Up to 60% of the tasks were checkpoint signatures for old cuts. | A replica that lags over a second signs one cut per 128 to 512 ms of chain time. | 8.9 → 5.1 messages per round and voter, with 19 voters |
| Every voter polled all voters every 200 ms. By reading, it also asked 39 local peers for a chunk that none had, and dialed up to ten regions. | It polls all only for an uncertified snapshot, downloads from those that offer it, and dials regions up to 48 voters. | 1.2 → 0.4 messages; real installations spread over 2 s instead of 7 |
| "Lagging" meant 200 batches, which is 20 s at an interval of 100 ms. | It means 2 s at the measured interval. | not measured alone |
| A withholding relay kept its rank, and its standby fetched 64 batches every 2.5 s. | It loses its rank for 30 s. A stall on an idle link is fetched whole, after a round trip per rank. | 14 → 20 of 20 seeds within 5 s |
| The busy leader drained or timed out, and a liar followed it. | Neither happens in the first 5 s of a return while the backlog executes. | After other changes: 18 → 20 seeds, in 2.8 to 4.8 s. The suite runs six. |
| The first batches of a backlog ended the others' backup. | Scoring no longer ends that backup. | one seed's 456 ms → under 400 |

Real processes on one machine, with emulated delays and one run each:

| network | build | new receipts after |
| --- | --- | --- |
| 4 + 4 + 40 voters on 12 cores and tmpfs, 15,000 transfers/s, cut off for 20 s | `83c5af03` | about 17 s, which violates P6 |
| the same | with the first four changes, and other work | about 7 s |
| `large-region-returns.toml` on 32 cores of a contended host, one disk | `8b291481` | about 5 s |

**In the last run the region refused again from 18 to 26 s after its return,** and Frankfurt refused 6,185 transfers in all. The shared disk causes that. A repeat had syncs of 1.6 s while all five regions stalled, which fits [the host's writeback](disk-bursts.md#the-hosts-writeback).
At `04a6106c`, one run on tmpfs had no refusal later than 4 s after the return. The next on the same machine's disk had refusals in two regions, 19 to 25 s after it.
Neither the restart of a whole region nor the run with liars was repeated on real processes.

### Deletions from the exchange

| deleted | result |
| --- | --- |
| The rule for a third region as the only route, the test for slow answers, and a second way to restart a stream | The rules above replace them. |
| The small fetch from a third region | Restored: a throttled region delayed the others by up to 2 s, in 3 of 6 seeds. |
| The detectors of a surge and of a beginning queue | Restored: 1,030 ms against a limit of 1,000, and one thin link did not recover. The latter may have been the [lost pin](bugs/pin-lost-with-leader.md). |
| Forwarding a stalled chain | Kept: 792 ms against 450, in a run that also lacked four other rules. |

`exchange`, `proposal` and `verification` therefore still have about 8,100 lines, against a goal of 7,873.
A second reading found no unused code, and no further mode that the pacer or the timeout policy replaces. Reaching the goal would take all of these, so they stay:

| candidate | lines, about | what it gains |
| --- | --- | --- |
| the coordinator as a backup for a late chain | 80 | [34 ms](exchange-repair.md) where a direct link is slower than the path through the coordinator |
| the spare checker, and the suspension of attestations | 65 | [a sixth of the checks](bank-signature-checks.md#the-spare-checker), against f + 1 checkers |
| a relay's announcement of a gap | 40 | no backup while parity repairs a [thin link](exchange-streams.md#with-tunnels) |
| the checks' limit by recent throughput | 40 | busy workers during a long execution |
| the exchange's own measure of late timers | 20 | fewer repairs in a large network that is short of CPU |
