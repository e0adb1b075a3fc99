# A row added to a batch paid another invoice twice

An independent, model-run test of the bank's commands found it: INV-1003 was inserted above two paid rows of the same amount, and the ledger then had INV-1002 twice.

Rows with equal accounts and amounts share a sequence of IDs. A row got its recorded ID back only through the tag, which a row with a `ledger_reference` lacks.
`ContentGroup` matches rows with entries by reference and details, and reads the latter from the row's claim. It also looks beyond the file's own IDs,
since a removed row made a paid one a conflict.

Matching sees only what is recorded. Two concurrent runs of differently sorted files could still record one row under two IDs.

| option | result |
| --- | --- |
| Number the rows in a canonical order | Changes documented IDs, and pays twice beside a run of an older version. |
| Send a group's rows one at a time | A commit for each row: by calculation an hour for 10,000 equal pensions. |
| Claim a hash of the order | A file that is sorted after a crash could never finish. |
| **Record the order, then claim its hash** | Any later run can use it (`OrderClaim`). |

Cost: a batch with references or details has one more claim, and one for every 22 rows that share accounts and amounts, in two more commits.
Those rows stay in memory.

Test: `EditedFileTest.paysOnlyTheInsertedRowOfBatchWithReferences`, `paysConcurrentSortOrdersOfBatchOnce` and `resumesSortedBatchWithTheIdsOfTheKilledRun`.
`PaymentFileModelTest` fails on the logic of 0.2.0 at seed 0, for each kind of file.
