# A retired replica waits for regions that were retired after it

**Found by** a model-written simulator test of [the fix for replaced successors](retired-replica-never-released.md).

**Symptom.** Of three regions, one is retired, and later another. A replica of the first then restarts, and never reports `can_be_switched_off` again. Nothing is lost, and `kestrel status --wait` still tells when its disk may be wiped.

**Cause.** It needs a majority of the regions in its own ledger, which ends soon after its retirement. Half of those are gone.

**Fix.** It asks a region that has confirmed the history whether a silent one is retired, and believes f + 1 of its voters. We first thought that this needed a signed proof.
It does not: the confirmations themselves rest on the same authenticated connections. Taking a silent region for retired could release the last copy of an entry.

**Test.** `RetiredPeerTest.retiredVoterRepeatsItsHandoverAfterAnotherRetirement`.
