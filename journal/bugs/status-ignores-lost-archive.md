# `status --wait` released the last copy of a lost archive

**Symptom.** A region that stored everything was retired, and the remaining region then lost its archive. `kestrel status --wait` exited with 0, which tells operators to wipe the retired disks. Those held the last copy, and the archive was not refilled from them.

**Cause.** The command took a voter's complete history for the whole history, although it now means only the retained part. The refill asked only active regions.

**Change.** The command shows an archive's problem, damage or refill, and waits for its end. Reads and uploads ask the voters of retired regions last.

**Tests.** `ArchiveHealthTest`, `ArchiveFaultTest.destroyedArchiveIsRefilledFromARetiredRegionThatStillRuns`.
