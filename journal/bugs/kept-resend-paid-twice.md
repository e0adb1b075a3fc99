# A resend whose receipt was "kept" was paid twice

**Found by** an independent, model-run test of backup and recovery.

**Symptom.** A resend added a UETR to a payment with only a `TxId`. A recovery kept the payment and voided the entry of the UETR. `recover adopt` printed "Kept", and a retry by the UETR alone paid again.

**Cause.** A resend's receipt holds only the first entry, and its position alone decided.

**Fix.** An exported receipt now has a checkpoint that covers the resend's own entry. If that is beyond the kept prefix, `adopt` prints `Repeat`, and `ReceiptFile.needsResubmission` is true. Reading the checkpoint alone failed: a replica proves the first entry before the resend executes.
The manual has banks repeat such resends with all their IDs first.

**What remains.** The new network cannot know a void ID. A bank that retries by that ID alone before it repeats the resend still pays again. A receipt that 0.4.0 exported can still be reported as kept.

**Cost.** One read for the export of a resend that adds an ID. A receipt that was exported late is also reported, and its repetition is harmless.

**Test.** `RecoveredBankTest.doesNotReportAResendWhoseAddedIdIsVoidAsKept`. `RecoveredBankTest.retryByAVoidAddedIdAlonePaysNothing` is an expected failure for what remains; no fix of it was tried.
