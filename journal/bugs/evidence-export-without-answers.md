# `evidence export` exited with 0 when it could ask no voter

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With all voters down, its output and exit code were those of a region without evidence.

**Cause.** A voter that did not answer counted as one without accusations, and so did a claim whose proofs timed out.

**Fix.** The command exports what it can, names those voters, and exits with 1. A voter whose own equivocation it has just proved is exempt, since operators cut that one off.

**Cost.** A liar can make the command exit with 1, but cannot keep it from exporting.

**Test.** `HealthReportingTest.answersWithoutAQuorumAreNeitherCurrentNorComplete`.
