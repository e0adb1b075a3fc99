# A new connection's first stale read could have an age of 57 years

**Found by** an independent, model-run reading of the SDK.

**Symptom.** The voters' ledgers grew while the read was open, and its age counted from 1970.

**Cause.** `LedgerAge` kept only each voter's latest claim, which was of a longer ledger than the answer.

**Fix.** It keeps each voter's first claim too. If even those are of a longer ledger, the age is still too high, but never too low.

**Tests.** `FreshnessTest.givesTheAgeOfAFirstAnswerThatLaterStatesHaveOvertaken`.
