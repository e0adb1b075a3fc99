# The daily `backup verify` passed a damaged backup

**Found by** an independent, model-run review of the manual's warnings.

**Symptom.** With `--state-directory` it printed "The backup is valid" for a backup with a damaged old segment. The manual advised a full run each month.

**Cause.** It checked only that the audited files exist.

**Fix.** It compares every frame of those segments and proofs with its checksum, on all cores and without decoding entries. A rotating sample was rejected, since a damaged backup would still pass on most days.

**Cost.** Each run reads the whole backup once. That was not timed at scale.

**Test.** `IncrementalVerificationTest`.
