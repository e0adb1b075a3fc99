# `recover sign` forked a network that still committed

**Found by** an independent, model-run test of backup and recovery.

**Symptom.** Once the first voters were replaced, the last signature wrote a new genesis while the old network saved payments.

**Cause.** With only the proposal, the check dialed the addresses of the genesis. Earlier signatures had no check, and `prepare` ignored the profile's pins and state file.

**Fix.** The proposal has a table with every known configuration and address, outside the signed genesis. Each signature adds those of its profile, and asks all of them.
The table needs no trust: it can only lead to an objection. A region without an answer is named in a warning.

**What remains.** Silence proves nothing, so an unreachable network can still be forked. Refusing then would forbid every real recovery.

**Cost.** Each signature waits up to 10 s. Version 0.4.0 cannot sign a new proposal.

**Test.** `ReplacedVotersRecoveryTest.everySignatureFindsTheCurrentVoters`.
