# A retired replica waits for regions that were retired after it (open)

**Found by** a model-written simulator test of [the fix for replaced successors](retired-replica-never-released.md).

**Symptom.** Of three regions, one is retired, and later another. A replica of the first then restarts, and never reports `can_be_switched_off` again. Nothing is lost, and `kestrel status --wait` still tells when its disk may be wiped.

**Cause.** It needs a majority of the regions in its own ledger, which ends soon after its retirement. Half of those are gone.

**Fix.** None. Peers offer no public proof of a retirement, so a fix needs a new signed message. Taking a silent region for retired could release the last copy of an entry.

**Test.** `RetiredPeerTest.retiredVoterRepeatsItsHandoverAfterAnotherRetirement`, an expected failure.
