# The daily `backup verify` passed a damaged backup

**Found by** an independent, model-run review of the manual's warnings.

**Symptom.** With `--state-directory` it printed "The backup is valid" for a backup with a damaged old segment. The manual advised a full run each month.

**Cause.** It checked only that the audited files exist.

**Fix.** It compares every frame of those segments and proofs with its checksum, on all cores and without decoding entries. A rotating sample was rejected, since a damaged backup would still pass on most days.

**Second fix.** A segment that another valid one had overwritten passed its checksums. The Merkle nodes that the blocks store must now lead to the snapshot's, which still needs no entry to be decompressed.

A changed `configurations/locations` still passes, and rightly: it only indexes the proofs, which are all read, and a restore writes it anew.

**Cost.** Each run reads the whole backup once. That was not timed at scale.

**Test.** `IncrementalVerificationTest`, `BackupCommandTest.losesNoProofByDamagedLocations`.
