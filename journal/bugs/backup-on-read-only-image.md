# A backup on a SquashFS image could not be read

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** `backup verify`, `backup restore`, `audit` and `ledger export` failed with "cannot sync".

**Cause.** Opening the snapshot store synced its directory, also for a reader.

**Fix.** Only a replica syncs it.

**Tests.** `ReleasedSandboxTest.backupOpensOnAFileSystemThatCannotSyncADirectory` reads a backup inside a ZIP archive.
