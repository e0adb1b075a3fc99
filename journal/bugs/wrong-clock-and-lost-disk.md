# A wrong clock and one lost disk stopped a region

**Found by** an independent, model-run test of the core.

**Symptom.** Of four voters, one had a clock 30 s behind, and one had lost its disk. After a restart of a third, the region gave no receipt for 60 s and 23 views.

**Cause.** The voter without a disk cannot vote, but it reports its clock. Each leader therefore saw a quorum of clocks agree, and proposed their time. The voter with the wrong clock rejected that step,
and its vote was needed. It had been promoted while incomplete, so it never became leader.

**Fix.** A voter also accepts a timestamp within 5 s of the time on which a quorum of clocks agrees. Leader and voters so use the same evidence. Moving chain time still takes a quorum of clocks.

Counting only the clocks of voters that vote would have left chain time behind by the length of the outage. Trusting f + 1 clocks would let one liar and one wrong clock move chain time ahead for good.

**Cost.** None.

**Test.** `ClockStepTest.voterWithAWrongClockCompletesTheQuorumWhileAnotherHasLostItsDisk`.
