# `backup create --incremental` refused a backup of 0.1.0

**Found by** an independent, model-run test of the operators' tools.

**Symptom.** It failed with "holds files".

**Cause.** It recognized a backup by its label, which 0.1.0 did not write.

**Fix.** A directory without a label or a log is a backup if its snapshot names a network.

**Cost.** None.

**Test.** `BackupCommandTest.extendsABackupWithoutALabel`.
