# A message acted on the first of two contradicting identifiers

**Found by** an independent, model-run test, before release.

**Symptom.** A pacs.028 reported `ACSC` for a transaction that had been a conflict. A pacs.004 or pacs.002 with the UETR of one payment and the `TxId` or position of another moved money. A resent pacs.004 got `RJCT` once its payer was unlisted.

**Cause.** The search stopped at the first recorded key, and an impossible search counted as a rejection.

**Fix.** Every identifier is looked up, and two payments are a conflict. An unlisted payer gives `PDNG`.

**Test.** `Iso20022Test.rejectsIdentifiersOfDifferentPayments` and `returnToUnlistedAgentHasNoFinalStatus`.

The same test then found `ACSC` for a UETR that was never sent, beside a `TxId` that 0.3.0 had paid. An unrecorded UETR now never gets a payment's status.
