# Old damage in the log erased the vote state at every start

**Found by** an independent, model-run test of the core.

**Symptom.** A voter that had recovered from a flipped bit was restarted while another had lost its disk. The region never committed again.

**Cause.** Each replay found the same damage until its file was pruned, and erased the vote state again.

**Fix.** After erasing the vote state, the log appends the damaged address ranges, and later replays ignore exactly those. Trusting any vote state that follows the damage
would be simpler and is unsafe: new damage to an earlier batch shortens the voter's chain, and its state holds only the lock of the newest height.

**Cost.** A new frame type, which 0.2.0 cannot read. Only a damaged log has it.

**Tests.** `ReplicaLogTest.onlyNewDamageClearsAVoteStateThatFollowsARecovery` and `DiskFaultTest.voterThatRecoveredFromLogDamageResumesFromItsLog`.
