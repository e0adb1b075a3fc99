# An ID was refused after a process had saved it at the successor

**Found by** one run of `conformance-faults.test.ts`.

**Symptom.** A home with fast clocks proved an ID absent, and was retired. A command with `--region` paid the ID at the successor, and a later command refused it in an
outage.

**Cause.** [The earlier fix](absence-masks-later-send.md) voids an absence by the network epoch that the sender has verified. A new process that names the successor
can send before it has verified the retirement. We inferred this from the code; the test below then gave the same answer.

**First fix.** The records held the lowest and highest cluster that a bank had used in each epoch, and absences counted only while those were equal. Taking the epoch from the
voters' states would have left a race with their next push. That missed a sender whose verified epoch was below the absence's, as after the deletion of a damaged state file.

**Fix.** The records hold every cluster that a bank has used, whatever the epoch, and a proof of absence adds the retirements that its process has verified.
An epoch's absences count only if all but one of those clusters were retired by then. Writing the sender's home under the files' epoch would have missed a later proof by the retired home.

**Cost.** Two records for each process, bank and home, and one per retired cluster for each sync with an absence.

**Tests.** `SuccessorRefusalTest.doesNotRefuseAnIdThatWasSavedBeforeTheRetirementWasVerified` and `doesNotRefuseAnIdThatWasSavedInAnEpochBeforeItsAbsence`.
