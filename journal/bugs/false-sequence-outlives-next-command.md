# One lying voter obtained a command for a future sequence number

**Found by** an independent, model-run test of lying replicas.

**Symptom.** A `bank resume` that had failed executed right after a later `bank suspend`.

**Cause.** The operators signed the sequence number of one replica's view.

**Fix.** The number, the operator set and the rules version come from [a view on which f + 1 voters agree](false-view-ends-replacement.md).

**Cost.** That of the view. `--propose` also needs a quorum in some region, which confirms that the voters asked are current.

**Test.** `LyingVoterOperatorTest.falseViewDecidesNothing`, with a false sequence number.
