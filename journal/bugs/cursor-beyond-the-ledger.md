# `ledger follow` accepted a cursor beyond the ledger

**Found by** an independent, model-run test.

**Symptom.** With `--after 999999:NETWORK` on a ledger of 16 entries, the command skipped every entry up to that position, and `--once` exited with 0.

**Fix.** A cursor at or beyond the size of a current ledger is an input error. A stale ledger may be shorter than the cursor, so the command still waits then.

**Test.** `RecoverCommandTest`.
