# A clearing system reference that named no credit confirmed a follow-up

**Found by** an independent, model-run test of the clients.

**Symptom.** A pacs.002 or pacs.004 with another system's numeric reference committed or returned another payment: that of a reused `TxId`, or that of the bank to which the BIC had moved.

**Cause.** The search ignored a number that named no credit, but two guards took any number for a position that confirms the original.

**Fix.** Such a number is removed before the original is resolved. The binding's key still has it, so it does not change.

**Cost.** One more read for a transaction with a numeric reference and another identifier.

**Test.** `Iso20022Test.referenceThatNamesNoCreditConfirmsNoIdentifier`.
