# The command line of 0.2.0 still released a disk early in an upgraded network

**Found by** an independent, model-run test of [the rule for releasing a disk](pause-skips-handover.md).

**Symptom.** With all replicas upgraded, the old `member replace` said to wipe a paused voter's disk, and over 115,000 saved transfers were then lost.

**Cause.** The rule was only in the client. The old one takes a retiring member's silence, or its absence, for a release.

**Fix.** A client says in `GetMembership` that it checks the stored history. For any other, a replica shows a retiring member as responsive until f + 1 of its own region's voters have confirmed the history to it.
It needs the same confirmations before it accepts the removal of a retiring member from any client. The old tool still believes one lying replica, and lacks the check of a retirement.

**Cost.** While such a client waits, the replica that it asks sends one request a second to each voter.

**Test.** `HandoverTest.replicasProtectAClientThatDoesNotCheckTheHistory`.
