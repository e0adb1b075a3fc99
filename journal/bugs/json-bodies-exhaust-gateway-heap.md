# Nested JSON arrays exhaust a gateway's heap

**Found by** an independent, model-run test of the fixes of 0.3.0.

**Symptom.** With a heap of 256 MiB, four bodies of 2 MiB from a caller with the token leave calls unanswered. The gateway recovers.

**Cause.** `TransferParser` built the whole tree before any check. Its parser also cached keys of up to 50,000 characters across calls.

**Fix.** Parsing ends after 65,536 tokens, where a full batch has 57,349, or at a key of over 256 characters. The trees of all calls share 24 MiB, for which a call waits.

**Cost.** At most four large bodies are parsed at once.

**Tests.** `TransferParserTest`.
