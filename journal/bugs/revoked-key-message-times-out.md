# A gateway answered ISO 20022 messages with 504 after its key was revoked

**Found by** an independent, model-run test of the gateway's routes after a revocation.

**How it showed.** `/v1/iso20022/match` answered 504, which tells the caller to repeat it, instead of 403. So did a pacs.002, a pacs.004, a pacs.028 and a payment that the cached directory could not route.

**Cause.** A failed read left its transaction pending, and its error code was discarded. Only submissions determined the status of a pending message.

**Fix.** `MessageService.Answer` has the codes of the failed reads. They determine the status of a message that made no submission, so a throttled read is now 429 and an unavailable one 503, as on the JSON routes.

**Test.** `Iso20022Test.deniesEveryMessageOnceItsKeyIsRevoked`.
