# A replica that started after a failed restore could never be backed up

**Found by** an independent, model-run test of backup and recovery.

**Symptom.** `backup create` failed with a missing configuration proof on a complete voter.

**Cause.** The restore left its marker, which limits readers to the proofs and entries from before the write. No replica deletes it.

**Fix.** Readers ignore the marker in a directory with a log. That also repairs directories that have it already.

**Cost.** None.

**Test.** `BackupCommandTest.copiesAReplicaThatStartedAfterAFailedRestore`.
