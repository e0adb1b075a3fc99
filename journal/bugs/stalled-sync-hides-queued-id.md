# During a slow sync, one gateway refused an ID that another then paid

**Found by** an independent, model-run test of the clients on real processes.

**Symptom.** Two gateways shared a state file whose sync stalled for 3 s. One had queued a transfer, the other refused its repeat, and the money then moved.

**Cause.** The first gateway's records waited in memory for the running sync. A refusal that saw no record wrote none, and a sender checked only submissions with a recorded wait.

**Fix.** Every refusal writes its ID with the next sequence number. A submission notes the highest number [when it begins](inbox-submission-paid-after-refusal.md), and is not sent if its ID has a higher one after the sync.
While the highest number is unchanged, that needs no look-up per ID. A timestamp would need no read at all, but would make safety depend on the clock.
A further independent test broke the first version: the number included the process's own unsynced refusals, which another process cannot exceed. It is read from the files alone.

That left a process whose own write failed: it still refused a new ID, as 0.2.0 promised, while another's write stalled and then succeeded. Such a refusal now needs a proof that no other connection can send.
Each process with a bank locks a byte of the empty file `.sent.lock`, which takes no write, and a submission that began without that lock is never sent.
Unknown after every failed write would have been simpler, but a lone process on a full disk would have lost its refusals for no gain.

**Cost.** With a state file, each refusal takes 16 to 48 bytes and waits for a shared sync, and each request needs two look-ups. If that write fails while another connection has a bank open, the outcome is unknown.

**Tests.** `OpenSubmissionTest.doesNotSendAnIdThatAnotherProcessRefusedDuringASlowSync` and `SentIdsTest.aLaterRefusalExceedsTheSequenceOfAProcessWithUnsyncedRefusals`.
For a failed write, `OpenSubmissionTest.doesNotPayAnIdThatAnotherProcessRefusedWhileItsWriteFailed` and the two tests after it, and `SentIdsTest.detectsTheSenderLockOfAnotherProcessUntilItIsKilled`.
