# One lying voter made a replacement look cancelled or finished

**Found by** an independent, model-run test of lying replicas.

**Symptom.** A voter that omitted learners and retiring members from its view caused "was cancelled" for a change that then took effect, and "can be switched off" for a replica that had erased no key.

**Cause.** `getMembership` returned the first replica's answer.

**Fix.** `MembershipPoll` asks all voters, and returns a state only if f + 1 report it identically. Correct voters may differ in who responds, in a wait reason and in the ledger size, so each of those needs f + 1 of its own.
Every operator's command and the dashboard use this poll. A command's progress also needs a current read.

**Cost.** A view needs f + 1 voters of some region, where one sufficed. A hung voter can delay it by 1 s, and a lost quorum by 4 s.

**Test.** `LyingVoterOperatorTest.falseViewDecidesNothing`.
