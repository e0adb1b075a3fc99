# A numbered payment blocked the payee's match of an equal `TxId`

**Found by** an independent, model-run test of the clients.

**Symptom.** A bank paid `--id 1001`, chose `--uetr-only`, and paid a UETR with the `TxId` 1001. The payee's match and return got `AM05`.

**Cause.** A name or number also records the key of that `TxId`, and sets no key policy. The [earlier fix](reused-txid-blocks-payee.md) ignored only payments of old releases.

**Fix.** If the UETR's payment has no alternate ID, an earlier payment under a name or number is ignored too.

**Cost.** The payee does not know the payer's key policy, so that also applies to another bank's payment by UETR alone.

**Test.** `Iso20022Test.earlierNumberedPaymentBlocksNoMatchOfAnEqualTxId`.
