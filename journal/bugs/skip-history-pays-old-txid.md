# `--skip-history` paid an old `TxId` again under `--uetr-only`

**Found by** an independent, model-run test of payment files.

**Symptom.** 0.3.0 paid a `TxId`. After the migration, its resend with a UETR was paid again.

**Cause.** The key policy removed the `TxId` before any look-up, which left only the hold by `EndToEndId`, and the option turns that off.

**Fix.** The omitted `TxId` is looked up. A transaction is held if a payment without a UETR has that `TxId`, its accounts and its amount, or if an earlier release rejected it. Only `--new-payment` or omitting the `TxId` releases it.

**Cost.** One more key in the look-up of such a bank.

**Test.** `MigratedBankTest.holdsTheTxIdOfAPaymentWithoutUetrWhateverTheOptions`.
