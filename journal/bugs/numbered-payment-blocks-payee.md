# A numbered payment blocked the payee's match of an equal `TxId`

**Found by** an independent, model-run test of the clients.

**Symptom.** A bank paid `--id 1001`, chose `--uetr-only`, and paid a UETR with the `TxId` 1001. The payee's match and return got `AM05`.

**Cause.** A name or number also records the key of that `TxId`, and sets no key policy. The [earlier fix](reused-txid-blocks-payee.md) ignored only payments of old releases.

**Attempt.** An earlier payment under a name or number was ignored too, if the UETR's payment has no alternate ID. The match and the return then succeeded, but one `RtrId` could return both payments.
Two further such tests showed that: a marker closed one order of the two messages, and left the other order and the payer's other BIC. The attempt was undone, since a double payment is worse than `AM05`.

The payee then had to name the UETR alone. If it repeated that return by the `TxId` alone, it returned the numbered payment too.

**Fix.** A follow-up that may name two payments names none. A `TxId` alone that leads to a payment whose ID was that text is `PDNG` with `RC01`, unless it was executed for that payment. Beside a UETR, that payment is ignored, as in the attempt.
The other order is closed without a marker: a transaction with both identifiers is `AM05` if an equal one was executed for the numbered payment. That also finds what 0.5.0 executed.

**Cost.** The payee cannot read the payer's key policy, so the rule holds for every payer: a payment under `--id PAY-1` is returned or answered by its position. A follow-up whose original lacks the stated `TxId` takes one more read.

**Test.** In `Iso20022Test`, `earlierNumberedPaymentBlocksNoMatchOfAnEqualTxId`, `returnByUetrIsNotRepeatedForANumberedPaymentWithItsTxId` and `returnOfANumberedPaymentIsNotRepeatedForAnAddedUetr`. The last one's first return now names the position too.
