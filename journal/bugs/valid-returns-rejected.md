# Valid pacs.004 messages were rejected, or lost their reason

**Found by** an independent, model-run test of ISO 20022 messages.

**Symptom.** A return that named its original by a camt.053 was invalid. The committed amount as the original's got `AM09`. A reason code in the message's `OrgnlGrpInf` was dropped.

**Cause.** Only a pacs.008 or pacs.009, the reserved amount and the transaction's own code were expected.

**Fix.** Each is accepted. A recorded return without a reason matches any, so a resend of what 0.4.0 paid is no conflict.

**Cost.** None.

**Test.** `Iso20022Test.returnNamesItsOriginalByAnAccountReportWithOneReasonForAll` and `reportsAPartialCommitAsUnpaid`.
