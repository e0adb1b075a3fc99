# A gateway signed an expired submission again after another had refused its ID

**Found by** an independent, model-run test of the clients on real processes.

**Symptom.** One gateway sent a transfer of a suspended bank. A second gateway of the profile proved the ID absent, and refused it. After the suspension the first paid it.

**Cause.** A refusal cancelled only submissions with a record of their wait. One that had left at once had none, and could be signed again after its proof of absence, an early expiry or a retirement.
One that waited for a look-up got its record only afterwards.

**Fix.** A refusal records the ID's latest expiry, and no submission with a request up to that expiry is signed again. Reading the wait counter at each first send would do the same, at the price of a look-up per transfer.
A wait is recorded before its look-up.

**Cost.** A refusal that follows a look-up or an expiry waits for a sync.

**Tests.** `OpenSubmissionTest.doesNotSignAnExpiredSubmissionAgainAfterAnotherProcessRefusedItsId`.
