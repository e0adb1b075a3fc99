# Each replacement restarted a silent voter's read-back

**Found by** an independent, model-run test of [the rule that releases a disk](release-without-read-back.md).

**Symptom.** A read-back of 50 s did not end in over 100 s while running voters were replaced.

**Cause.** A running voter is listed as retiring for a moment. The read-back had begun before that removal, so it was discarded.

**Fix.** A read-back continues while it serves any listed removal. It still counts only for those that precede its start.

**Second fix.** A joiner still started its own read-back, so a region that replaced its voters faster than one could read never finished. Progress is now kept per departure and across restarts, and a voter continues from the size that f + 1 others report for that departure. The request needs rules version 5. Voters also name the members that they still wait for, so a later removal delays no earlier release.

**Cost.** One small request to each voter per second, during a read-back.

**Test.** `ArchiveReleaseTest.replacementOfARunningVoterDoesNotRestartTheReadBack` and `silentVoterIsReleasedWhileEachVoterIsReplacedWithinOneReadBack`.
