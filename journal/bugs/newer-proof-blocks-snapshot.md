# A newer configuration proof made a returning region ignore every snapshot

**Found by** an independent, model-run test of durability.

**Symptom.** Two intact regions of three never committed again. One had fetched the proof of the other's newest epoch from the third, just before that was lost.

**Cause.** Voters sign their offers with the keys of the epoch that they have executed, and the returning region counted only offers of the epoch that it had proved.
Executing that epoch needed the returning region.

**Fix.** A voter of the proved configuration may also sign with its key of the epoch before. Only members of the proved configuration are asked and counted, so a removed
voter gains nothing. One epoch suffices, because a cluster prepares no change before it has executed the last. Signing with the newer key was rejected: a region without
that proof could not get it from voters that have not executed it.

**Tests.** `StrandedRegionTest.returningRegionAcceptsTheSnapshotOfVotersThatHaveNotExecutedTheirNewestEpoch`.
