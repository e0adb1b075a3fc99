# Disks were released without evidence that the archive had their entries

**Found by** an independent, model-run test of the archive (the removal), and by reading (the retirement).

**Symptom.** `member replace` advised the wipe of a stopped voter that had the last copy of 917,504 entries, while every voter reported the archive as lost. A retirement released its disks while the archive had damage that the scrub would find up to 23 days later.

**Cause.** The confirmation that commands read covered only the entries above the retention floor. The one for a retirement took the absence of known damage for an intact archive.

**Fix.** One rule, in `DepartureCheck`: a voter confirms the dropped prefix only if it has read all of it back since the departure. It stores that result, and a joiner adopts it from f + 1 voters. Two cheaper proofs release a removed voter: a region that stores everything, or the voter's own read-back of what it still has below the floor. `archive status` and `status --wait` show what is left.

**Rejected.** A full read-back for every removal would not allow twenty replacements an hour. Reading only what a silent voter holds needs its first position, which nobody else knows.

**What remains.** A voter of 0.4.0 confirms without a read-back, so the rule holds once a region is upgraded.

**Cost.** Each voter reads the dropped prefix once per retirement, and once per removal of a silent voter if every region has dropped entries: 83 minutes for 500 GB at 100 MB/s (computed). Only the release waits, but so does that of any voter of the region that is removed meanwhile. A running voter's replacement reads at most the few ranges that it had yet to delete. After the upgrade, a network with an earlier retirement reads its archives once.

**Test.** `ArchiveReleaseTest`, and two mutations.

The `archive` campaign at first missed a removed read-back, because the scrub of its short history found any damage before the release. It now restarts the remaining voters first, which delays their scrubs. At the release it checks that their archives were read in full, and that f + 1 of them have noticed a damaged segment.
Without the read-back of the archives, 2 of 5 such seeds failed; without that of the disks, 3 of 4. Two mutations keep that so.
