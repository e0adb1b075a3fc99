# The durability checker forgot a batch's synced copy

**Found by** seed 27033 of the campaign on commit `641dc2ea`.

**Symptom.** Just after all voters of a returning region had jumped to a snapshot, an entry was "durable only in" two of five regions.

**Cause.** Before a replica prunes its log, it appends the batches of a stalled chain again. `DurableState` kept only the newest address of each batch, so it took the batch for
unsynced until the copy was synced too. A trace showed that three more voters had the synced original. `ReplicaLog.prune` deletes that only after the copy's sync.

**Fix.** The checker keeps every address that has not been pruned. The seed then passed on that commit.

**Tests.** `CampaignTest.unsyncedCopyOfASyncedBatchIsNotTakenForALoss`. `DurableStateTest` needs no particular seed, and also shows that pruning the original before the copy's sync is still reported.
