# A damaged object stopped offline commands although another archive had it

**Symptom.** `backup create`, `audit`, `ledger export` and `recover` failed at a damaged segment of the first archive that had an object of that name.

**Cause.** The archive was chosen when the object was opened, and the damage was found later, by a reader that knows only files.

**Fix.** If the ledger names several archives, an object's checksums and Merkle nodes are verified before it is chosen. That hashes each archived entry twice.
An object that is consistent but has another root still fails the command; only a store that is not write-once can hold one.

**Test.** `ArchiveCommandTest`, in `assertDamagedCopyIsSkipped`.
