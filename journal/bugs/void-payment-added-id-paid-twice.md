# A void payment was paid again under its first ID, and under its added one

**Found by** an independent, model-run test of the operators' tools.

**Symptom.** A recovery voided a payment by `TxId` and the resend that added its UETR. With the same state file, a submission by each ID paid.

**Cause.** The [log of added IDs](kept-resend-paid-twice.md) dropped the links of void payments.

**Fix.** It keeps them, in Java and TypeScript. A submission by an added ID first goes out with the payment's first ID as its alternate ID, so the ledger pays once, also if both IDs race.
That is skipped if the caller passes a key of the first entry, which the log now has too: the link could pay beside a repetition under that key alone. Once a void payment is saved again, all its other IDs are recorded, for the bank's other machines.

Independent, model-run checks of the fix found two faults. The first entry's alternate ID was not linked, so it paid beside an added ID. And the later bindings of one original counted as added IDs, and were restored without their reference, which made a repeated return a conflict for good. A cancellation with a reference is now never logged (`RecoveredBankTest.restoresNoKeyOfACancellationWithAReference`).

**What remains.** A transfer has only two keys. If a void payment has three, a repetition by its alternate ID alone and one by its added ID alone can both pay if they overlap, or if the first is interrupted.
`RecoveredBankTest.paysAVoidPaymentOnceIfRepeatsByItsAlternateAndItsAddedIdOverlap` is the expected failure for the overlap. The interruption has no test.

**Cost.** One more round for the repetition of such a payment.

**Test.** `RecoveredBankTest.paysAVoidPaymentOnceByItsFirstAndItsAddedIdInEitherOrder`, `paysAVoidPaymentOnceIfRepeatsByItsFirstAndItsAddedIdOverlap` and `repeatOfAVoidPaymentRestoresItsAddedIdForEveryMachine`, and "pays a void payment once" in `payment-identity.test.ts`.
Either half of the fix passes the first test. The second fails without the link, and the third without the recording of the other IDs.
