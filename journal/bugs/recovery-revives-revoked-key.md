# A key whose revocation a recovery lost pays again

**Found by** an independent, model-run review of the manual's warnings.

**Symptom.** A key was revoked after the last entry that a recovery kept. It pays in the new network until the operators repeat the revocation.

**Cause.** The new network starts from the kept state, and accepts payments at once. Only the order of the manual's steps guards it.

**Open.** No fix was tried. The signed recovery could list revocations and suspensions, which needs a new genesis format.

**Test.** `RecoveredBankTest.keyWhoseRevocationWasLostPaysNothing`, an expected failure.
