# A resend that added a UETR paid a rejected transaction

An independent, model-run test of the bank's commands found it: a transaction failed with `AM04`, was replaced under a new `TxId`, and was then paid by its own resend.

Only a settled entry under a row's other ID counted as its payment. Any entry but a claim counts, in CSV too. The search for UETRs of 0.1.0 includes failed ones of version 4;
all failed entries would have blocked the advised replacement under a new `TxId`.

Cost: a replacement needs a new `TxId` as well as a new UETR. One in 64 IDs from a `TxId` looks like a UETR, so the replacement of such a failure of 0.1.0 needs a UETR.

Test: the three `EditedFileTest.keepsFailure…` tests.
