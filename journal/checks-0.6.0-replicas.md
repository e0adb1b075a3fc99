# Checks of 0.6.0: threads, readiness and the upgrade

An independent, model-run test tried to make the replicas of `714d1083` lose confirmed data, answer wrongly or crash. It had four busy cores, so it says nothing about latency.
Its replicas had three stage threads.

## The find

A voter restarted within 5 s, without some or all of its entries. Its peers' `kestrel_quorum_margin` went from 0 to 1 for half a second, and back to 0.
The new process's first message made it responsive, and its predecessor's health report was still recent. That showed in two of six restarts, and the voter's own `/readyz` was right in all.
A disconnection now [voids the report](bugs/readiness-ignores-history.md). The test is `ReadinessTest.reportOfTheEndedProcessDoesNotCountForAnEmptyDisk`.

After a power loss, no peer sees a disconnection. The margin then counts the voter until its silence has lasted 2 s, or its next process reports.

## Data races

The simulator runs the stages on one thread, but knows which of them runs. A temporary Java agent recorded, for each mutable field, collection and `int` or `long` array of the replica's modules, which stage or whose worker had last read and written it, and whether under a monitor.
It reported each write after another stage's access, and each read of another stage's write, unless both held a monitor. It ran seed 9001 of the 11 scenarios other than `mixed`.

| report | verdict |
| --- | --- |
| An `EntryTask`, and the positions of an ID look-up, are written after they have crossed a port. | Their ownership passes with the message. |
| `Ledger` and `BankTable` are read on ordering. | By the scenarios' own code. |
| A new `IdTable` takes the arrays of another without a lock. | It takes those of a table that is out of use. |
| Views, headers, requests and payloads are read by another stage. | None was written afterwards. |

It does not see byte arrays, arrays of objects, the `server` module, or two different locks around one object.
Reading `StagePort`, the stages' composition, `StageThreads`, `StageWorkers`, `SegmentStore`, `EntryHasher`, `FileIdStore` and the cached signers found no race either.

## What held

| test | result |
| --- | --- |
| Four replicas of 0.5.0 with 1.1 million entries were killed during a payment file, and started with this release. | The file's run of 0.5.0 completed, and its repetition paid nothing. That command line then committed an earlier reservation, verified an earlier receipt, and read payments, statements, the status and the members. |
| Six restarts of that network's voters: an empty disk; deleted, truncated or emptied segments; no `entries/`; no log and snapshots | No voter was ready before it had its segments again. `kestrel status` exited with 0 until the new process had connected, as [documented](../docs/monitoring.md#rollouts). |
