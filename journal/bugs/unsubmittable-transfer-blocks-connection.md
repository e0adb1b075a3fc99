# One transfer stopped all submissions of a connection (fixed)

**Found by** an independent, model-run test of the SDK, before the release of 0.4.0.

**Symptom.** After `submit` of a leg or an expiry, such as one from the bank's feed, no later submission of the connection completed.

**Cause.** Building the request threw on the connection's thread, which ended the polling of the inbox. Until version 2, every `Transfer` fitted a request.

**Fix.** `submit` checks the kind on the caller's thread. The constructors already check all other fields.

**Test.** `SubmissionTest.transferThatNoRequestCanHoldIsRejectedAndBlocksNoOther`.
