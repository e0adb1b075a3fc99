# One unreadable sector stopped a replica at every start

**Found by** an independent, model-run test of durability, for a segment. An independent, model-run test of the core then showed it for every other file.

**Symptom.** `storage_failed` and exit code 1 within seconds of each start, although the peers had intact copies.

**Cause.** Every store handled a wrong checksum, and none handled a failed read.

**Fix.** `BadSectorDirectory` repeats a failed read by sectors, and returns zeros for a sector that fails again. Zeros fail any frame's checksum, so each store's repair
applies. The log also treats the rest of such a file as damaged, because the sector may have held the last vote together with its sync marker. A failed read of RocksDB
rebuilds the ID index. A failed write still stops the replica.
The first fix erased an unreadable epoch key at once, so a passing fault could have cost several voters their keys. Such a file stays until the next erasure.

**Cost.** A disk that fails reads for a while and accepts writes loses the affected files, and counts toward f until it has recovered.

**Tests.** `DiskFaultTest.voterRecoversFromAnUnreadableSector` for eight kinds of file, `WriteAheadLogTest.reportsAnUnreadableSectorThatMayHideTheLastRecords` and
`RocksIdDatabaseTest.unreadableFileEmptiesTheIndex`.
