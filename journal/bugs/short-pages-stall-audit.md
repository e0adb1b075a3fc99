# One lying voter slowed a live audit to ten entries a second

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A voter answered each request for a range with one genuine entry, just before the failover timeout. An audit of 3,000 entries then ran for minutes.

**Cause.** Every range went to the same voter, and a short page is valid.

**Fix.** After a short page, the next range goes to the next voter. So does each further page of the membership history. Feeds and statements already spread their pages.

**Cost.** None.

**Tests.** `PagedReadTest.asksAnotherVoterAfterAShortPage`.
