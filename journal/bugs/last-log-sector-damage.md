# Damage to the log's last sector went unreported

**Found by** an independent, model-run test of the core.

**Symptom.** A voter that had stopped cleanly lost about 3 KB of synced records, took them for a torn write, and resumed from its log.

**Cause.** Only a later marker showed that bytes had been durable, and the last markers share a sector with their records.

**Fix.** After each sync the log also writes its durable address to a second file. A sync of that file would double the cost of every vote, so it is left to the kernel
and to a clean stop. The loss of the last sector in a power loss can therefore still look like an old disk, and such a voter counts toward f until its nonce commits. A
restart after a failed `fsync` needs no change: the new process's first marker covers all that it replayed, so pages that never reached the disk are reported as damage.

**Cost.** One write of 17 bytes to the page cache per sync, after the sync has been reported.

**Tests.** `WriteAheadLogTest.reportsTheLossOfTheLastRecordsTogetherWithTheirMarkers`.
