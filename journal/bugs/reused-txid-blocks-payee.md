# A reused `TxId` blocked the payee's match and return

**Found by** an independent, model-run test of the clients.

**Symptom.** A bank that keys on UETRs alone reused a `TxId` that 0.3.0 had paid. The payee's match and return of the new payment got `AM05`.

**Cause.** The payee looked up both identifiers, and found two payments.

**Fix.** If the UETR's payment has no alternate ID, an earlier payment of an old release's file under the `TxId` is ignored.

**Cost.** None.

**Test.** `UetrOnlyResendTest.payeeMatchesAPaymentThatReusesAnEarlierTxId`.
