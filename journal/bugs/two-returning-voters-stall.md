# A quorum with two backfilling voters refuses writes

**Found by** an independent, model-run test of the core.

**Symptom.** Two of four voters were down in turn for longer than the log's retention. A third crashed while both backfilled, and the region refused writes until one
backfill ended. Starting the third voter ends the outage at once.

**Cause.** A voter that lacks IDs votes only on the word of f + 1 voters that have them all, and only one such voter ran. A crash does not count toward f, so that one may be the liar.

**Failed attempt.** A voter needs the others' word only for its own gap, and voters that were down in turn have disjoint gaps. So each checked the IDs that it knew, and sent a *partial attestation*
with the bounds of its gap. A voter counted another's toward the f + 1 if their gaps were disjoint and one of the two knew every marked ID.

That saved new transfers in this case, and rejected a leader's missing or false marks. But it [halted the region's chain](partial-attestations-halt-region.md) in other cases, which is worse than a refusal, so we removed it.

**Fix.** With [certified ID runs](../id-runs.md), a returning voter knows every ID once it has the filters and the newest entries.

**Tests.** `ReturningVoterTest.quorumAcceptsWritesWhileTwoOfItsThreeVotersHaveAnIndexGap` and its variant with overlapping gaps.
