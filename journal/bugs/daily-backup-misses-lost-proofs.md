# The daily backup passed without its configuration proofs

**Found by** an independent, model-run test of backup and recovery.

**Symptom.** After `configurations/` was deleted, `backup create --incremental` and `backup verify --state-directory` both passed.

**Cause.** They checked that skipped segment files exist, but not skipped proofs.

**Fix.** A proof is skipped only if the locations list it and the file has the listed size. Otherwise the extension fails before it changes anything, and the verification reads from the first epoch.

**Cost.** One read of the locations: 16 bytes per proof.

**Test.** `BackupCommandTest.skipsNoProofThatTheBackupHasLost`.
