# A gateway signed an expired submission again after another had refused its ID

**Found by** an independent, model-run test of the clients on real processes.

**Symptom.** One gateway sent a transfer of a suspended bank. A second gateway of the profile proved the ID absent, and refused it. After the suspension the first paid it.

**Cause.** A refusal cancelled only submissions with a record of their wait. One that had left at once had none, and could be signed again after its proof of absence, an early expiry or a retirement.
One that waited for a look-up got its record only afterwards.

**Fix.** No submission is signed again after [a later refusal of its ID](stalled-sync-hides-queued-id.md). A first fix recorded the ID's latest expiry at each refusal, and so covered only IDs that had been sent.
A wait is recorded before its look-up.

**Tests.** `OpenSubmissionTest.doesNotSignAnExpiredSubmissionAgainAfterAnotherProcessRefusedItsId`.
