# An archived object with another root stops offline commands

**Found by** reading the code, after [the fix for damaged objects](damaged-object-stops-offline-commands.md).

**Symptom.** `backup create`, `audit`, `ledger export` and `recover` fail at an object that is consistent but has another root, although another archive has the right one. Only a store that is not write-once can hold one.

**Cause.** `WholeEntriesDirectory.openArchivedSegment` chooses the archive without an expected root. The caller finds the mismatch, and cannot turn to another copy.

**Open.** No fix was tried.

**Test.** None, and it has not been reproduced. The only set-up with two archives for these commands is in `ArchiveCommandTest`, which needs 1,100,000 transfers.
