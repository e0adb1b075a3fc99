# A held-back transaction named only one of its possible payments

**Found by** an independent, model-run test of the fixes for payment files.

**Symptom.** Several earlier entries had a resend's accounts, amount and `EndToEndId`, and its result named only the oldest. Since [another fix](conflict-hides-first-release-payment.md),
it also omitted the payment that its `TxId` led to. A user who ruled out the named entry and followed the advice paid again.

**Cause.** Both searches of the feed kept their first match.

**Fix.** `CandidatePayments` lists up to ten entries, says if there are more, and adds the payment of the `TxId`. No status changes.

**Tests.** `EditedFileTest.namesEveryEqualPaymentOfAnEarlierRelease` and `namesPaymentOfTheTxIdBesideAnEqualPaymentOfTheFirstRelease`.
