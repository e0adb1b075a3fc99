# After a recovery, a voter with an empty disk took every recovered ID for a new one

**Found by** an independent, model-run test of snapshots, on real processes.

**Symptom.** Early in a recovered network, three voters lost their disks in turn. A payment from before the recovery was then resubmitted, recorded again and paid twice.

**Cause.** A voter that installs a snapshot keeps the keys of the own batches that it skips, and takes them for all keys of the gap. While the new chain's log starts at height 1, an empty voter holds every own batch.
Its gap starts at position 0, though, and includes the recovered prefix, which no batch of this network recorded.

**Fix.** A replica that lacks the recovered prefix keeps no skipped IDs, and does not report a complete index. Skipped IDs that an earlier release stored are discarded at the start.
The new ones follow them in the same record, where 0.4.0 does not read them, so a replica can still go back to that release.

**Cost.** Such a voter checks no IDs until it has the filters or entries of the prefix, like any other empty voter. A replica that is upgraded during its backfill does the same.

**Test.** `SkippedIdsTest`.
