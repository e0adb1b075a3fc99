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
- A sample that an outage had inflated stayed for as long as its region was down. After 5 s of silence, that region's last headers are extrapolated instead.

**What remains while a region is down.** If a region that the majority then needs is slow, a late commit is still paid, by up to that region's error, in two cases. Its request has other transfers,
which a longer deferral would expire; an SDK that sent it alone would avoid that. Or the leader has not heard the failed region since its start, and so cannot tell which of the other two is wrong.

**What remains under a liar.** A lying leader of the home can skip the deferral, and date its batch up to 10 s early.

- No rule that executes a cut from its own headers can tell. A timely commit, and a late one while the other regions pause, can have the same certified headers, and must then have the same result.
- Voters could apply the bound to proposals. Theirs differ from the leader's, so without a tolerance any bank could depose a correct leader by committing at the deadline. With one, the liar keeps that tolerance.

So only the third option closes it, at the cost above. The late commit still needs the payee's signature, and precedes the reservation's expiry entry.

**Tests.** `LateRequestTest`. `lateCommitFailsUnderALyingLeader` and both cases with a region down are expected failures.
