# `backup create` succeeded with an outdated ledger

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A scheduled backup of a replaced replica kept succeeding, without the transfers since its removal.

**Cause.** The snapshot's age was printed and never checked.

**Fix.** A snapshot is stale once it is older than the interval plus the longest delay of a write, which is 40 s by default. For a running replica, the command waits 15 s
for a newer one. It then still writes the copy, since a halted network needs backups most, and exits with 1. For a stopped replica it warns, and `--json` has `stale`.

**Tests.** `ReleasedSandboxTest.backupOfAnOutdatedLedgerFailsIfItsReplicaRunsAndWarnsOtherwise`.
