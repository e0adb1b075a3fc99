# A match with a UETR that the payment lacks was not found after an agent moved

**Found by** `PaymentSequenceModelTest`, seed 1.

**Symptom.** A pacs.008 with only a `TxId` was paid, and the payee's agent then moved to another bank. A match with that `TxId` and a UETR was answered as not recorded.

**Cause.** After a change of the directory, a match searched the payments under its first key alone, which is the UETR.

**Fix.** It searches under each of its keys. The amount, the details and the agents must still be equal. Follow-ups, which move money, still use only their first key.

**Cost.** One more read for a match with two identifiers that finds nothing.

**Test.** `PaymentSequenceModelTest`.
