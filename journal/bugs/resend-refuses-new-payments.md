# A healthy region refused new payments among old retries

**Found by** an independent, model-run test of the fixes, on real processes. No release had it.

**Symptom.** A restarted program resent 40,000 payments whose IDs were in a certified run, with a new one after each 100. About 300 of the 400 new ones were refused as `EXPIRED`, with no fault.

**Cause.** The [limit on old IDs](repeated-ids-replace-leader.md) delayed a bank by 1 ms for each, also while every voter had the runs on its disk.

**Fix.** The delay applies only while the quorum needs a voter that has asked for attestations in the last 2 s, which it does when it waits for a remote block. The limit on one batch always applies, so the first such batch meets its timeout.

**Cost.** Such refusals remain while the quorum needs that voter. A liar can cause them while another voter of four is down.

**Test.** `ReadBudgetTest.newPaymentsAmongOldRetriesDoNotWaitWhileEveryVoterHasTheRuns`. Its sibling `…WhileTheQuorumNeedsRemoteRuns` is the expected failure for the cost.
