# One lying voter made a refused retirement take effect

**Found by** an independent, model-run test of lying replicas.

**Symptom.** `region retire` was refused without a warning, and the region was retired minutes later.

**Cause.** Failures were counted by their error code, and the last voter's was returned, so a liar could choose the result code `sequence_used`. That passed the unsigned dry run, and the liar received the signatures. One acknowledgement passed it too.

**Fix.** Failures count together only if their result code and home cluster match as well. A dry run passes on f + 1 acknowledgements. If the texts of a rejection differ, the operator sees each; correct voters' texts contain times and counts, so requiring equal ones could turn a rejection into a timeout.

**Cost.** A dry run takes f + 1 round trips.

**Test.** `LyingVoterOperatorTest`: `falseResultCodeDoesNotReplaceTheRejection`, `falseAcknowledgementDoesNotPassADryRun` and `falseExplanationDoesNotHideTheTrueOne`.
