# A group that had read as expired read as pending

**Found by** an independent, model-run check of clients' records under random load.

**Symptom.** `pending`, with `"stale": false`, while the group's late submission was recorded as failed.

**Cause.** A voter answered "no position" for any matching entry beyond the read's prefix.

**Fix.** Such an entry counts only if it settled. Otherwise the answer is that for an absent group.

**What remains.** `expired` follows the voter's network time, which the read's size does not bound. So a liar and a voter that lags only in time can still say `pending`.

**Cost.** None.

**Test.** `ExpiredGroupTest`.
