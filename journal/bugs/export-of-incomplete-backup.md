# `ledger export` wrote a part of a ledger and succeeded

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** The export of an interrupted backup had 65,536 of 300,003 entries.

**Cause.** Only the snapshot shows how long a ledger must be. A directory without one was taken for that of a new replica.

**Fix.** Export and audit need an intact snapshot.
The first fix exempted a directory with a log and no snapshot file, as that of a new replica. An independent, model-run test of the fix exported a part of a ledger from an interrupted restore, which looks the same.

**Cost.** A copy of `entries/` alone is refused, and so is the directory of a network that ran for under 2 s.

**Tests.** `BackupCommandTest.exportAndAuditRefuseAnInterruptedBackup`.
