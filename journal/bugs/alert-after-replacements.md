# Replaced replicas made an alert accuse healthy voters

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With two former voters still running and scraped, `KestrelVoterNotVoting` fired for voters that voted.

**Cause.** Voters send health reports only to members, so a former or future member saw all of them as silent, and the alert counted its opinion.

**Fix.** Only a member exports its view of the voters.

**Tests.** `FormerMemberTest.replacedReplicaExportsNoViewOfTheVoters`.
