# An unreadable archived object counted as intact

**Found by** an independent, model-run test of the archive.

**Symptom.** One sector of an object failed with `EIO`. Every voter's scrub met it and reported nothing, so a retirement released the last good copy.

**Cause.** Each I/O error and unexpected S3 status meant that the store was down, which is no damage. The monitor probes only `owner`.

**Fix.** An object that fails three times, while `owner` is readable after each attempt, is damaged. The scrub, the pruner and the signers of a repair share that check. Any failed read makes its range a suspect, and one damaged range is verified again every 10 s.

**Cost.** A store that fails for one object only briefly can get a second copy of that range.

**Test.** `ArchiveReleaseTest.unreadableObjectIsReportedAndRepaired`. The `archive` campaign draws unreadable objects.
