# A liar can get a correct peer penalized (open)

**Found by** a model-run [review of the protocol code](review.md). It was not reproduced.

**Symptom.** A correct replica passes on a certificate or a late vote that a liar has damaged. The receiver charges it for an invalid message, and may change its source, which costs a fetch.

**Cause.** A replica does not verify the certificate of a batch that a cut has proved, nor a vote that arrives after the certificate.

**Fix.** Not tried: verify before passing on, which costs the checks that [deferral](deferred-certificates.md) saves. `VerificationBudgetTest` shows that 15 such batches in a row stay within the sender's budget.

**Tests.** None.
