# A cut-off region on busy cores refused writes late

**Found by** an independent, model-run check of clients' records.

**Symptom.** With `batch_interval_ms = 50` on shared cores, transfers that began 4.5 s after a region was cut off were held until it returned. The deadline is 3 s.

**Cause.** Every limit of `WriteAvailability` grew by the replica's extra delay, so that a slow region refuses nothing. CPU pressure stretches the batch interval, which added 2.4 s to the limit for a cut-off region, and 1.2 s to that for a lost quorum.

**Fix.** The extra delay explains slow progress, but not silence. A region counts as an importer only while its batches import more of the own chain. The stretched interval counts only while a quorum responds, as the other delays already did.

**First attempt.** With 2 s of silence, a batch that was in flight arrived 0.55 s after the cut, and the SDK refused after more than 3 s. The limit is 1.5 s, or two of the other region's batch intervals if its disks are slow.
That attempt also took 10.46 s in one seed of `CpuShortageTest`'s loss of the coordinator. Over 16 seeds, the range is 6.9 to 9.46 s both before the fix and with it, so that deadline has little margin on starved cores.

**Cost.** A slow region refuses while a majority imports nothing of it for 1.5 s and its oldest batch has waited for 2 s.

**Test.** `RefusalUnderPressureTest`.
