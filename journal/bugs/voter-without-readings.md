# A voter without links to other regions failed timely commits

**Found by** an independent, model-run test of the core, on real processes. No release had it.

**Symptom.** One voter had reached no other region for a minute, and another was down, so the quorum needed the first.
Its region changed the view 55 times in 40 s, and 27 of 90 reservations, commits and groups with 2.5 to 7 s left failed.

**Cause.** Its peers relayed the other regions' batches, but not the [readings of their clocks](late-commit-under-foreign-liars.md). Without readings, it took those regions' time to be 15 s later.
It abstained from each batch with a deadline in that time, and as the leader it deferred such requests until its followers replaced it.

**Fix.** A replica with fewer than 2f + 1 readings of a region asks its own region's voters for their bounds, in `PeerClockBounds`. The (f + 1)-th lowest replaces its own if it is lower.

- One of f + 1 answers is a correct voter's, so liars cannot make the bound early. Late answers leave it at most where it was.
- An answer counts from the time of the query, so a delay only raises it. It counts for 12 s.
- A voter answers only from its own readings, so voters cannot keep an old bound alive among themselves.
- Only rules 5 send the queries, so replicas of 0.4.0 get none.

**Cost.** A new topic, `CLOCK_BOUNDS`. While it lacks readings, a replica exchanges two small messages a second with each voter of its region.

**The limit.** It needs f + 1 peers that have readings. With fewer, as with one voter down and two that reach no other region, deadlines within 15 s still wait and can fail.

**Tests.** `LateRequestTest.timelyCommitsSucceedAlthoughANeededVoterReachesNoOtherRegion` fails without the fix. `oneLyingPeerCannotLowerTheBoundOfAVoterThatReachesNoOtherRegion` also fails if the lowest answer counts.
`timelyCommitSucceedsAlthoughOnlyOneRunningVoterReachesOtherRegions` is the expected failure for the limit.
