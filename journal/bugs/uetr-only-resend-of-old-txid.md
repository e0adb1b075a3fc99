# A single transfer pays an old TxId again after `--uetr-only`

**Found by** an independent, model-run test of the migration.

**Symptom.** An earlier release paid a transaction with only a `TxId`. After `bank migrate --uetr-only`, the command line and the gateway paid, or cancelled, its resend with a UETR. A file holds that resend.

**Cause.** `PaymentKeySelector.selectAlternateId` dropped the `TxId` under that policy, without looking it up.

**Fix.** For a bank with an old history, the selector looks up both keys. If a payment is recorded under the `TxId`'s key itself, it submits nothing, and fails with that payment's position, result and ID. Omitting the `TxId` is then an explicit decision. A batch fails as a whole, and costs one look-up per 512 payments; the latency was not measured.

Two cases pass. A `TxId` that leads to another UETR's payment is the reuse that the policy permits. A recorded UETR cannot pay again, so its retry gets its outcome, unless that would report "never paid" beside a paid `TxId`.

**Rejected.** Submitting the `TxId` as the alternate ID would record a new payment's UETR as a duplicate, permanently. Comparing the content cannot decide a cancellation, which has none.

**Test.** `UetrOnlyResendTest`. Its three cases fail without the fix.
