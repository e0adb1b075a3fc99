# Two additions that are submitted in the other order leave both regions pending (open)

**Found by** a model-run review of the operator's tools, and reproduced on real processes with one region that had the next ID but one.

**Symptom.** `region add` waits with 0 of 4 replicas complete, and their logs give no reason. The network keeps working, and nothing is lost.

**Cause.** Execution assigns the next ID, while a replica gets its ID from `kestrel init`.

**Fix.** None. Refusing the command needs the expected ID in `member.toml` and in `add_region`, which are two new formats. The progress message and the guide now name the cause. Cancel the region, and create its replicas again.

**Test.** `RegionCommandsTest.refusesRegionWhoseReplicasHaveAnotherClusterId`, an expected failure.
