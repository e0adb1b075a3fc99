# Clearing system codes were case-sensitive

**Found by** a model-run review, before release.

**Symptom.** `usaba:1` and `USABA:1` could belong to two banks, and a message would find only one spelling.

**Cause.** `AgentId` kept the text as given.

**Fix.** Parsing converts the code to upper case, and decoding rejects any other.

**Test.** `AgentIdTest`.
