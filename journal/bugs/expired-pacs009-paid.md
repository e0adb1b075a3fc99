# An expired pacs.009 was paid

**Found by** an independent, model-run test of ISO 20022 messages.

**Symptom.** A pacs.009.001.12 with a past `CdtTrfTxInf/XpryDtTm` settled.

**Cause.** Only the paths of that element in pacs.008 and in the group header were checked.

**Fix.** The transaction's own element makes the message invalid too, unless one of its keys is recorded: the resend of what 0.4.0 paid moves no money, and keeps its outcome (`resendWithAnExpiryKeepsItsOutcome`). A match ignores the element.

**Cost.** None.

**Test.** `Iso20022Test.rejectsInvalidMessageAsAWhole`.
