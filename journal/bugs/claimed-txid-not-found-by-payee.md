# A payee did not find a payment of 0.3.0 by its `TxId`

**Found by** an independent, model-run test of the clients.

**Symptom.** A pacs.004 that named a payment of 0.3.0 by its `TxId` alone got `NOOR` if that payment also had a UETR.

**Cause.** That release paid under the UETR, and recorded the `TxId` as a claim. The payer's clients follow claims, but the replicas' search for a payee did not.

**Fix.** `IncomingPaymentSearch` follows a claim to its target. It does not for a payer with `--uetr-only`, whose `TxId` may since have named other payments. A UETR that leads to the claim of another UETR still finds nothing.

**Cost.** None. During a rolling upgrade, the answer is that of the first f + 1 voters that agree, and the former one moves no money.

**Test.** `BankMigrationTest.findsACreditByItsClaimedTxIdUnlessThePayerReusesTxIds`.
