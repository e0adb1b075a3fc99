# `member history` printed a stale answer as if it were current

**Found by** an independent, model-run test of the verifiers.

**Symptom.** Through a region that had missed a change, it said that the region had its first voters, and exited with 0.

**Cause.** The command dropped the answer's freshness. Reading the code also showed that one voter could shorten the list.

**Fix.** A stale history fails, and the client follows the entries' links until it has the requested count. `member list`, `region list` and `operator list` are needed during outages, so they warn instead.

**Cost.** The history and its pin need a quorum.

**Test.** `RegionCommandsTest.staleMemberHistoryFails`, and `LyingVoterOperatorTest.shortPageDoesNotTruncateTheHistory`.
