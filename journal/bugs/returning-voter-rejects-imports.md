# Voters of a returning region rejected a correct leader's imports

**Found by** an independent, model-run test, in the logs of one run: `agreement_proposal_rejected`, with "unknown, pruned".

**Symptom.** In the simulator, it appeared in all four returns after 35 s, with one voter down and a slow leader. The region had receipts after 4.8 to 5.8 s. Eight returns after 12 s did not have it.

**Cause.** A voter has jumped to a snapshot, and the leader has not. The leader's proposal imports headers below that snapshot, which the voter cannot check.

**No change.** The voter can never vote for that proposal, so it asks for another leader, and that is all that a rejection does. Waiting instead would only delay the change by a timeout. It is no hang.

**Test.** `RegionReturnTest` has the deadlines of a return. None asserts this rejection.
