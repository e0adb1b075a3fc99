# An ID was refused after a process had saved it at the successor

**Found by** one run of `conformance-faults.test.ts`.

**Symptom.** A home with fast clocks proved an ID absent, and was retired. A command with `--region` paid the ID at the successor, and a later command refused it in an
outage.

**Cause.** [The earlier fix](bug-absence-masks-later-send.md) voids an absence by the network epoch that the sender has verified. A new process that names the successor
can send before it has verified the retirement. We inferred this from the code; the test below then gave the same answer.

**Fix.** The records hold the lowest and highest cluster that a bank has used in each epoch, and absences count only while those are equal. Taking the epoch from the
voters' states would have left a race with their next push.

**Cost.** Two records for each process, bank and network epoch.

**Not settled.** A sender whose verified epoch is below the highest in the files voids no absence of that epoch. We do not know whether a client can reach that state.

**Tests.** `SuccessorRefusalTest.doesNotRefuseAnIdThatWasSavedBeforeTheRetirementWasVerified`.
