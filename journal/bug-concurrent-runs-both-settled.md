# Two concurrent runs both reported a row as settled

An independent, model-run test of the clients found it: two runs of 50,000 rows reported 100,000 as settled. Each row was paid once.

The runs send identical transfers, and get identical receipts.

| option | result |
| --- | --- |
| A nonce in the tag | Version 0.2.0 would report every such row as another file's. A row with a `ledger_reference` has no tag. |
| A claim for each run | Picks one run, but not the one whose transfer was recorded, and adds a failed transfer to every plain file. |
| **A lock beside the state file, and one for each user in the temporary directory** | The later run waits, and reports `already_settled`. |

The first two were not built. The wait ends at `--timeout`, so that a paused run blocks nobody. The bug stays open for runs that overlap after that, or share neither a state file nor a user and a machine.
Only the recorded bytes could tell those apart, and 0.2.0 compares all of them: it would advise new IDs for the rows of every file with a nonce.
A request's first entry has its signature, which often shows whose request was recorded. That was not built, and is not exact: two runs with one key that choose the same millisecond of expiry sign the same bytes.
Each then receives what it would receive alone, where it must report `settled`. So no fix is possible unless every run, also of a plain file, records a claim of its own.

Test: `RepeatedFileTest.reportsEachRowAsSettledByOneOfTwoConcurrentRuns` and `waitsForRunWithAnotherStateFile`. `EditedFileTest.reportsRowAsSettledOnOnlyOneMachine` is expected to fail.
