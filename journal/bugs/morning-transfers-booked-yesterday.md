# After an outage over midnight, new transfers were booked to the previous day

**Found by** an independent, model-run test of a bank's work.

**Symptom.** All regions were paused over midnight, and the coordinator resumed 4 s before the others. 14 transfers that were first submitted at 00:00:13 were in the previous day's final statement.

**Cause.** A cut belongs to the day that a majority of its chains has reached. The coordinator's first cuts covered its new requests, and the other chains' last batches from before the outage.

**Fix.** A batch may hold requests only if a majority of the chains that it imports, its own included, has reached its day. A cut that covers the batch covers those imports, so its day is no earlier.
The leader defers the requests, and the voters reject a batch that breaks the rule. A chain of an earlier day counts if it imported batches of the new day 2 s ago already.
The clocks then differ, and a region with a wrong clock must still commit. A first version lacked those 2 s, and failed: a region that resumes continues its old time until its voters have compared clocks.

A new network is exempt until a majority of its chains has a batch. Without that, its first transfers waited 120 ms, and `FailoverDeadlineTest` failed.

Dating a cut differently would have changed execution, and needed a new version of the rules. A rule for the coordinator alone would miss a second region that returns with it, in a network of five.

A transfer that a cut covered before midnight stays in that day, even if the cut commits later. Its `time` is of that day too. Nothing in the chains says when a cut committed, so no deterministic rule can move it.

**Cost.** At each midnight, transfers wait until a majority's first batches of the new day have arrived: one delay between regions, and up to a heartbeat in an idle network. A region whose clocks are on a later day than the majority's waits about 2.5 s at its own midnight, and after an outage.

**Test.** `ClosedDayTest.transferOfAMinorityThatReturnsFirstAfterMidnightBelongsToTheNewDay`.
