# A paid ID was refused after its record was lost

**Found by** an independent, model-run test of the SDK.

**Symptom.** A retry of a saved ID was refused after the `.sent` file was removed or had lost its end. A client with a custom store was refused by a moved bank's former home after a restart.

**Cause.** Nothing outside the log said how long it had been, so any prefix counted as complete. A custom store kept the sent keys, but not the homes that had got them.

**Fix.** After each sync, both clients note the log's identity and length in an `.extent` file. A missing or shorter log is damage, also after further appends. A custom store's filter now holds each home too; the network epoch and the retirements were in its state already.

**Rejected.** The length in the state file: programs of earlier releases that share the file could not read it.

**A failed sync.** Neither client counts a key as durable because it has read it: each request appends and syncs its own records. A hole of zeros is damage, and the records after it are still read.

**What remains.** A directory that is restored or removed as a whole looks complete. The extent is not synced, so after a power loss it may miss the last appends. A filter that release 0.4.0 saved lacks the homes before the upgrade.

**Cost.** Two small reads and one unsynced write per sync. To start anew after damage, `.extent` must be removed too.

**Test.** `DamagedSentIdsTest`, `SuccessorRefusalTest.customStoreRemembersTheHomesAcrossARestart` and "refuses nothing after the file alone was deleted" in `sent-ids.test.ts`. "ignores the index of a deleted file" now removes the extent as well.
