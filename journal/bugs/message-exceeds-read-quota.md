# A large message exceeded its own read quota

**Found by** timing messages of 2,000 and 10,000 transactions, before release.

**Symptom.** Matches and answers to reservations ended as `PDNG` on a healthy network.

**Cause.** 512 concurrent look-ups got `OVERLOADED` or `QUOTA_EXCEEDED`, which the SDK does not retry.

**Fix.** `Retries.awaitRead` repeats them until the timeout.

**Test.** `RetriesTest`.
