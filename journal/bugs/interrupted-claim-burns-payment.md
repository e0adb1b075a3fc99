# An interrupted claim made a payment conflict with itself

## Problem

Payment files of 0.2.0 and 0.3.0 recorded a claim (TxId -> UETR), and then the payment under the UETR. A process that was killed in between left only the claim.
After the migration, a submission or cancellation with both keys was recorded as a `duplicate`, which consumed the UETR and named the TxId. That is a cycle:
the answer was a conflict with the payment's own duplicate entry, and it could be neither paid nor cancelled. `claimIsNeverAnOutcome` asserted that conflict as correct.

## Options

- Report the cycle as `ID_UNUSABLE`. The answer is true, but the payment still loses its IDs.
- Read the bank's identity before its first transfer with two keys. That adds a poll of f + 1 voters for new banks too.
- Chosen: look the alternate ID up first, and omit it if it is a claim for the transfer's own ID.

The tests are `BankMigrationTest.claimWithoutItsPaymentIsPaidWithBothKeys` and `claimWithoutItsPaymentIsCancelledWithBothKeys`.

## The first fix was incomplete

It existed only in the Java SDK, and ran only if one voter said that the bank had a history. The look-up is now part of [each client's history check](../former-keys.md), which only f + 1 voters can turn off (`FalseHistoryHintTest`, `payment-identity.test.ts`).

A program that speaks the API directly can still record the cycle. Its keys are now refused with `ID_UNUSABLE`, since nothing was or can be paid under them (`recordedCycleIsUnusableAndNoConflict`).
A first attempt did that for every duplicate without a first entry. `ReleasedFileTest` showed that a claim which rejected a `TxId` must stay a conflict, as the release reported it.
