# Telling a repeated payment from another one

This is the design of 0.2.0. The `bug-` entries on payment files, such as [this one](bugs/batch-reference-paid-twice.md), change parts of it.

Version 0.1.0 reported February's rent as settled if it had January's ID and amount, and paid both versions of an edited `--batch` row.
Its tests ran the same file twice, or changed the amount under an `id`. None ran two files that differ only in what stays off the ledger.
The IDs cannot change, or old files would be paid again, and a later run has only the ledger to go by.

| option | result |
| --- | --- |
| Details in the ID | A resaved name pays twice. |
| A local record of earlier runs | Missing on another machine. |
| Exit code 1 whenever old and new rows mix | Fails every resumed run, and passes the mixed file on its second run. |
| **A tag in the reference, with hashes of the details and of the file's IDs** | 30 bytes an entry. A wrong comparison gives a conflict, never a payment. |

A `ledger_reference` is the bank's value, so it gets no tag, and two such rows that differed only in a note counted as one payment. A claim for each row would
double the feed of the banks that reconcile by reference. One claim for the file binds its IDs to the details instead, and an entry after the claim counts as the file's.
That alone was wrong if a file with another set of IDs paid the same row after the claim: both files exited with 0. The entry is the same whichever file sent it,
so each such row now has its own claim after all, at the cost of a second entry and a second commit.
Where one side has no details, nothing can decide, and the exit code is 1.

The first normalization dropped all punctuation, accented Latin letters, combining marks and undecodable bytes, and sorted the values. So 1/11 equalled 11/1, Müller equalled
Möller, Thai January equalled March, all Windows-1251 words were equal, and debtor and creditor could be exchanged. Each gave `already_settled` with exit code 0.
Dates in details are not normalized: treating 1/2 and 2/1 alike would hide a month's difference.

## Batch names

A row's ID depends on its content, so no look-up finds the earlier version of an edited row. Giving one row an ID from the name alone would
have let version 0.1.0 pay that row again. The name is claimed by a separate transfer of amount 0 instead, which costs one commit per run.

Batches of 0.1.0 have no claim. Their entries are recognized in the feed, by deriving the ID from the name and the entry. A search of the last
100,000 positions paid an older batch again if every row was edited. No position bounds the search, since a bank may keep running 0.1.0 on an upgraded network.
So a new name reads the whole feed, unless the user passes `--skip-history`. With 326,000 entries, all of one bank, a search added 2.5 s in one run on a busy sandbox.

Rows with one content are numbered in the file's order. Accepting an entry if any row had its details gave an inserted row the result of the paid one below it.
Each row now takes the ID of the entry with its own details.

## Two spellings of one ID

A UUID without hyphens was a name, with another ID. Rejecting it would have led users to add the hyphens, and so to pay again.
Each spelling keeps its ID, and the other is looked up first, 1,024 IDs a call. The same covers a resend that adds a UETR.
That look-up missed a run in flight (3,000 of 3,000 rows were paid twice), and a resend that drops its UETR has nothing to look up.

| option | result |
| --- | --- |
| Pay under the `TxId`, or under one spelling | Changes documented IDs, so version 0.1.0 pays the file again. |
| Search the feed | Misses a run in flight, which is the case after an outage, and a resend with a new date. |
| **One form claims the other's ID first** | Exact. A second entry and a second commit for each such payment. |

The search remains for UETRs that 0.1.0 paid. Its entries do not hold the `TxId`, so a match of accounts, amount and `EndToEndId` stops the run.
It first skipped earlier dates, and IDs that are not version 4. But 0.1.0 accepted any UUID, so the hash of a `TxId` cannot be told from a UETR, and any ID now matches.
The search therefore reads the whole feed, and also stops a new payment that repeats the `EndToEndId`, accounts and amount of one of 0.1.0.

One case cannot be decided: `NOTPROVIDED`, a dropped UETR and a later date. Let 0.1.0 pay UETR U with `TxId` T1 in one history, and with T2 in another. The two ledgers are
identical. A later file with T2 alone is a new payment in the first and a resend in the second. It was first paid, so that recurring amounts would not be blocked. That paid the resend twice.
It is now a conflict of that row alone, whatever its date. A new UETR makes it a new payment, and only amounts that 0.1.0 paid are affected.

A payment of 0.1.0 can be in flight across the upgrade: the stop empties the pools, but keeps certified batches that await the global order. A current read need not include those, since they have no receipt.
A claim as a barrier would add an entry to the feed for each run. The run instead starts from n − f drained statements (`getDrainedLedgerHead`), which cover every certified batch and record nothing.
A 0.1.0 process that submits the other form *after* that is a valid transfer under a new ID, which no later client can prevent. The changelog therefore requires upgrading all machines that run a bank's files.

## Misread rows

The variants of the samples changed one thing each, and both samples end in a column that is not read. No test cut a file or moved its header.
The checks now ask whether the text has a second valid reading, such as the row with the amount joined to the next cell, and reject only then.
At first they expected each cell in its own column, so a stray quote before `Doe, J` still hid a payment.
