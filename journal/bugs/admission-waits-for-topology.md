# A new client could not pay while a change of regions was unproved

**Found by** the cases of `SuccessorRefusalTest` for upgraded networks, when they were restored.

**Symptom.** While the voters gave no proof of a retirement, a new client of the successor timed out. A running client paid.

**Cause.** The admission check waited until every reported change of the clusters was verified. Only its rejection depends on that.

**Fix.** The check starts at once. A rejection during an unverified change is ignored, and the check is repeated.

**Cost.** None. `HomeSearchTest.appliesNoRetirementFromBeforeARecovery` required the refusal that this bug caused; it now requires a receipt of the original home.

**Test.** `SuccessorRefusalTest`, for both kinds of network.
