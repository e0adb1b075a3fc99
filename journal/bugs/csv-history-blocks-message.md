# Earlier CSV payments made a new pacs.008 message pending

**Found by** an independent, model-run test of [an earlier fix](released-added-uetr-paid-twice.md), which caused it.

**Symptom.** After 50,000 CSV rows with one amount and a UUID as their reference, a message of 2,100 new transactions exceeded the limit on comparisons.

**Cause.** `AddedUetrSearch` took every reference of at least 32 bytes for that of a transaction.

**Fix.** It requires the exact form of such a reference, and omits payments that have a row's claim.

**Tests.** `EditedFileTest.takesNoOtherPaymentWithALongReferenceForATransaction`.
