# `recover` voided archived entries after an old backup without a word

**Found by** an independent, model-run test of the operator's tools, on real processes.

**Symptom.** The only source was a backup, or a voter that had stopped early. The archive that it named was reachable, and had a million later entries. `prepare` voided them without `--accept-loss`.

**Cause.** The evidence of later entries came only from the sources' own files.

**Fix.** Each archive that a source names is asked whether it lists the segment of the first void position. If so, `prepare` stops, and names `recover extract`. So it does if the store does not answer, unless the ledger ends at a disk with an intact log.

**What remains.** A further such test passed a backup and an equally old disk with an intact log, while the archive was unreachable. `prepare` voided the archived entries without `--accept-loss`, and did not name the archive.
Offline, a stale disk equals a current one. Stopping for every silent store would need that option whenever a lost region's store is lost too, and the option also waives all true evidence. That was not tried, and the case has no test.

**Cost.** Up to 10 s if a store hangs. A backup whose archive is lost, or an object that a liar has added, makes `prepare` ask for `--accept-loss`.

**Test.** `ArchiveCommandTest.archivesToADirectory`, with a later object and with an unreachable store.
