# An idle gateway answered a large message with 429

**Found by** an independent, model-run test of the gateway.

**Symptom.** Every attempt of a pacs.028 with 33,000 transactions got 429, which tells the caller to retry.

**Cause.** The message fits the body limit, but exceeds the limit of 32,768 open transfers by itself.

**Fix.** Any body with more transactions gets 413, with its count and the limit.

**Test.** `rejectsAMessageAboveTheOpenTransferLimit` in `Iso20022Test`.
