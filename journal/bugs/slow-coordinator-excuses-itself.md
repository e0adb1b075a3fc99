# A slow coordinator made its judges look slow

**Found by** one seed of `FailoverDeadlineTest`, after the stages had changed the timing of all seeds. The rule is that of 0.5.0.

**Symptom.** A coordinator with slow disks kept its role, and other regions' payments took up to 1,125 ms instead of under 450.

**Cause.** Only a region whose own batches are at most 100 ms apart judges lateness. But a region's requests wait for the next cut, for 1.5 times the shortest of the last eight gaps between cuts, and up to 150 ms.
A complaint needs 19 late samples, or 1.9 s. Eight slow cuts take about as long. In the failing seed, two of five regions complained, and then all counted themselves as slow.

**Wrong guess.** The failure was gone a few commits later, and 64 seeds of the flapping coordinator passed. But the seed was of the slow disks, and its timing had only been drawn again.

**Fix.** While a quorum of its disks is fast, a region's limit includes its wait for the cut. Without that condition, a network whose disks are all slow could move the role too. Forty seeds of the scenario then had at most 337 ms.

**Test.** `FailoverDeadlineTest.coordinatorThatDegradedWhileIdleLosesTheRole`, in which eight slow cuts precede the first sample.
