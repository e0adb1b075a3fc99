# One lying voter made `region cancel` cancel another region

**Found by** an independent, model-run test of lying replicas.

**Symptom.** With two pending regions, the command dropped the one that was not named, and exited with 0.

**Cause.** A pending region has no proof yet, so its cluster ID came from one replica's view.

**Fix.** It comes from [a view on which f + 1 voters agree](false-view-ends-replacement.md).

**Cost.** That of the view.

**Test.** `LyingVoterOperatorTest.falseViewDecidesNothing`, with a false cluster ID.
