# A batch could be paid by version 0.1.0 and again in an edited form

**Closed in 0.4.0** by [payments with two keys](../bank-migration.md). The argument overlooked a new request format: the replicas refuse a migrated bank's old one. The rest describes 0.3.0.

Both cases were known from the design in [repeated-payments.md](../repeated-payments.md).

`--skip-history` hid a batch of 0.1.0 from the search. An entry's ID proves that it belongs to a name, so a user's statement adds nothing, and batches read the feed despite the option.
Cost: every new name reads the bank's feed. For pacs.008 the option stays, since it settles a case that the ledger cannot.

A 0.1.0 process can still pay an edited form after a later version has paid the file. It reads no claim, and its transfer has a new ID, exactly like a new payment of that bank.
No fix is possible. The request for Zoe's row, edited to 5.50, has the same bytes as that for a file under the same name with only a new row of 5.50 for Anna, which 0.1.0 promises to pay.
A later client cannot occupy that ID first, since each account and amount gives another. No later client takes part in that run, and a request names neither its version nor its batch, so a replica has nothing to refuse it by.

Test: `EditedFileTest.findsEditedBatchOfTheFirstReleaseDespiteSkipHistory`. `keepsTheFirstReleaseFromPayingAnEditedBatch` is expected to fail.
