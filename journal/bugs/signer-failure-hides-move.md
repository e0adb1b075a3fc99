# A client whose signer failed during a move never followed it

**Found by** an independent, model-run test of the SDK.

**Symptom.** Every transfer ended as unknown with `WRONG_REGION` until a restart.

**Cause.** The poll for the bank's home took any permanent failure as the key's rejection, also `SIGNER_FAILED`.

**Fix.** Only `KEY_REVOKED` ends the polls. Any other failure is repeated after 1 s.

**Cost.** A key that stays unknown makes one poll a second after a move.

**Test.** `BankMoveTest.followsAMoveDuringWhichTheSignerFailed`.
