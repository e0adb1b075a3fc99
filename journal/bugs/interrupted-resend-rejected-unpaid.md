# After a crash, a resend without UETRs rejected unpaid transactions

An independent, model-run test of the bank's commands found it: over 15,000 of 20,000 transactions were duplicates of payments that did not exist.

A claim and its payment are two commits, and the claim alone gave a conflict. It gives `pending`, with the UETR to resend, and so do the claims of referenced rows and of unfinished batches.
Paying under the claimed UETR was rejected: several UETRs may share a `TxId`, so the resend may be that of another, paid one.

Cost: the interrupted form of the file must run again. Telling an unfinished batch from an edited one reads the bank's feed.

Test: `EditedFileTest.reportsClaimWithoutPaymentAsPending` and `leavesExtendedBatchPendingUntilTheKilledFileIsFinished`.
