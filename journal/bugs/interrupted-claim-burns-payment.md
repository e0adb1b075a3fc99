# An interrupted claim made a payment conflict with itself

## Problem

Payment files of 0.2.0 and 0.3.0 recorded a claim (TxId -> UETR), and then the payment under the UETR. A process that was killed in between left only the claim.
After the migration, a submission or cancellation with both keys was recorded as a `duplicate`, which consumed the UETR and named the TxId. That is a cycle:
the answer was a conflict with the payment's own duplicate entry, and it could be neither paid nor cancelled. `claimIsNeverAnOutcome` asserted that conflict as correct.

## Options

- Report the cycle as `ID_UNUSABLE`. The answer is true, but the payment still loses its IDs.
- Read the bank's identity before its first transfer with two keys. That adds a poll of f + 1 voters for new banks too.
- Chosen: the reply to `Authenticate` has `bank_started_unmigrated`. For such a bank, `ClaimCheck` looks up the alternate IDs of the queue in batches, and omits
  one that is a claim for the transfer's own ID. It costs one look-up per batch (not measured). A new bank's messages are unchanged.

The tests are `BankMigrationTest.claimWithoutItsPaymentIsPaidWithBothKeys` and `claimWithoutItsPaymentIsCancelledWithBothKeys`.

## What remains

- The TypeScript client has no such look-up, and still records the cycle. Submitting the interrupted file again first avoids it.
- The field is one voter's hint. A Byzantine voter can omit it, unless the client has called `getIdentity` or `migrateBank`.
- A recorded cycle is still answered as a conflict with its own duplicate entry, although nothing was or can be paid under its keys.
