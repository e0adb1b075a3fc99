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

**Third fix.** The log protected only its own machine, and look-ups ignored it. `kestrel bank migrate`, which each profile runs after a recovery anyway, now records every missing link of the log in the ledger, as does `restoreAddedIds` in Java and TypeScript.
A link is a cancellation whose alternate ID is the kept payment's, so it becomes a duplicate entry, moves no money, and can be repeated after any interruption. From then on the ledger protects every client, also one of 0.4.0. Before that, a look-up with the state file follows the log.

**What remains.** A retry pays again if no such log has been restored: it was lost with its machine, a custom store or 0.4.0 made the resend, or another machine pays before that step. The bank must then repeat the resend first, as the manual says. A receipt that 0.4.0 exported can still be reported as kept.

No survivor can have the missing fact, which is that the added ID and the kept ID name one payment. The two IDs are independent, and met only in the resend's request, its entry and the resender's log. The recovery voids an entry because no source has it, or because the operators distrust the source that does.
Take two histories with the same kept payment under T. In one, the void entry added U to T. In the other, it was a second payment under U with equal accounts and amount, or there was none and U is new. The surviving disks, the other machine's files and its request for U are equal byte for byte. The first history forbids the payment, and the others require it.
Holding U is the only answer that is safe in all three. But a resend can add an ID to a payment of any age, so that would hold every payment that repeats the accounts and amount of a kept one, for ever, and each lost payment of a recurring amount.

**Cost.** One shared sync for a resend that adds an ID, and one read for its export. A receipt that was exported late is also reported, and its repetition is harmless.

**Test.** `RecoveredBankTest.doesNotReportAResendWhoseAddedIdIsVoidAsKept`, `retryByAVoidAddedIdAlonePaysNothing`, `retryByAVoidAddedNameRecordsBothItsKeys`, `lookupOfAVoidAddedIdFindsItsPayment` and `migrationCommandRestoresVoidAddedIdsForEveryMachine`, and `payment-identity.test.ts`. `retryByAVoidAddedIdFromAnotherMachinePaysNothing` is an expected failure for what remains.
