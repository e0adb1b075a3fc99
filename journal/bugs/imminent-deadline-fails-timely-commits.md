# One imminent deadline failed a bank's timely commits

**Found by** an independent, model-run test of the fixes, on real processes. No release had it.

**Symptom.** A bank committed 2,000 reservations whose deadlines were 10 ms apart. Of the 1,799 that had 2 to 20 s left, 1,776 were refused as `EXPIRED`, with no fault.

**Cause.** The leader's [check of deadlines](late-commit-succeeds.md) used the current time, since a voter may not see a request before its proposal. The commits shared requests, in which one deadline after another was imminent.

**Fix.** A leader sends a deferred request to every voter, and both judge it by that time, so only the deadlines around that instant must pass.
Voters remember that time outside the pool, or a bank could fill its quota and make them abstain.

**Cost.** A broadcast of each deferred request. Its other transfers wait until those deadlines have passed, usually for under a second, and fail if their own pass meanwhile.

**Test.** `LateRequestTest.imminentDeadlinesDoNotFailTheTimelyCommitsOfTheirRequest`.
