# Nothing limits the disk space of an index compaction

**Found by** the model-run [long runs](../long-histories.md), in which a bulk load ran out of 22 GiB with 9 GiB of IDs.

**Symptom.** The index was filled with 120 million IDs, with a backfill's waits, and measured twice a second. It ended at 32 bytes per ID, and peaked at 81. [Sizing](../../docs/sizing.md) provides 100.
Three more fills, of 41 to 92 million IDs, peaked at 67 bytes per ID, with at most 13 in obsolete files. No run has exceeded the 100.

**Cause.** A merge keeps its inputs until it ends. Meanwhile RocksDB deletes no newer file, so the inputs of small merges accumulate behind a long one.

**Fix.** While obsolete files exceed half of the live ones, merges run at their highest rate and a backfill waits. With the output of a merge of all files, that is 80 bytes per ID.
It is back-pressure: execution never waits, and a backfill inserts one group of IDs a second. RocksDB's own limit on space was not used, because it fails writes as a full disk does.

**Cost.** None below that threshold, which those three fills did not reach.

**Tests.** `RocksIdDatabaseTest.bulkLoadWaitsAndMergesRunAtFullRateWhileObsoleteFilesRemain`. It disables deletions instead of running a long merge.
