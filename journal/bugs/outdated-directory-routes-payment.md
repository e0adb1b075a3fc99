# Payments were routed by an outdated directory

**Found by** an independent, model-run test of ISO 20022 messages.

**Symptom.** A retry in an outage paid a BIC's former bank. A newly listed branch was paid to its head office. An unlisted `InstdAgt` was paid to the `CdtrAgt`.

**Cause.** The SDK holds a retry until it can send it, whatever the age of its route, and a file read the directory once. Only a refusal was confirmed by a current read, not the fallback to a head office. Any listed agent of a side satisfied the check.

**Fix.** `BankClient.submitWhile` signs a request only while a condition holds: a directory of at most 5 s gives the same accounts. Files refresh it as the gateway does. A route that relies on an unlisted identifier is confirmed by a new read. The agent that names the bank must be listed.

**Options.** A deadline of the directory's remaining seconds would resubmit every payment whose receipt takes longer.

**Cost.** A current read for each message with an unlisted identifier or payee's account. If a route changes while its transaction waits, that is pending, and the repeat pays it.

**Test.** `ResubmissionTest.sendsNoHeldRetryWhoseConditionHasFailedMeanwhile`, `Iso20022Test.paysANewlyListedBranchAndNotItsHeadOffice` and `refusesAgentThatDisagreesWithItsAccount`.
