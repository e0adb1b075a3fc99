# Large entries stopped every replica at each start

**Found by** an independent, model-run test of the replica's input checks.

**How it showed.** A bank sent 14,000 requests with 1,024 copies of one transfer. Each became an entry of 35 KB. After a restart, all replicas ran out of memory on the partial segment of 489 MB.

**Cause.** A segment is bounded by its entry count. The start, the audit, the backup and the export each read a file into one array, which above 2 GiB no heap allows.

**Fix.** `RecordFile.visitFile` reads 1 MiB or one frame at a time, with 64-bit offsets. A longer frame's checksum is verified before it is allocated, since a damaged length can be as large as the file. Blocks that large entries have grown are not kept for reuse. Such requests stay valid: a retry of a partly recorded request makes the same entry.

**Cost.** A block above 1 MiB is read twice by a scan. The format is unchanged.

**Test.** `LargeSegmentTest`. Real replicas with a sealed segment of 2.29 GB also restarted, served the feed, and passed the audit, the export and the backup.
