# A request with an invalid signature made any correct leader hand over

**Found by** an independent, model-run reading of the ordering code, and shown on real processes with one bank, and with one lying voter.

**Symptom.** Each forged request of 100 old IDs changed the view. A replaced liar took the leadership back 23 times in 90 s.

**Cause.** The IDs of an invalid request were looked up too, but only up to the first stage's limit of reads. The leader took the unresolved rest for a gap in its own index.
A resolution that timed out, or found its bank's queue full, had the same effect.

**Fix.** An invalid signature ends the check. A leader hands over only for a valid request of a bank for which its index has a gap, which no bank or peer can cause.

**Cost.** A leader that cannot read a remote run no longer hands over. Followers that have checked the request replace it for the omission, after their timeout.

**Test.** `UndecidedRequestTest.forgedRequestOfOldIdsCausesNoHandover`.
