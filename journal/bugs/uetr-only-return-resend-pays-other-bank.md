# A resent return paid another bank if its first payer keys on UETRs alone

**Found by** an independent, model-run test of the clients.

**Symptom.** A pacs.004 named a UETR and a `TxId`. The payer's BIC moved to a bank that paid under an equal `TxId`, and a resend without the UETR returned that payment too.

**Cause.** The [bindings](follow-up-resend-finds-other-original.md) were consulted only for the payments that a search by the `TxId` finds, and the first payment had no such key.

**Fix.** If the original's entry lacks the stated `TxId`, a marker of the agent and the `TxId` precedes the binding. A transaction by that `TxId` alone is `PDNG` if the marker is for another payment than the directory gives.
A first version compared only the banks. A further such test showed that a resend then returned the same bank's [numbered payment](numbered-payment-blocks-payee.md) too.

**What remains.** If 0.4.0 made the first return, or that stated no `TxId`, the resend by the `TxId` alone still pays the BIC's new bank. No entry has that `TxId`, and the return's ID is a hash with the unknown original, so the ledger equals one in which the resend is a first return.
`Iso20022Test.unmarkedReturnOfAnUnrecordedTxIdPaysNoOtherBankAfterTheBicMoves` is expected to fail.

**Cost.** One more round for such a transaction, and one entry for each such `TxId`. One more read for a first transaction by `TxId` alone. A head office and a branch that are two banks share the marker, so one's reused `TxId` holds the other's transaction until it names the UETR or the position.

**Test.** `Iso20022Test.returnOfAnUnrecordedTxIdPaysNoOtherBankAfterTheBicMoves`.
