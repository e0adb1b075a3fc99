# While chain time was ahead, the backup of a replica that had left counted as current

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After clocks that were 1 h fast had been corrected, `backup create` on a replaced voter exited with 0 and copied 1 of 6 entries.

**Cause.** The age was the wall clock minus the snapshot's chain time, and any negative age passed.

**Fix.** The modification time of the snapshot's file must be within the same limit of the clock, in both directions. Failing every snapshot from the future would have failed all backups for hours.

**Cost.** While chain time is ahead, snapshots are a third further apart, so the command waits for the next one more often.

**Test.** `BackupCommandTest.snapshotIsStaleUnlessItsFileIsRecent`.
