# `backup restore` refused a first voter's directory of 0.1.0

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** It advised moving away the only copy of the first epoch keys.

**Cause.** It recognized a new first voter by its label, which 0.1.0 did not write.

**Fix.** A directory without a label counts as new if it has no snapshot, and its log has no batch.

**Test.** `BackupCommandTest.restoresIntoTheDirectoryOfAFirstVoterThatHasNeverRun`.
