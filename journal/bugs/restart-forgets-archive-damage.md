# A restart forgot the archive's damage

**Found by** an independent, model-run test of the archive.

**Symptom.** Every voter reported a damaged range. After a restart of the region, `status --wait` exited with 0, and the wipe that it allowed lost saved transfers.

**Cause.** The damaged ranges were only in memory, and an empty list meant an intact archive.

**Fix.** The file `archive-findings` keeps them. A release no longer rests on that list alone: see [the read-back](release-without-read-back.md).

**Cost.** One small file, written when a finding changes.

**Test.** `ArchiveReleaseTest.knownDamageSurvivesARestartOfTheRegion`.
