# Disks were released while the voters' own copies had unnoticed damage

**Found by** an independent, model-run reading of the rule that releases a disk.

**Symptom.** One bit was flipped in the same segment of every remaining voter. A removed voter, a cancelled learner and a retired region were all released, and the segment was then lost. That takes more than f damaged disks, as when they were cloned from one image.

**Cause.** A voter confirmed its history if it knew of no damage. The scrub needs 22 days for 500 GB, and took recent entries and indexes from memory.

**Fix.** `DepartureTracker` keeps durable evidence for each departure. A voter confirms one only after `DiskReadBack` has verified its entries, proofs and irreplaceable ID runs since, or the successor has completed its backfill, which verified the same data. Damage makes it incomplete, and the departing disk is a source of the repair. The scrub now reads the files, not their cached copies.

A learner that is cancelled [starts a read-back](restart-forgets-cancelled-learner.md) when it asks for its release. For data below the floor it needs its own read-back, since no voter reads the archive for it.

**Also.** `StoredHistory` could take its durable size from a flush that began before a repair, and did not notice a repair between two ticks. A flush now counts only while the stores have lost nothing since its start.

**Cost.** A replacement's old disk is released when the new voter is complete, not when it votes. A plain removal or a retirement has each voter read its disk once, at up to 200 MB/s on one core; so does the first start of this version after an earlier retirement. While a successor backfills, the pass reads 5 MB/s. These rates are limits, not measurements.

**Test.** `DiskReadBackTest`, `StoredHistoryTest`.
