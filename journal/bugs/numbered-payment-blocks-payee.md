# A numbered payment blocked the payee's match of an equal `TxId` (open)

**Found by** an independent, model-run test of the clients.

**Symptom.** A bank paid `--id 1001`, chose `--uetr-only`, and paid a UETR with the `TxId` 1001. The payee's match and return got `AM05`.

**Cause.** A name or number also records the key of that `TxId`, and sets no key policy. The [earlier fix](reused-txid-blocks-payee.md) ignored only payments of old releases.

**Attempt.** An earlier payment under a name or number was ignored too, if the UETR's payment has no alternate ID. The match and the return then succeeded, but one `RtrId` could return both payments.
Two further such tests showed that: a marker closed one order of the two messages, and left the other order and the payer's other BIC. The attempt was undone, since a double payment is worse than `AM05`.

**What remains.** The payee must omit the `TxId`, and name the UETR alone. If it then repeats that return by the `TxId` alone, it names the numbered payment, and returns that too. No entry links the UETR to that `TxId`.

**Test.** In `Iso20022Test`, `earlierNumberedPaymentBlocksNoMatchOfAnEqualTxId` and `returnByUetrIsNotRepeatedForANumberedPaymentWithItsTxId` are expected to fail. `returnOfANumberedPaymentIsNotRepeatedForAnAddedUetr` holds the case that the attempt broke.
