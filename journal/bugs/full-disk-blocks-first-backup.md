# A first backup that met a full disk could not be repeated

**Found by** an independent, model-run test of the operators' tools.

**Symptom.** Once there was space again, each `backup create --incremental` exited with 2, "holds files". A kill at the first rename did the same.

**Cause.** The lock and the temporary label precede the label, and a directory without a label had to be empty.

**Fix.** A directory with only those two files counts as empty.

**Cost.** None.

**Test.** `BackupCommandTest.repeatsAFirstBackupThatFailedBeforeItsLabel`.
