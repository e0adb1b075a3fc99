# Deadlines under fast clocks, and after an outage

**Symptom.** A model-run test stepped one region's clocks ahead by an hour. Afterwards its banks got `deadline_passed` for deadlines ten minutes away.

**Cause.** Deadlines were checked against the later of the network time and the batch's time, as commands' expiries are. A chain's time stays ahead for hours after such a step.

**First fix, which was wrong.** The batch's time counted only up to 2 s past the network time. If all ordering stops, the network time stops too.
A commit in the coordinator's first cut afterwards then succeeded after its deadline, however long the outage was.

**Options.** In that cut, an outage and a step of the coordinator's clocks look the same: one chain's time has jumped, and no other header follows it yet.

| option | result |
| --- | --- |
| Also count the cut's time | No help if the payee's home coordinates. |
| Use the headers that accept the cut | Replicas commit it by different majorities, so they would diverge. |
| Defer the commit to a later cut | Duplicate marks need every certified request to execute in its batch. |
| Assume an outage until a lead is proved (chosen) | Safe. After a step, timely operations of that region fail for about two round trips. |

**Fix.** `ClockLeads` keeps one probe header per chain. Once a majority has imported it, the network time is at least its real time, so the difference is a lower bound on the lead.
A batch's time less that lead is an upper bound on the real time, and must not be past the deadline. Snapshots hold the leads. Entries do not, so an audit accepts either result
for a deadline between the network time plus 2 s and the batch's time.

A leader that has just started or resumed knows no quorum of clocks, and dates its batch just after the parent. Such a batch now holds no request.

**Timely operations after a step** no longer fail. The leader defers a request while the next batch's time, less the proved lead, is past a deadline that the majority has not reached, and followers expect no proposal meanwhile.
That applies only while this time is over 2 s ahead of the majority's, or lagging execution would hold a request with closely spaced deadlines until all have passed. The wait takes about two round trips. Voters do not check it, since a leader that proposes anyway only fails the operation. `LateRequestTest.timelyCommitsSucceedWhileTheHomesClocksStepAhead`.
Without the 2 s, a batch interval of 200 ms holds a request with deadlines 50 ms apart until it expires: `deadlinesWithinEachBatchIntervalDoNotFailTheTimelyCommitsOfTheirRequest`.

**Limit.** The home's chain time must advance with an outage. It does not while its clocks are behind its chain, and a lying leader can date a batch up to 10 s early. See [the later fix](late-commit-succeeds.md).

**Tests.** `SettlementTest.commitAfterTheDeadlineFailsAfterAnOutageOfAllRegions` and `commitBeforeTheDeadlineSucceedsInARegionWithFastClocks`.
A first version of the former submitted after the outage, and passed without the fix: the SDK sends nothing until its home orders again.
