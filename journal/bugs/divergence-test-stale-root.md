# The divergence test compared the disk with a stale root

**Found by** a run of CI.

**Symptom.** `DivergenceProcessTest` failed once: a repaired voter's stored ledger had another root than the three voters had reported.

**Cause.** The test kit asks each replica for its state once per second. The test waited only for three equal roots, and all three could be older than the last 50 transfers.
With an observation forced just before those transfers, the test failed in the same way in 2 of 2 runs. The failed run's data was not kept, so this cause is inferred.
A real fault, such as [an incomplete flush at shutdown](../bugs-found.md), is not excluded. Forty unforced runs of the old test passed.

**Fix.** The test waits for a common root of a ledger that contains the last receipt's position, and compares that many stored entries. It passes with the forced observation.

**Tests.** `DivergenceProcessTest`.
