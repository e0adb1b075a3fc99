# Reads that are current

## Problem

One voter chose the size of a read. A correct voter that was cut off from its peers gave a balance of 0 ten minutes after a credit. With one liar beside it, a saved
ID was certified absent. The state file also lacked the size of receipts and feed pages, so a restart could read behind them.

The tests missed both because every checked read came from the connection that had seen the receipts, and no checked client restarted. The campaign now has a restarting second
client in each region, and the workload runner a probe.

## Options

| option | result |
| --- | --- |
| The (f + 1)-th highest size in the pushed states | Up to 2.5 s old, so it misses recent receipts. |
| The sizes of n − f voters | Wrong. A receipt needs f + 1 signatures, so one correct voter may be alone in having executed it. `CurrentReadTest` catches this as a mutation. |
| Receipts with n − f signatures | Would make that right, but every transfer would wait for more voters, and the receipt format would change. Not built. |
| Wait for a batch that is proposed after the read | Also covers other regions' receipts, but every read takes a commit, and in an idle network waits for heartbeats of 500 ms. Not built. |
| n − f voters first execute what they hold or have voted to commit | Right, and immediate in an idle cluster. Under load it takes up to a transfer's latency. |
| The sizes of all n voters | Right, and one local round trip, but it fails with one voter down. |

Until 0.4.0 we used the last, and fell back to the one before. Waiting reads share a round, and rounds are n ms apart, so a connection verifies at most 1,000 such signatures a second.
With 13 scripted voters, 20,000 reads in one second cause fewer than 100 calls at a voter (`FreshnessTest`).

On real processes (3 regions of 4 on four shared, saturated cores; 200 transfers and 100 reads a second; one run), Singapore's median read took 14 ms with all voters and 209 ms with one down.
None was stale. So one silent voter makes reads slower. That is the price of leaving receipts as they are.

## Reads without a clock

The rules above let a retired region confirm reads. A lease of 3 s fixed that, then failed [on frozen machines](bugs/frozen-region-confirms-reads.md), and failed again with the client's clock added.
A region that is cut off cannot tell from its own state whether it was retired. So any rule without a clock needs a message from a majority of regions that was sent after the read began.

| option | result |
| --- | --- |
| Ask a quorum in each of a majority of regions for their newest accepted cut | One round trip, but every home voter must verify it, and it needs its own routes, budgets and retries. Not built. |
| Execute an own batch that the voter had not locked at the call, at the next heartbeat | No new message, but up to 1.5 s in an idle network (calculated). |
| **The same, and the voter asks its leader for that batch** | As long as a transfer. Under load it adds no batch. |

An empty batch that a read awaits has a flag, so that the other regions order it at once. The flag affects only timing.

*Argument.* Let H be the highest own batch that was certified when the read began. A quorum had locked H, and one correct voter of it is among the n − f signers. Its lock is durable, so it signs only after
executing a batch above H. The cut that covers that batch did not exist when the read began, so it descends from every cut that had committed. The last cut of a retired cluster covers at most H.
Three mutations (no lock, no new batch, no wait) each fail a test.

*Cost.* In the simulator, with 3 regions of 4, a read took under 20 ms and now takes 180 ms in the coordinating region and 220 to 280 ms in another, both idle and at 1,000 transfers a second (20 reads each, in steps of 20 ms).

*Gain.* A current read includes the receipts of every region. The lease, the `monotonic` path with its restart rule, and a moved bank's wait of 3.3 s are deleted.

## What was not obvious

- Execution does not wait for the disk, so a restarted voter can be behind a checkpoint that it signed. It is not `monotonic` until it has caught up.
- Asking for a checkpoint at a size that a voter only claimed would let a liar occupy the session's read slots for 2 s each. The claimant must prove its size instead.
- An unsigned answer over TLS would be cheaper, but identity keys are not erased, so removed voters could confirm an old ledger.
- A region that is cut off confirms its own receipts correctly while it misses all credits. Its answers are labelled stale from the voters' states.
- The end of a feed was one replica's claim even in a current ledger. It now takes f + 1.
- A wrong guess: we took the look-up of the locked batch to be free. It read and hashed the batch on each call, which took half of the replica thread under many reads.

## The state file

We first added the size as a field of a version 3. Release 0.1.0 then rejected a file that it shared with a newer process, and advised deleting it. The file's one tree head is now that of the
largest answer, so the format is unchanged. The first read after a restart is proved against that head, which may be a receipt's, instead of against the last read's.

An outcome and a feed page now wait for a save, which they share. A save takes 1.0 ms at the median and 2.6 ms at p99 on ext4 on a virtual disk, and only clients with a state file pay it.

A save that failed after a receipt at first only logged a warning, so a restart during an outage could read behind that receipt.

| option | result |
| --- | --- |
| Fail stale reads if IDs were sent after the last save | Such a log also follows a crash with requests in flight, or belongs to a running process. Both are usual in an outage, and neither returned a receipt. |
| Always report unknown | Right, but withholds receipts because of one damaged or locked file. |
| **Append the size to the log of sent IDs, and report unknown only if that fails too** | Exact. Only stale reads consult the log, so a start costs no more. |
