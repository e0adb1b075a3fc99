# `ledger follow` wrote NUL bytes after a truncation

**Found by** an independent, model-run test of the public interfaces.

**Symptom.** After logrotate's `copytruncate`, the next line began with as many NUL bytes as the file had held.

**Cause.** It wrote at its old offset.

**Fix.** It appends with `O_APPEND`. The manual says how to rotate.

**Cost.** None.

**Test.** `EntryLineFileTest.appendsAtTheEndOfAFileThatWasTruncated`.
