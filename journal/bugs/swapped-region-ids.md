# Two additions that were submitted in the other order left both regions pending

**Found by** a model-run review of the operator's tools, and reproduced on real processes with one region that had the next ID but one.

**Symptom.** `region add` waited with 0 of 4 replicas complete, and their logs gave no reason. The network kept working, and nothing was lost.

**Cause.** Execution assigns the next ID, while a replica gets its ID from `kestrel init`.

**Fix.** A first voter's `member.toml` and the proposal carry the ID. `region add` and `proposal submit` refuse the command unless that is the next one, so it can be submitted again in its turn. An ID in `add_region` itself would have needed a new signed format.

**Second fix.** That check missed the SDK, and two concurrent proposals with the same ID. Under rules version 4, `add_region_with_id` signs the ID, and execution checks it.

**Third fix.** The member files of 0.2.0 name no ID, so `region add` now refuses them, and says which line to add. Signing the next ID for them was rejected: two concurrent proposals would both get it.

**Fourth fix.** An SDK program of an earlier release builds an `AddRegion` without an ID. No voter can check that, since the command does not carry it, and refusing it would break the program. Its replicas do follow the ledger, so they now log `cluster_id_mismatch` with both IDs. `region cancel` undoes the mistake.

**Cost.** Those two files have version 2, which 0.2.0 cannot read. All other member files and proposals keep version 1.

**Tests.** `WrongClusterIdTest`, `RegionTest.addsARegionOnlyUnderTheIdThatItNames`, `RegionCommandsTest.refusesRegionWhoseReplicasHaveAnotherClusterId`, `refusesRegionWhoseMemberFilesNameNoClusterId` and `additionIsSubmittedOnlyWhileItsClusterIdIsTheNext`.
