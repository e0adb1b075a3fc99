# Merging a group's files dropped a valid signature

**Found by** an independent, model-run test of groups.

**Symptom.** After a key rotation, a fully signed group failed with `signer_key_revoked`, by the order of the files.

**Cause.** A merge kept the last signature of each bank.

**Fix.** Two signatures of one bank under different keys are an error, before anything is sent. Only the ledger knows which key is active.

**Second fix.** That error also met the repeat of a group that 0.4.0 had submitted from such copies, and a read of its state. A read now uses any copy, and so does a submission once the group has an entry.

**Cost.** That bank must sign the older copy again.

**Test.** `SettlementTest.refusesToMergeSignaturesOfOneBankUnderTwoKeys`, and `SettlementRoutesTest.repeatsARecordedGroupWhoseCopiesHaveOneBanksSignaturesUnderTwoKeys`.
