# A batch could be paid by version 0.1.0 and again in an edited form

Both cases were known from the design in [repeated-payments.md](repeated-payments.md).

`--skip-history` hid a batch of 0.1.0 from the search. An entry's ID proves that it belongs to a name, so a user's statement adds nothing, and batches ignore the option.
Cost: every new name reads the bank's feed. For pacs.008 the option stays, since it settles a case that the ledger cannot.

A 0.1.0 process can still pay an edited form after a later version has paid the file. It reads no claim, and its transfer has a new ID, exactly like a new payment of that bank.
Only refusing all clients of 0.1.0 would prevent it. This case stays open.

Test: `EditedFileTest.findsEditedBatchOfTheFirstReleaseDespiteSkipHistory`. `keepsTheFirstReleaseFromPayingAnEditedBatch` is expected to fail.
