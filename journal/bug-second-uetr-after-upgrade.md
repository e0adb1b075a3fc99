# A second UETR counts as paid if 0.2.0 added the first (open)

**Found by** an independent, model-run test of the fixes of 0.3.0.

**Symptom.** A new payment with the same `TxId` and content is `ACSC`, with a warning, and is not paid.

**Cause.** 0.2.0 recorded no claim for the added UETR, so the new one wins it in `RowSubmitter`.

**Fix.** Not tried yet: search the feed for an earlier claim of the `TxId`.

**Tests.** None yet.
