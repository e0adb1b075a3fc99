# Replicas went on proving the retries of calls that had ended

**Found by** an independent, model-run test of the archive.

**Symptom.** With 30 ms for each read of the archive, 3,375 retries of archived IDs saved about 1,000, and a second round none. With no call open, a retry of a retained ID then took 20 s.

**Cause.** All of a session's retries shared one queue of proofs, with one read of the archive at a time. Nothing removed the positions of an expired request, or a read that its client had given up.

**Fix.** Archived positions have their own queue. An expired request's positions fail as `EXPIRED` as soon as a newer request waits behind them, and otherwise after 20 s. The client then looks its IDs up.
A look-up answers with what it has after 8 reads of the archive. A read that has waited 5 s for its turn at the archive fails as `OVERLOADED`.

**First attempt.** Dropping the positions at the request's expiry of 10 s cut the first round from 1,664 receipts to 622, because the SDK still uses them for 20 s more.

**Cost.** A bank still gets only as many archived entries as one read at a time delivers.

**Test.** `ArchivedRetryTest`.
