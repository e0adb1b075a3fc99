# A slow disk blocks the replica thread

**Found by** `capacity-local.toml` on one real disk: syncs took up to 950 ms, and the replica thread stalled for 930 ms.

**Cause.** Each store bounded its memory by making an append wait. At 300,000 transfers/s the 64 MiB of unwritten entries last 0.9 s. With five unwritten ID tables the replica thread sorted, wrote and synced a run itself.
A blocked replica relays no batch, and cannot hand over its leadership.

The staggered start of a run made the second case likelier. It compared the ledger's size *modulo* the range with its delay, every 200 ms, and a fast ledger passed the whole permitted part between two calls.

**Fix.** Each store reports a backlog below its limit. Execution then pauses between two cuts, while the replica keeps voting, and the unexecuted batches throttle its banks as any other ordering delay does.
The pause causes neither a complaint about the coordinator nor the installation of a snapshot. During a backlog of the log, the replica also drops agreement and exchange messages, and repairs the gap afterwards.

**What can still wait for the disk.** A replay and the installation of a snapshot; a single cut of over 130,000 entries; the buffered append of a configuration proof; and reading a payload from the log, once 48 MiB of batches are unexecuted.

**Tests.** `WriteBacklogTest`, `StoreBacklogTest` and `StaggeredStartTest.startsIfTheLedgerPassesItsShareBetweenTwoCalls`.

## Open

An independent, model-run test blocked only the leader's segment writes, at 6,000 transfers/s. About 25 s later, receipts stalled for 2.4 and 2.5 s in two runs. Before this change they stalled for 1.3 s, in one run.
The promise for a leader's hung disk is 380 ms. Probably the leader keeps its role while its execution is paused; that was not traced.
