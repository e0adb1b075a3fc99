# `ledger export` wrote a part of a ledger and succeeded

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** The export of an interrupted backup had 65,536 of 300,003 entries.

**Cause.** Only the snapshot shows how long a ledger must be. A directory without one was taken for that of a new replica.

**Fix.** Export and audit need an intact snapshot, unless the directory is one that a replica has opened and has no snapshot file at all.

**Cost.** A copy of `entries/` alone is refused.

**Tests.** `BackupCommandTest.exportAndAuditRefuseAnInterruptedBackup`.
