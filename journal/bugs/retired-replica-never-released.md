# A replica that had left could not repeat its handover to new voters

**Found by** an independent, model-run test of the promises, by reading.

**Symptom.** A replica of a retired region restarted after its successor's voters were replaced. It never reported `can_be_switched_off` again. Neither did a removed voter whose own region had replaced its voters. Nothing was lost.

**Cause.** It asked the voters in its own ledger, which ends soon after its departure.
The first test passed without the fix for [joiners that serve a retired region](joiner-serves-retired-region.md), since that leak also told the replica of the new voters.

**Fix.** Its search for a snapshot already follows the public configuration proofs. The handover now asks the voters of the newest proved configuration, and counts none that lists the replica itself. Peers serve it nothing more than before.

**What remains.** It does not learn of [a later retirement](second-retirement-blocks-release.md).

**Cost.** None.

**Tests.** `RetiredPeerTest`: `retiredVoterRepeatsItsHandoverAfterItsSuccessorsAreReplaced`, `retiredVoterWaitsForAWeakQuorumOfTheNewVoters` and `formerVoterRepeatsItsHandoverAfterItsSuccessorsAreReplaced`.
