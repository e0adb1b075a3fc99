# An archived object with another root stopped offline commands

**Found by** reading the code, after [the fix for damaged objects](damaged-object-stops-offline-commands.md).

**Symptom.** `backup create`, `audit`, `ledger export` and `recover` failed at an object that was consistent but had another root, although another archive had the right one. Only a store that is not write-once can hold one.

**Cause.** `WholeEntriesDirectory.openArchivedSegment` chose the archive without an expected root. The caller found the mismatch, and could not turn to another copy.

**Fix.** A replica keeps the root of each segment that it drops in its file `nodes`. The commands prefer the object with that root. If none has it, they take an intact one, since the caller verifies it anyway.

**Cost.** One read of `nodes` if there are several archives.

**Test.** `ArchiveCommandTest.archivesToADirectory`.
