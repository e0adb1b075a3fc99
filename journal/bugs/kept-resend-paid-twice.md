# A resend whose receipt was "kept" was paid twice

**Found by** an independent, model-run test of backup and recovery.

**Symptom.** A resend added a UETR to a payment with only a `TxId`. A recovery kept the payment and voided the entry of the UETR. `recover adopt` printed "Kept", and a retry by the UETR alone paid again.

**Cause.** A resend's receipt holds only the first entry, and its position alone decided.

**Fix.** An exported receipt now has a checkpoint that covers the resend's own entry. If that is beyond the kept prefix, `adopt` prints `Repeat`, and `ReceiptFile.needsResubmission` is true. Reading the checkpoint alone failed: a replica proves the first entry before the resend executes.
The manual has banks repeat such resends with all their IDs first.

**Second fix.** The new network cannot know a void ID, but the client that added it can. In Java and TypeScript, it now logs each added ID beside its state file before it reports the resend's outcome.
If a recovery has kept the payment, the client records the link again before it submits or cancels that ID. The log also says whether the ID was a UETR, since a `TxId` that is sent as one would exclude the true UETR.

The first version sent the payment's first ID in place of the transfer's alternate ID, even if the payment was void. An independent, model-run test of that fix showed that the replaced key stayed unrecorded, and paid again. The caller's transfer is now never changed.

A second hold in the ledger, which each bank ends by itself, was considered. The bank would have to repeat its resends during that hold, and only the duplicate check of a batch tells a resend from a new payment.

**What remains.** A client without that file knows nothing of the ID: another machine, a custom store, or 0.4.0 as the resender. The bank must then repeat the resend first, as the manual says. A receipt that 0.4.0 exported can still be reported as kept.

**Cost.** One shared sync for a resend that adds an ID, and one read for its export. A receipt that was exported late is also reported, and its repetition is harmless.

**Test.** `RecoveredBankTest.doesNotReportAResendWhoseAddedIdIsVoidAsKept`, `retryByAVoidAddedIdAlonePaysNothing` and `retryByAVoidAddedNameRecordsBothItsKeys`, and `payment-identity.test.ts`. `retryByAVoidAddedIdFromAnotherMachinePaysNothing` is an expected failure for what remains.
