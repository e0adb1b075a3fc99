# An empty voter of a recovered network kept its thread busy

**Found by** the campaign `combined`, whose virtual time stood still.

**Symptom.** From its first batch until it had a snapshot, the replica scheduled a step of execution with no delay, again and again.

**Cause.** The [fix for the recovered prefix](recovered-prefix-paid-twice.md) left the loop of execution as if its budget were used up, which schedules the next step.

**Fix.** Execution returns without a further step. The restore of a snapshot schedules one.

**Cost.** None.

**Test.** Every third seed of `combined`. Without the fix, `CampaignTest.regionsThatReturnBySnapshotsRecordEachKeyOnce` does not end.
