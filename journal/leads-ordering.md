# Leads on ordering

Independent, model-run tests and readings suspected these. The ones that were bugs have their files in [bugs/](bugs). Each verdict here is by reading, unless it names a test.

## Refuted, or closed by an earlier fix

| lead | why not |
| --- | --- |
| Two voters that lack entries, or one that lags or has no archive, stall a return | Such a voter [asks for attestations](bugs/return-halts-region.md) after 100 ms, whatever the cause. The leader and one more voter of four suffice. With fewer, the return cannot be verified at all. |
| Returns of a future position fill a follower's quota at the leader | A follower checks a return before it forwards it, and a request has at most 16. |
| A return whose predecessor is recorded during the retries is cached as invalid | It is `UNDECIDED`. The pool drops that within 300 ms, and the proposal's check then starts again. |
| A predecessor at an unknown position gives `MALFORMED` | It is a gap of the history, and gives `CATCHING_UP`. |
| A replayed request's failed look-up makes the leader hand over | Only a gap of its own index does. `UndecidedRequestTest.forgedRequestOfOldIdsCausesNoHandover`. |
| The first command after a restart admits void requests | `VoidRequestTest.commandAfterARestartAllowsNoVoidRequest`. |
| A restart replays the quadratic insertion of void requests | No voter prepares such a batch now. One that 0.4.0 certified costs its time until a snapshot covers it. |
| The voters of a recovered network sign the absence of a recovered ID | A look-up needs a complete index, which they [no longer claim](bugs/recovered-prefix-paid-twice.md). |
| `correctDay` leaves open reservations behind | Rules version 5 moves them. `MovedBankLimitTest`. |
| New transfers wait behind retries of a gap | Retries have [their own queue](bugs/expired-retries-block-later-ones.md). Not run again with a capped backfill. |
| A logged batch's only listing cut vanishes with a retired chain | A surviving chain's first header of the new network epoch lists all its imports, and a batch that no such header imports is never needed. `ImportRulesTest.listsTheHashOfEachImportThatNoCutOfItsNetworkEpochProves`. No simulation reaches the lost cut. |
| One region with fast clocks, and another that is cut off inbound only, defer timely commits | Batches with old imports would raise the bound on the latter's time, but they stop arriving within 4 s. The bound stayed 81 ms above the real time for 155 s. `LateRequestTest.timelyCommitSucceedsWhileOneRegionIsFastAndAnotherReceivesNothing`. |

## Bounded, and left as they are

| lead | why |
| --- | --- |
| Void requests bypass the padding rules | Only for 2 s after an operator's move, and within the back-pressure windows. A correct leader can propose as much in that time, so voters cannot reject it. |
| UETR links cost look-ups that `CheckCost` omits | An absent link costs a filter probe, 15 ms for a whole request by estimate. Recorded links [count as old keys](bugs/repeated-ids-replace-leader.md). |
| A raw client's request of 200 kB holds a link of 20 Mbit/s for 80 ms | A request is one signature and cannot be split. The bank's window then admits no other until it has executed. |
| A key holder fills the handshake backlog | The client is unknown before the handshake, so a quota can only be its address's. Behind a shared proxy, that would refuse the other banks' handshakes, which now only wait. It needs a firewall. |
| The JVM miscompiles again after a repair | Such a replica is one of the f faulty ones: it is disputed, stops voting and raises an alert each time. Only a new process discards compiled code, and an exit needs a supervisor. |
| A logged batch's lost cut, and a mass expiry | Neither was changed. A million expiries take 50 s by [a measured choice](mass-expiry.md): 1,024 per cut delayed other banks' receipts by over 100 ms. No simulation reaches the lost cut. |
| The balance index lags after a quarantine | It yields to ordering by design. |
| Followers of 0.4.0 replace a leader that defers a request | Only during a rolling upgrade, for a doubtful deadline or hundreds of old IDs. It costs a view. Released followers cannot change, and a leader that deferred nothing for them would pay late commits. |
| Voters of 0.4.0 log `invalid_peer_message` during a `bank move` | They do not know [the poll of the new home](bugs/move-into-backfill.md). A poll costs each a line and one of 500 signatures a second, closes no connection, and delays the move by 2 s. No alert uses that event. Polling only under rules 5 would leave an upgraded network without the check until then. |

## Not settled

- Floods of the largest groups changed the view 8 times in 26 s on four shared cores. One bank's quota holds 8 such groups, about 100 ms of checks, which does not explain it. It was not repeated.
- A repair by a peer's snapshot, before any own snapshot is certified, can quarantine the whole history.
