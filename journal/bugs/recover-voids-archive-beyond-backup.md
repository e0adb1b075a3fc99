# `recover` voided archived entries after an old backup without a word

**Found by** an independent, model-run test of the operator's tools, on real processes.

**Symptom.** The only source was a backup, or a voter that had stopped early. The archive that it named was reachable, and had a million later entries. `prepare` voided them without `--accept-loss`.

**Cause.** The evidence of later entries came only from the sources' own files.

**First fix.** Each archive that a source's snapshot names was asked for the segment of the first void position. One that did not answer was excused if the ledger ended at a disk with an intact log.
A further such test passed a backup and an equally old disk while the archive was unreachable, and `prepare` voided its entries again. Offline, a stale disk equals a current one.

**Fix.** Every archive that does not answer stops `prepare`. `--accept-loss` would be needed whenever a lost region's store is lost too, and waives all true evidence, so `--lost-archive LOCATION` consents for one archive.
Reading the code showed three more ways to miss an archive:

| case | now |
| --- | --- |
| An absent volume leaves an empty directory, which listed nothing. | A store without its `owner` object has not answered. |
| The first void segment is missing, and later ones exist. | All segments are listed. |
| The archive was set after the newest snapshot. | The state after the last entry names archives too. |

**What remains.** No source can name an archive that was set after its last entry.

**Cost.** Up to 10 s if a store hangs, and one option per lost archive. An object that a liar has added makes `prepare` ask for `--accept-loss`.

**Test.** `ArchiveCommandTest.archivesToADirectory`. The last row has no test.
