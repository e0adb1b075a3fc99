# A quorum with two backfilling voters refuses writes (open)

**Found by** an independent, model-run test of the core.

**Symptom.** Two of four voters were down in turn for longer than the log's retention. A third crashed while both backfilled, and the region refused writes until one
backfill ended.

**Cause.** A voter that lacks IDs votes only on the word of f + 1 voters that have them all, and only one such voter ran.

**Fix.** None is safe within the region. A crash does not count toward f, so the one voter with every ID may be the liar, and could have an ID recorded twice. The missed
entries are the only other evidence, and the backfill is what fetches them. Starting the third voter ends the outage at once.

**Tests.** `ReturningVoterTest.quorumAcceptsWritesWhileTwoOfItsThreeVotersHaveAnIndexGap`, which is expected to fail.
