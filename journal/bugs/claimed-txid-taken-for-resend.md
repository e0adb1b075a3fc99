# A new UETR beside a TxId that 0.3.0 paid never got its conflict

**Found by** an independent, model-run test of the migration.

**Symptom.** Release 0.2.0 or 0.3.0 paid a UETR and a `TxId`. After the migration, a cancellation with another UETR and that `TxId` always got 504, with an `ID_AMBIGUOUS` that named an unrelated payment.

**Cause.** Those releases recorded the `TxId` as a claim that names the UETR. The resend check treated every claim as an unrecorded key, and a cancellation matches the whole resend index.

**Fix.** Both clients look the claim's target up, and skip the check if it moved money. The outcome is then a conflict with that payment.

**Rejected.** Skipping the check for every claim. If the target is absent, failed or cancelled, the caller would conclude that nothing was paid, although 0.1.0 may have paid the `TxId` under a third UETR.

**Second fix.** In that case the outcome was unknown instead of refused, because the claim's key counted as sent. A claim is recorded for good, so both clients now check its target instead, unless that is recorded too (`claimThatThisClientSentDoesNotPreventARefusal`).

**Tests.** `claimOfAPaidUetrIsAConflictWithoutAConfirmation` and `claimOfAnUnpaidUetrNeedsAConfirmation` in `BankMigrationTest`, and `payment-identity.test.ts`.
