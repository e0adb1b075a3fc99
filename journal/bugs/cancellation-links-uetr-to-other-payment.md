# A look-up of a cancelled UETR shows another payment as saved

**Found by** reading the code, as noted in [payment identity](../payment-identity.md).

**Symptom.** A bank cancels a payment that has a new UETR and the `TxId` of a settled payment with another amount. The cancellation reports the conflict, but a later look-up of the UETR reports the settled payment as saved.

**Cause.** The cancellation's entry adds the UETR to the settled payment, and stores no content that a look-up could compare.

**Fix.** A cancellation with a `Transfer` and two keys has a digest of that content as its details hash. Java, TypeScript and the replicas compare it like a resend's content. A cancellation by keys alone states only that they name one payment.

**Cost.** 32 bytes. Release 0.4.0 ignores the digest.

**Test.** `ConflictingCancellationTest`, `payment-identity.test.ts` and the key vectors.
