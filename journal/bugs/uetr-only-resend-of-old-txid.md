# A single transfer pays an old TxId again after `--uetr-only`

**Found by** an independent, model-run test of the migration.

**Symptom.** An earlier release paid a transaction with only a `TxId`. After `bank migrate --uetr-only`, the command line and the gateway pay, or cancel, its resend with a UETR. A file holds that resend.

**Cause.** `PaymentKeySelector.selectAlternateId` drops the `TxId` under that policy, without looking it up.

**Fix, untried.** If the bank has an old history and the `TxId`'s key is recorded, fail with that entry's position, so that omitting the `TxId` is an explicit decision.

**Test.** None yet.
