# A repeated pacs.004 or pacs.002 acted on another bank's payment

**Found by** an independent, model-run test of ISO 20022 messages.

**Symptom.** After the payer's BIC moved to a bank with an equal `TxId`, the same message returned or committed that bank's payment too.

**Cause.** The ID of a return or a commit comes from its original, and the original from the directory of the day.

**Fix.** Each transaction first records a binding: a cancellation whose key depends only on the message, and whose reference is the payer's bank. A resend takes the bank from it. The IDs of returns and commits are unchanged, so those of 0.4.0 are still found.

**Options.** A return has no alternate ID. An ID from the message alone would pay a resend again that names its original in another way. A search of all banks needs a read for each, and cannot tell two banks' equal messages apart.

**What remains.** A message that only 0.4.0 has executed has no binding. If it names by `TxId` alone a payment that precedes the directory's last change and has no exact hash, the other banks are searched for an equal return, which makes it `PDNG`. That costs a read for each bank. It misses a payment from after the change, one with a fraction in its details, and an unlisted bank with a high ID.

**Cost.** One more entry and one more round of ordering for each transaction of a pacs.004 or pacs.002.

**Test.** `Iso20022Test.repeatedFollowUpsKeepTheirOriginalsAfterTheBicMoves`.
