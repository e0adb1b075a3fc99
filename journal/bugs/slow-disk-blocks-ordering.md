# A slow disk blocks the replica thread

**Found by** `capacity-local.toml` on one real disk: syncs took up to 950 ms, and the replica thread stalled for 930 ms.

**Cause.** Each store bounded its memory by making an append wait. At 300,000 transfers/s the 64 MiB of unwritten entries last 0.9 s. With five unwritten ID tables the replica thread sorted, wrote and synced a run itself.
A blocked replica relays no batch, and cannot hand over its leadership.

The staggered start of a run made the second case likelier. It compared the ledger's size *modulo* the range with its delay, every 200 ms, and a fast ledger passed the whole permitted part between two calls.

**Fix.** Each store reports a backlog below its limit. Execution then pauses between two cuts, while the replica keeps voting, and the unexecuted batches throttle its banks as any other ordering delay does.
The pause causes neither a complaint about the coordinator nor the installation of a snapshot. During a backlog of the log, the replica also drops agreement and exchange messages, and repairs the gap afterwards.

**What can still wait for the disk.** A replay and the installation of a snapshot; a single cut of over 130,000 entries; the buffered append of a configuration proof; and reading a payload from the log, once 48 MiB of batches are unexecuted.

**Tests.** `WriteBacklogTest`, `StoreBacklogTest` and `StaggeredStartTest.startsIfTheLedgerPassesItsShareBetweenTwoCalls`.
`ConfigurationProofStoreTest.addsAProofWithoutUsingTheDiskOnTheCallingThread` is an expected failure for the proof's append. The other four waits have no test.

## A leader whose execution pauses alone

An independent, model-run test blocked only the leader's segment writes, at 6,000 transfers/s. About 25 s later, receipts stalled for 2.4 and 2.5 s in two runs. Before the pause existed they stalled for 1.3 s, in one run.

**Cause.** The health monitor watched only the log's syncs. The paused leader kept its role and its clients, and its unexecuted batches closed its back-pressure window.

**Fix.** A write of entries that lasts 2 s is a `slow_disk`, so the voter drains while its buffer still has room. Above about 130,000 transfers/s the buffer fills first, and the ID index has no such signal.
So a voter also drains once a backlog has blocked its execution for a whole tick. Its clients' open requests then wait for their resend, 750 ms. Neither rule moves a role if most voters share the symptom.

**Tests.** `WriteBacklogTest.leaderWhoseEntryWritesHangDrainsBeforeItsExecutionPauses` and `leaderWhoseExecutionPausesAloneDrains`.
