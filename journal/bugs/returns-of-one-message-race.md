# The returns of one pacs.004 raced each other

**Found by** an independent, model-run test of ISO 20022 messages.

**Symptom.** With one `RtrId` twice, repeats alternated between two answers. At two gateways, valid returns failed for good with `return_conflict`.

**Cause.** All transactions of a page ran concurrently, so each process gave them other indexes.

**Fix.** Originals are found concurrently. The transactions of one original then run in the message's order, and stop at a pending one.

**Second fix.** In an outage, a transaction whose original was not found yet let a later return overtake it, as an independent, model-run test of the clients showed. No transaction runs after such a one now (`PendingResultTest.runsNoFollowUpAfterOneWhoseOriginalIsUnknown`).

**Cost.** None: the SDK already sent them one at a time.

**Test.** `Iso20022Test.executesTheReturnsOfOnePaymentInTheMessagesOrder`.
