# A look-up showed an entry beyond the prefix that it named

**Found by** an independent, model-run test: 256 of 3,000 look-ups that raced their submission.

**Symptom.** `findOutcomes`, `findTransfers`, `findEntries` and the gateway answered with an entry at position 947, and a `ledger_size` of 2. The outcome was right, but the answer was true of no prefix.

**Cause.** A voter proves an entry under its newest checkpoint, while the answer named the checkpoint of the read's start. Only `findTransfer` corrected that.

**Fix.** An entry beyond the read's checkpoint makes its own checkpoint the answer's, and the absent keys are asked for again, since that prefix may hold them.

**Rejected.** Reporting such a key as absent from the earlier prefix. That is true, but withholds a receipt that the client has verified.

**Tests.** The two whose names start with `lookup` in `ReadTest`. A race in the simulator did not reproduce it, since a reader's two calls are too close there.
