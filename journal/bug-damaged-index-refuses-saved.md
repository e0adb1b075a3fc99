# The TypeScript client trusts a damaged index (open)

**Found by** an independent, model-run test of the fixes of 0.3.0.

**Symptom.** With 4 KiB of an index run zeroed, a fifth of the saved IDs were refused in an outage.

**Cause.** The runs of `IdIndex` have no checksum.

**Fix.** Not tried yet: add one per page, and rebuild a bad run from the log.

**Tests.** None yet.
