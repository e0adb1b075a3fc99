# Checks of 0.6.0: threads, readiness and the upgrade

An independent, model-run test tried to make the replicas of `714d1083` lose confirmed data, answer wrongly or crash. It had four busy cores, so it says nothing about latency.
Its replicas were set to three stage threads.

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
| That network with an archive in a directory, and a voter's disk emptied during a payment file | Clients of 0.5.0 read and resent archived payments, and none was paid twice. |
| On `43c3cb67`, which has the fix: all four disks emptied in turn while the archive's volume was absent, each once all were ready | The peers' margin stayed at 0 during each restart. The resend of an archived payment was unknown until the volume returned, and then had its first position. The audit of 2,270,052 entries passed. |
| `recover prepare` from a backup and an equally old disk | It stopped for an absent archive, and for an empty mount point with another location as `--lost-archive`. It stopped for an archive with later entries, also if that one was named as lost. |
| The outside checker of clients' records, with 12 replicas and a snapshot every 3 s: seed 60611, and on `43c3cb67` a plan with four liars, two empty disks, two region outages and seven bank moves | Both passed. They noted 10 and 14 missed deadlines on saturated cores. One return was unknown after 30 s although its home had a quorum; that was not traced. |
| `kestrel bench` on four voters with reservations, groups, returns, feeds, an empty disk, a replacement and a kill of all | No wrong answer. **The first run stalled for 12.8 s,** which violates P6, with 0.16 cores per replica. With the four cores to itself, it passed with a longest stall of 7.3 s. |
| 16 reproducers of earlier bugs of the replicas, on two cores | All passed. |

The logs of the sandbox, the benchmarks and the outside checker had no `replica_failed`, error or stack trace.

Not tried on real processes: the dashboard and the alerts, an old disk's readiness, regions of more than four voters, an archive in a bucket or with several regions, the upgrade of several regions, and an SDK program of 0.5.0. No recovery went beyond `prepare`.
