# With no genesis region left, no region could be added

**Found by** an independent, model-run test of membership changes, and one of the operator's tools.

**Symptom.** The documented `backup restore` exited with 2 for each new replica. Emptying the directory, as the error advised, left the region pending.

**Cause.** `init --first-voter` writes keys and a log, and a restore wanted an empty directory.

**Fix.** A restore also fills the directory of a first voter that has never started, and keeps its keys, log and label. [The lost vote
state](pending-region-lost-disk.md) is a bug of its own.

**Tests.** `BackupCommandTest.restoresIntoTheDirectoryOfAFirstVoterThatHasNeverRun`.
