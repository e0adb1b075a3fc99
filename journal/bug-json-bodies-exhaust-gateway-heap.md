# Nested JSON arrays exhaust a gateway's heap (open)

**Found by** an independent, model-run test of the fixes of 0.3.0.

**Symptom.** With a heap of 256 MiB, four bodies of 2 MiB from a caller with the token leave calls unanswered. The gateway recovers.

**Cause.** `TransferParser` builds the whole tree before any check.

**Fix.** Not tried yet: limit the token count.

**Tests.** None yet.
