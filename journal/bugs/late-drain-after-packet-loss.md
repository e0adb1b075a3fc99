# A voter with packet loss drained too late

**Found by** seed 3 of `GrayFailureDeadlineTest.votersWithPacketLossDrain`, after other changes shifted its random choices.

**Symptom.** A transfer took 401 ms, 3 s after the loss began. The limit is 350 ms.

**Cause.** The voter's first sample showed loss on too few links for a diagnosis. After the second, it waited a further 1.1 s for other voters to report the same symptom, and so drained after 2.7 s.

**Fix.** If a link already showed loss before the sample that gives the diagnosis, the voter waits one tick.

**Cost.** If most voters share a loss and diagnose it at different times, one may drain needlessly until a later sample.

**Test.** That seed.
