# A resent return paid another bank if its first payer keys on UETRs alone

**Found by** an independent, model-run test of the clients.

**Symptom.** A pacs.004 named a UETR and a `TxId`. The payer's BIC moved to a bank that paid under an equal `TxId`, and a resend without the UETR returned that payment too.

**Cause.** The [bindings](follow-up-resend-finds-other-original.md) were consulted only for the payments that a search by the `TxId` finds, and the first payment had no such key.

**Fix.** If the original's entry lacks the stated `TxId`, a marker of the agent and the `TxId` precedes the binding. A transaction by that `TxId` alone is `PDNG` if the marker names another bank than the directory does.

**Cost.** One more round for such a transaction, and one entry for each such `TxId`. One more read for a first transaction by `TxId` alone. A head office and a branch that are two banks share the marker, so one's reused `TxId` holds the other's transaction until it names the UETR or the position.

**Test.** `Iso20022Test.returnOfAnUnrecordedTxIdPaysNoOtherBankAfterTheBicMoves`.
