# `operator rotate --of-region` and `status --region` timed out for a pending region

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** Both waited for the whole timeout, and named no cause.

**Cause.** They waited for the region's topology entry, which exists only once it is active.

**Fix.** A scope takes the cluster ID on which f + 1 voters agree, so the rotation works. Commands that need the region's voters say that it is pending or cancelled. `status --wait` waits for the activation.

**Cost.** None.

**Test.** `RegionCommandsTest.commandsOnARegionThatHasNeverBeenActiveDoNotTimeOut`.
