# `operator list` showed the operators of retired and cancelled regions

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** Keys without any authority were listed like current ones.

**Cause.** The membership keeps every region that was ever listed.

**Fix.** The list has only active and pending regions.

**Test.** `RegionCommandsTest.commandsOnARegionThatHasNeverBeenActiveDoNotTimeOut`.
