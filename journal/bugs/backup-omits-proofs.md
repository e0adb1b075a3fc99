# A backup lacked every configuration proof after a torn one

**Found by** an independent, model-run test that replayed the bug reports of other ledgers.

**Symptom.** `backup create` and `backup verify` succeeded for a copy with one of three proofs.

**Cause.** The store appends behind a torn frame, but the copy stopped at it. Nothing compared the proofs with the epochs of the snapshot.

**Fix.** `ProofFileReader` searches for the next intact frame. `create` and `verify` fail unless each cluster has a proof for every epoch that the snapshot has ended.
`restore` accepts a gap, so that an affected backup of an earlier release still restores; the replica fetches the rest.

**Tests.** `BackupCommandTest.copiesTheProofsThatFollowATornWrite` and `missingProofsFailCreationAndVerificationButNotARestore`.
