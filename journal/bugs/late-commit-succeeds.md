# A commit that was first sent after the deadline was paid

**Found by** an independent, model-run test of suspected bugs, on real processes.

**Symptom.** The payee's home coordinated, and its clocks were 8 s slow. The other two regions paused across a reservation's deadline. A commit that was sent 1 s after it was paid.
A group's expiry and a new reservation had the same fault. So did a home whose chain time stood still in a pause, because it was ahead of its clocks.

**Cause.** Execution [takes a batch's time as an upper bound](deadlines-under-fast-clocks.md) on the real time, which is false for a slow chain. In the first cut after the pause, every other header is from before it.

**Options.**

| option | result |
| --- | --- |
| Measure a chain's lag like its lead, and add it in execution | An outage or a restart inflates the measurement, so timely commits fail afterwards. A chain that stands still has no lag to measure. Entries would need a new field for the audit. |
| Date a slow region's batches by the network time | The regions then keep each other ahead for ever, once a majority has stepped ahead. |
| Execute a cut only when a later cut shows the majority's time | Holds under a lying leader, but not while a region is down and another is slow. And every cut with a deadline delays all payments by another round trip, and no later cut follows the last one of a network epoch. |
| Defer a doubtful request before it is ordered (chosen) | Acts under rules 4. |

**Fix.** A foreign header that imports an own batch was built after it. So `MajorityClock` bounds that region's time by the header's timestamp plus the time since that batch, by the monotonic clock or the own chain, whichever is more.
A resumed leader dates its first batches too early, so a header from a second before is a lower bound. `DeadlineGate` keeps a request out of batches until the majority's bound for its arrival is within its deadlines,
or until execution is certain to fail them. Followers allow the leader one more second, so a deferral costs no view.

**Cost.** The bound exceeds the real time by the age of the imports, so a request in the last few hundred milliseconds before its deadline waits and then fails. With three regions, 500 ms before it succeeds.
After a replica's start, an outage or a snapshot, requests with deadlines wait for about one second. A request whose deferral outlasts an outage is refused like any other.

**The first version was wrong,** as an independent, model-run test of it showed, with one region down and another's clocks wrong:

- The network time is then the slower region's, so a deferral outlasted its request, and the payments in it expired. A request with other transfers now waits only until 1.5 s after a majority's later batches have executed.
- The bound subtracted the own chain's lead, which a slow region then "proves" for correct clocks. It no longer does.
- A sample that an outage had inflated stayed for as long as its region was down. That region's last headers were extrapolated instead, which [was unsafe](late-commit-after-pause.md).

**The second version left three cases open:** a lying leader of the home, a request with other transfers while a region is down and another is slow, and a leader that restarted since that region failed. One rule closes them:
*no correct replica proposes or accepts a request until a majority of the regions is known to have had a time before its deadlines when it arrived, or execution is certain to fail them.*

- Under rules 5 each voter applies the bound to the time at which it received the request, with no tolerance. It abstains and does not reject. A quorum has a correct voter, so a liar gains nothing.
- The earlier objection was that a bank could then depose a correct leader by committing at the deadline. The tolerance is now on the leader's side: it needs 100 ms more, plus the allowance for slow cores, and takes the tightest of 4 headers where a voter takes that of 6.
- A liar can date its batches 10 s early, and delay their certificates. So the own region's time is at least the median of its voters' clocks, and a sample counts from the proposal of the imported batch.
- A region that has imported no batch since this replica's start may have any time. It counted as early before.
- No request is released for its other transfers. The SDK sends payments in requests of their own instead.
- "Certain to fail" used the chain's lead, which can grow before the batch executes. It now uses only the bound of execution that never falls.
- A restarted voter has no bound until a new batch is imported. After a change of leader, requests with deadlines therefore wait for that, and such a voter costs at most one view.

The leader first judged a request by the current time, which [failed timely commits](imminent-deadline-fails-timely-commits.md).

`RequestDeadlines` decodes a request once, and a deferred request no longer counts as overdue.

**Cost of the rule.** The last 100 ms before a deadline, and a wait for the transfers that share such a request. About a round trip for requests with deadlines after each change of leader. A second signature for a bank that mixes payments and reservations.
A program of 0.4.0 still mixes them, so its payments are refused with a doubtful commit. While one region is down and another is fast, a replica that started since cannot tell the fast region from the slow one, and defers deadlines between the two times.
If only some voters started since, they can replace each other's leaders while such a request is in the pool.

**Two further cases** have their own pages: [lying leaders of other regions](late-commit-under-foreign-liars.md), and [a region that failed while the home was paused](late-commit-after-pause.md).

**Open.** A network that runs rules 4 has only the leader's check, since leaders of 0.4.0 defer nothing.
A request is one signature and is ordered as a whole, so the payments that a program of 0.4.0 puts beside a doubtful commit expire with it. Ordering it would need a mark that fails the commit alone, which is a new format of batches and of the audit's rule.

**Tests.** `LateRequestTest`. Without the voters' check, `lateRequestFailsUnderALyingLeader` and `lateCommitFailsUnderALeaderThatBackdatesItsBatches` fail. `lateCommitDoesNotExpireThePaymentsOfAMixedRequestWhileARegionIsDown` is an expected failure.
