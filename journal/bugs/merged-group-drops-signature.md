# Merging a group's files dropped a valid signature

**Found by** an independent, model-run test of groups.

**Symptom.** After a key rotation, a fully signed group failed with `signer_key_revoked`, by the order of the files.

**Cause.** A merge kept the last signature of each bank.

**Fix.** Two signatures of one bank under different keys are an error, before anything is sent. Only the ledger knows which key is active.

**Cost.** That bank must sign the older copy again.

**Test.** `SettlementTest.refusesToMergeSignaturesOfOneBankUnderTwoKeys`.
