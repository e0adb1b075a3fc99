# During a slow sync, one gateway refused an ID that another then paid

**Found by** an independent, model-run test of the clients on real processes.

**Symptom.** Two gateways shared a state file whose sync stalled for 3 s. One had queued a transfer, the other refused its repeat, and the money then moved.

**Cause.** The first gateway's records waited in memory for the running sync. A refusal that saw no record wrote none, and a sender checked only submissions with a recorded wait.

**Fix.** Every refusal writes its ID with the next sequence number. A submission notes the highest number when it leaves the inbox, and is not sent if its ID has a higher one after the sync.
While the highest number is unchanged, that needs no look-up per ID. A timestamp would need no read at all, but would make safety depend on the clock.
A further independent test broke the first version: the number included the process's own unsynced refusals, which another process cannot exceed. It is read from the files alone.

**Cost.** With a state file, each refusal takes 16 to 48 bytes and waits for a shared sync, and each request needs two look-ups. A new ID is still refused if that write fails, so the gap remains if one process's write fails while another's stalls and then succeeds.

**Tests.** `OpenSubmissionTest.doesNotSendAnIdThatAnotherProcessRefusedDuringASlowSync` and `SentIdsTest.aLaterRefusalExceedsTheSequenceOfAProcessWithUnsyncedRefusals`.
