# Incremental backups and audits

**Problem.** Each backup and audit began at position 0: 13 s and 83 s at 20 million entries, and by calculation 20 minutes and 2.3 hours after a year.

## Backups

| option | verdict |
| --- | --- |
| A chain of deltas | Restore, audit, export and recovery would all need a second reader. |
| A new directory of hard links | It needs one file system that has them, and 30,000 links per year of history on each day. |
| **Extend the directory in place** | It stays a data directory. |

Segments are hashed and compressed in parallel, into temporary files. They get their names only once their roots give the new snapshot's root, and the old root is a prefix.
A marker file tells readers to ignore what an interrupted run left above the old snapshot. `--incremental` is explicit, since scripts may rely on the refusal of a used directory.

`backup create` has no credentials, so it cannot ask for a certified checkpoint. Each replica requests one after each snapshot instead, and stores it with a consistency proof. The simulator's replicas do not.

## Audits

Three checks look back at old entries.

| check | what the state directory keeps |
| --- | --- |
| A new key is not recorded yet, and a duplicate's key is. | The ID runs, which the audit builds anyway. Keeping the hash partitions instead would reread 28 bytes per old key on each day. |
| A return matches its original and the previous return. | 8 bytes per position. A return's own slot was unused, and now has the digest of its total. |
| An old checkpoint is a prefix. | Each segment's root. The audit rereads only that checkpoint's segment. |

The entries after the last run are read again, not stored. That also shows that the source continues the audited ledger.

## Measurements

[The manual](../docs/backups.md#speed) has the result of one run of 38 days, at commit `542a3c7a`. Its CPU time follows the number of ID runs, not the ledger's size:
30 to 36 s on days 2 to 9, up to 47 s just before the first final merge, 59 s on the day of that merge, and 24 s two days later. So two single days can differ by a factor of 2.5.
Elapsed times of the early days are not comparable, since other work took most of the cores. At three transfers per signature, signatures would dominate and hide the differences.
A live audit with a state directory was not run, and neither was a backup with many epochs.

## What went wrong

- A duplicate of an old key was a false finding: only new keys were looked up in the runs. The first test that compared an incremental report with a full one found it.
- **A snapshot is not the whole state of a replay.** A replay can stop between a command and the change of regions that it causes, which then was a false finding. A restored ledger also checks
  the last decisions of rules version 1 less strictly, so a resumed audit could have passed what a full one fails. We found both by reading the ledger's fields. The ledger's tests now resume a replay after each of their last 32 entries, which fails for the first without the fix.
