# A void payment was paid again under its first ID, and under its added one

**Found by** an independent, model-run test of the operators' tools.

**Symptom.** A recovery voided a payment by `TxId` and the resend that added its UETR. With the same state file, a submission by each ID paid.

**Cause.** The [log of added IDs](kept-resend-paid-twice.md) dropped the links of void payments.

**Fix.** It keeps them, in Java and TypeScript. A submission by an added ID first goes out with the payment's first ID as its alternate ID, so the ledger pays once, also if both IDs race.
That is skipped if the caller passes a key of the first entry, which the log now has too: the link could pay beside a repetition under that key alone. Once a void payment is saved again, its other added IDs are recorded, for the bank's other machines.

**Cost.** One more round for the repetition of such a payment.

**Test.** `RecoveredBankTest.paysAVoidPaymentOnceByItsFirstAndItsAddedIdInEitherOrder` and `repeatOfAVoidPaymentRestoresItsAddedIdForEveryMachine`, and "pays a void payment once" in `payment-identity.test.ts`.
