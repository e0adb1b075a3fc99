# A UUID was paid as a `TxId`, and again with its hyphens

**Found by** an independent, model-run test of payment files.

**Symptom.** A pacs.008 had a UUID without hyphens as its `TxId`. A retry of that UUID as `--id`, with hyphens, paid again. So did the other order, and the `TxId` in the other letter case.

**Cause.** The [earlier fix](hexadecimal-txid-paid-twice.md) gave both keys only to an ID that was written without hyphens.

**Fix.** [All spellings of a UUID name one payment](../uuid-spellings.md), which also lists the cases that remain.

**Test.** `PaymentSequenceModelTest.paysAUuidOnceInEveryPairOfSpellings` and `keepsBothPaymentsOfAUuidThatWasPaidTwice`, and the step `TX_ID_AS_UUID` of its random sequences.
