# A retired replica cannot repeat its handover to new voters (open)

**Found by** an independent, model-run test of the promises, by reading.

**Symptom.** A replica of a retired region restarts after its successor's voters were replaced. It never reports `can_be_switched_off` again. Nothing is lost.

**Cause.** It asks the voters in its own ledger, which ends soon after the retirement.
The test passes without the fix for [joiners that serve a retired region](bug-joiner-serves-retired-region.md), since that leak also told the replica of the new voters.

**Fix.** Not tried: follow the successors' configuration proofs, which are public.

**Tests.** `RetiredPeerTest.retiredVoterRepeatsItsHandoverAfterItsSuccessorsAreReplaced`, expected to fail.
