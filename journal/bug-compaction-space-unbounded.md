# Nothing limits the disk space of an index compaction (open)

**Found by** the model-run [long runs](long-histories.md), in which a bulk load ran out of 22 GiB with 9 GiB of IDs.

**Symptom.** The index was filled with 120 million IDs, with a backfill's waits, and measured twice a second. It ended at 32 bytes per ID, and peaked at 81. [Sizing](../docs/sizing.md) provides 100.

**Cause.** A merge keeps its inputs until it ends. RocksDB also held up to 0.95 GB of obsolete files, which supports the earlier guess that a long merge delays their deletion.

**Fix.** None. RocksDB's own limit on space fails writes, as a full disk does. Not tried: have a backfill also wait while `rocksdb.obsolete-sst-files-size` is large.

**Tests.** None.
