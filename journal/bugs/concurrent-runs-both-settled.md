# Two concurrent runs both reported a row as settled

**Fixed for ISO 20022, and open for CSV.** A transaction's file hash has the run's number in 12 bits, so its receipt shows which run recorded it, also after an outage. Two runs share a number once in 4,096 pairs.
A CSV row's file hash has no free bit: release 0.4.0 compares both halves, and would report every file of this release as paid by another file. The claims of 0.3.0 doubled the entries, and failed in outages. Each row is paid once, at one position.
Tests: `EditedFileTest.reportsRowAsSettledOnceWhicheverCallAnotherRunPrecedes`, `reportsRowAsSettledOnOnlyOneMachineDespiteOutage` and `PaymentFileModelTest`; `reportsRowAsSettledOnOnlyOneMachine` is expected to fail. The rest describes 0.3.0.

An independent, model-run test of the clients found it: two runs of 50,000 rows reported 100,000 as settled. Each row was paid once.

The runs send identical transfers, and get identical receipts.

| option | result |
| --- | --- |
| A nonce in the tag | Not built. Version 0.2.0 would report every such row as another file's. A row with a `ledger_reference` has no tag. |
| The request's signature | Not built. Two runs with one key that choose the same millisecond of expiry sign the same bytes. |
| A claim for each run, which owns all later payments | Not built. If the later run is cancelled, no run reports the rows that the earlier one pays. |
| **A lock beside the state file, and one for each user in the temporary directory** | The later run waits up to `--timeout`, and reports `already_settled`. It does not cover other machines. |
| **A claim for the first run, one for all others, and then one for each payment** | Without a shared lock, two runs of 50,000 rows reported 32,662 and 17,338 as settled. |

`RunClaims` implements the last. A run wins `run/NONCE`, or records `rerun`, before it sends a row. A payment before `rerun` is the first run's. For a later one, each run that has its receipt submits `result/NONCE`, and a loser reports `already_settled`.
The first build also recorded a claim for a file whose rows were all recorded, and failed `RepeatedFileTest.neverPaysFilesOfTheSecondReleaseAgain`. Such a run now records none.

**Cost.** Each new file has one more failed transfer and waits for it, and takes one look-up for each page of results. A resumed or overlapping run records a claim for each payment, and waits for those of each page.
In single runs on 3 cores with 4 replicas, 50,000 rows took 8.3 s, and 15.6 s with an overlap. Commit `9893386f`, which also lacks the adaptive window, took 5.2 s and 8.4 s.
The look-up limits a file to 1,024 rows per round trip to the home region. At 300 ms, an independent test measured 30 and 39 s for 30,000 rows, against 10 s with 0.2.0 and 8 s with that commit.

**Undone for CSV.** Besides that slowdown, the extra entry moved the positions of a plain file's rows, which failed an external script. Each row is paid once either way.
A pacs.008 message keeps the claims, since they also [prevent a second payment](second-release-runs-after-upgrade.md).

**What remains.** Both runs may report a CSV row. They report a transaction twice if one is of an earlier version, or cannot read or record its claims after the row's receipt. That run has received what it would receive alone.
The only other answer is `pending`, which would withhold the receipts of paid rows from every run that an outage interrupts.
The reporting run has sent the row, but the recorded request may be the other's. If it is killed before it writes its result, no run reports the row as `settled`, as after any kill.

**Tests.** `RepeatedFileTest.reportsEachRowAsSettledByOneOfTwoConcurrentRuns` and `waitsForRunWithAnotherStateFile`; `PaymentFileModelTest`; in `EditedFileTest`, `reportsRowAsSettledOnceWhicheverCallAnotherRunPrecedes` and the four after it.
`reportsRowAsSettledOnOnlyOneMachine` and `reportsRowAsSettledOnOnlyOneMachineDespiteOutage` are expected to fail.
