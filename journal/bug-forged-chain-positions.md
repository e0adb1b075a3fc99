# `backup verify` cannot check a snapshot's chain positions (open)

**Found by** the [design of backups](backup.md), which listed it as a limit.

**Symptom.** A backup with true entries and a forged header in its snapshot is called valid, and restores a faulty replica.

**Cause.** The headers, the cut and the histories of terms and days follow from batches, which a backup does not have.

**Fix.** None yet. The configurations in those positions are [compared with the ledger](bug-backup-with-false-proof.md). The rest cannot be verified offline, so a
restored replica would have to use only the ledger state, and jump to a certified snapshot before it executes anything.

**Tests.** `BackupCommandTest.restoresNoForgedChainPosition` is expected to fail.
