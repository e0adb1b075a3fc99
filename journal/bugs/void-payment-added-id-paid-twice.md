# A void payment was paid again under its first ID, and under its added one

**Found by** an independent, model-run test of the operators' tools.

**Symptom.** A recovery voided a payment by `TxId` and the resend that added its UETR. With the same state file, a submission by each ID paid.

**Cause.** The [log of added IDs](kept-resend-paid-twice.md) dropped the links of void payments.

**Fix.** It keeps them, in Java and TypeScript. A submission by an added ID first goes out with the payment's first ID as its alternate ID, so the ledger pays once, also if both IDs race.
That is skipped if the caller passes a key of the first entry, which the log now has too: the link could pay beside a repetition under that key alone. Once a void payment is saved again, all its other IDs are recorded, for the bank's other machines.

Independent, model-run checks of the fix found two faults. The first entry's alternate ID was not linked, so it paid beside an added ID. And the later bindings of one original counted as added IDs, and were restored without their reference, which made a repeated return a conflict for good. A cancellation with a reference is now never logged (`RecoveredBankTest.restoresNoKeyOfACancellationWithAReference`).

**Second fix.** With three IDs, a repetition by the alternate ID alone and one by the added ID alone shared no key. Both paid if they overlapped, or if the first was interrupted.
A sole key of a void first entry now goes out with that entry's other key. Each request thus has two of the three keys, and any two requests share one.

The log also says whether the first ID was the UETR. A link had restored it as a derived ID, so a second UETR for the `TxId` was saved instead of a conflict. It is now the link's ID, unless the caller passes another UETR: that link would pay a call whose outcome is a conflict.
A link skips the resend index, since its payment is known.

**What remains.** With four or more IDs, two requests can still share no key. One of them must pass two IDs, of which one is the first entry's alternate ID and none its ID, and they must overlap or the first be interrupted.
Putting the first ID into every request would close that, but must drop one of the caller's keys. If another machine had repeated the payment under that key, a call with a recorded key would pay. A look-up before each such request could tell, and was not built.
`RecoveredBankTest.paysAVoidPaymentOnceIfRepeatsByDisjointPairsOfItsFourIdsOverlap` is the expected failure.

**Cost.** One more round for the repetition of such a payment, which is unknown instead of refused in an outage.

**Test.** `RecoveredBankTest.paysAVoidPaymentOnceByItsFirstAndItsAddedIdInEitherOrder`, `paysAVoidPaymentOnceIfRepeatsByItsFirstAndItsAddedIdOverlap` and `repeatOfAVoidPaymentRestoresItsAddedIdForEveryMachine`, and "pays a void payment once" in `payment-identity.test.ts`.
Either half of the fix passes the first test. The second fails without the link, and the third without the recording of the other IDs.
For the second fix: `paysAVoidPaymentOnceIfRepeatsByItsAlternateAndItsAddedIdOverlap`, `paysAVoidPaymentOnceIfRepeatsByItsUetrAndByItsOtherTwoIdsOverlap` and `restoredUetrExcludesAnother`. In TypeScript, each of five sets of keys is interrupted before each other.
