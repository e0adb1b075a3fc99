# A look-up contradicted a corrected resend

**Found by** an independent, model-run test of the clients.

**Symptom.** A resend added a key with wrong content, and was then corrected and saved. The look-up of that key stayed a conflict.

**Cause.** A look-up took the content of the key's duplicate entry, and only a UETR had a correction.

**Fix.** A look-up follows the correction, and both clients record one for any added key. The TypeScript client lacked that at first, which a model-run review found.

**Cost.** One more entry for a corrected alternate ID, and one more read for the look-up of a conflict.

**Test.** `PaymentIdentityTest.lookupAgreesWithACorrectedResend`, and "records the correction of an added alternate ID" in `payment-identity.test.ts`.
