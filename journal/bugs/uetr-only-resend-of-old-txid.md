# A single transfer pays an old TxId again after `--uetr-only`

**Found by** an independent, model-run test of the migration.

**Symptom.** An earlier release paid a transaction with only a `TxId`. After `bank migrate --uetr-only`, the command line and the gateway paid, or cancelled, its resend with a UETR. A file holds that resend.

**Cause.** `PaymentKeySelector.selectAlternateId` dropped the `TxId` under that policy, without looking it up.

**Fix.** The first fix was in that selector, so programs that used a client directly had to drop the `TxId` themselves, and paid again.
The clients now apply the policy, and look the `TxId` up as a [former key](../former-keys.md). If a payment is recorded under that key itself, they refuse with `ID_AMBIGUOUS`, and that payment's position, result and ID. Omitting the `TxId` is then an explicit decision.
As a refusal, it has exit code 1 instead of 2, and no longer fails the rest of a gateway's batch.

Two cases pass. A `TxId` that leads to another UETR's payment is the reuse that the policy permits. A recorded UETR cannot pay again, so its retry gets its outcome, but "never paid" beside a paid `TxId` is a conflict.

**Rejected.** Submitting the `TxId` as the alternate ID would record a new payment's UETR as a duplicate, permanently. Comparing the content cannot decide a cancellation, which has none.

**Tests.** `UetrOnlyResendTest`, `uetrOnlyRefusesANewUetrBesideATxIdThatWasPaidAlone` in `BankMigrationTest`, and `payment-identity.test.ts`.
