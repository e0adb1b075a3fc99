# `recover` reported a gap in entries that a reachable archive held

**Found by** an independent, model-run test of the operator's tools, on real processes.

**Symptom.** The replicas stopped during the backfill of `archive disable`, or the only disk had a damaged segment above its retention floor. `recover` found no intact entry, and did not name the archive that had it.

**Cause.** A disk's archives were read only below its retention floor, which a disable sets to 0, and only for an absent file.

**Fix.** `ArchivedEntries` supplies any entry that the sources lack, from the intact blocks of every archive that their snapshots name.

**Also.** Each disk read its archive before any other source was tried, so a store that hung delayed every dropped segment that a backup had. [Reading it after a disable](disable-blocks-archived-reads.md) widened that. Archives now follow all local files.

**Cost.** A real gap is reported only after each of those stores has answered or timed out.

**Test.** `ArchiveCommandTest.archivesToADirectory`, in which a disk lacks a retained segment.
