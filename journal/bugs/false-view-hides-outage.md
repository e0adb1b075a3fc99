# One lying voter hid another region's outage from `kestrel status`

**Found by** an independent, model-run test of lying replicas.

**Symptom.** The command exited with 0, and did not mention a region that had no quorum.

**Cause.** It polled the regions of one replica's view. The dashboard kept the view that claimed the largest ledger.

**Fix.** Both use [a view on which f + 1 voters agree](false-view-ends-replacement.md). If `status` gets none, it shows the regions of the genesis, and exits with 1.

**Cost.** With at most f voters of the profile's region up, `status` waits 8 s for another region to list the regions.

**Test.** `LyingVoterOperatorTest.falseViewDecidesNothing`, with omitted regions and a false ledger size.
