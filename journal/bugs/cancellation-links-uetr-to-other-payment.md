# A look-up of a cancelled UETR shows another payment as saved

**Found by** reading the code, as noted in [payment identity](../payment-identity.md).

**Symptom.** A bank cancels a payment that has a new UETR and the `TxId` of a settled payment with another amount. The cancellation reports the conflict, but a later look-up of the UETR reports the settled payment as saved.

**Cause.** The cancellation's entry adds the UETR to the settled payment, and stores no content that a look-up could compare.

**Open.** No fix was tried.

**Test.** `ConflictingCancellationTest`, an expected failure.
