# Each replacement restarted a silent voter's read-back

**Found by** an independent, model-run test of [the rule that releases a disk](release-without-read-back.md).

**Symptom.** A read-back of 50 s did not end in over 100 s while running voters were replaced.

**Cause.** A running voter is listed as retiring for a moment. The read-back had begun before that removal, so it was discarded.

**Fix.** A read-back continues while it serves any listed removal. It still counts only for those that precede its start.

**What remains.** A joiner starts its own read-back. A region that replaces all but f of its voters within one read-back must pause its rotation for the release.

**Cost.** None.

**Test.** `ArchiveReleaseTest.replacementOfARunningVoterDoesNotRestartTheReadBack`.
