# A TypeScript call with a cancelled and a saved ID waited for its timeout

**Found by** an independent, model-run reading of the client.

**Symptom.** Another process refused one ID of a waiting call. The call got receipts for the others, and returned them only at its timeout.

**Cause.** `Submission` ended when all IDs were saved, or when all were cancelled.

**Fix.** It ends when every pending ID is cancelled.

**Tests.** `bank-client.test.ts`: "ends a call once each of its IDs is saved or cancelled".
