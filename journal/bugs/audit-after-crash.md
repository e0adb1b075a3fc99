# `audit` reported a finding after a replica was killed

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** "the ledger ends inside a request", for an undamaged directory.

**Cause.** Between snapshots, entries are written in blocks that ignore the boundaries of requests, and a power loss can also cut a block short.

**Fix.** In a directory with a log, `CrashTailFilter` ends the audit and the export at the last whole request above the snapshot. The snapshot and each `--checkpoint`
must still be reached. A frame counts as torn only if the file ends before its block does, so a changed byte stays a finding.

**Tests.** `AuditCommandTest.ledgerOfACrashedReplicaEndsAtItsLastWholeRequest`.
