# A match denied a credit that the bank had received

**Found by** an independent, model-run test of ISO 20022 messages.

**Symptom.** A match got `NOOR` for IDs that only resends added, and for a credit from before the payee's migration. A match of an earlier release's payment was a conflict.

**Cause.** The replicas answered only with a key's first entry, and not if that had a credit copy. A payment without a details hash counted as different.

**Fix.** `IncomingPaymentSearch` follows duplicate entries whose content and UETR agree with the payment, and answers with the credit copy, which a return names. The match reads the details from the payer's entry. An earlier release's payment is `PDNG`.

**What remains.** A key that was added by a conflict and then corrected, or after a conflict on its `TxId`, finds the payment only beside another of its keys. The payee cannot read the payer's position of a payment with a credit copy.

**Cost.** A credit copy is found by a scan of the rest of its batch.

**Test.** `Iso20022Test.matchesACreditByIdsThatOnlyResendsAdded` and `matchesNoCreditByTheIdsOfAConflict`, `BankMigrationTest.findsACreditFromBeforeThePayeesMigration`, `UetrOnlyResendTest.matchOfAnEarlierReleasesPaymentIsNoConflict`.
