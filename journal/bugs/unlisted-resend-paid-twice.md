# A resend's added UETR was not recorded while its payee was unlisted

**Found by** an independent, model-run test of ISO 20022 messages.

**Symptom.** The resend got `ACSC`, and its UETR alone was later paid again. After a change of the settlement account, a paid resend got `RJCT`, and a failed one a conflict. A message for an unlisted bank got the `ACSC` of a payment to another.

**Cause.** A transaction that the directory refused or rerouted was only looked up, with the recorded accounts, and one recorded key counted as final. The accounts were restored without evidence, and a failed entry names no payee's bank.

**Fix.** If one key is recorded, the transaction is submitted with the restored accounts, which moves no money and records the others. Accounts are restored only if the entry has a details hash or precedes the directory's last change. `RC01` is given only once the SDK rules out an earlier open attempt.

**Cost.** One more entry for such a resend, which is pending in an outage.

**Test.** `Iso20022Test.recordsTheAddedUetrOfAResendWhosePayeeIsUnlisted`, `resendKeepsItsAnswerAfterTheSettlementAccountChanges` and `doesNotReportAPaymentToAnotherAccountAsSettled`.
