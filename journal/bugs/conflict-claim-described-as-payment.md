# A conflict names a claim's position as that of a payment

**Found by** an independent, model-run test of recent fixes.

**Symptom.** A transaction was rejected for its `TxId`, and resent with a UETR. Its `AM05` said "recorded with other content at position 1140", although the other payment was at position 14.

**Cause.** The resend's UETR leads to the `conflict` claim, which was described like a payment.

**Fix.** The message says that the rejection is recorded at that position.

**Test.** `EditedFileTest.describesConflictClaimAsARejection`.
