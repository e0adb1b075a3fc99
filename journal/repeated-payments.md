# Telling a repeated payment from another one

Version 0.1.0 reported February's rent as settled if it had January's ID and amount, and paid both versions of an edited `--batch` row.
Its tests ran the same file twice, or changed the amount under an `id`. None ran two files that differ only in what stays off the ledger.
The IDs cannot change, or old files would be paid again, and a later run has only the ledger to go by.

| option | result |
| --- | --- |
| Details in the ID | A resaved name pays twice. |
| A local record of earlier runs | Missing on another machine. |
| Exit code 1 whenever old and new rows mix | Fails every resumed run, and passes the mixed file on its second run. |
| **A tag in the reference, with hashes of the details and of the file's IDs** | 30 bytes an entry. A wrong comparison gives a conflict, never a payment. |

A `ledger_reference` is the bank's value, so it gets no tag, and two such rows that differ only in a note still count as one payment.
Dates in details are not normalized: treating 1/2 and 2/1 alike would hide a month's difference.

## Batch names

A row's ID depends on its content, so no look-up finds the earlier version of an edited row. Giving one row an ID from the name alone would
have let version 0.1.0 pay that row again. The name is claimed by a separate transfer of amount 0 instead, which costs one commit per run.

Batches of 0.1.0 have no claim. Their entries are recognized in the feed, by deriving the ID from the name and the entry. The whole feed is read
only if some rows are recorded and others are not. Doing that for every new name would cost the bank's whole history each time, so there the search
covers the last 100,000 positions. An older batch of 0.1.0 in which every row was edited is not found.

## Two spellings of one ID

A UUID without hyphens was a name, with another ID. Rejecting it would have led users to add the hyphens, and so to pay again.
Each spelling keeps its ID, and the other is looked up first, 1,024 IDs a call. The same covers a resend that adds a UETR.
Two runs with different spellings that are in flight together can still both pay.

## Misread rows

The variants of the samples changed one thing each, and both samples end in a column that is not read. No test cut a file or moved its header.
The checks now ask whether the text has a second valid reading, such as the row with the amount joined to the next cell, and reject only then.
