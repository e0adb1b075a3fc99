# Leaders handed over for a request that no quorum could check

**Found by** an independent, model-run test of the fix for [moved banks](moved-bank-stalls-successor.md).

**Symptom.** After a retirement, the only voter of the successor with every ID ran 0.2.0. While a moved bank submitted, the leader changed 57 times in 45 s, and other banks of both regions waited up to 1.5 s.
In the simulator, a request that was admitted just as a crash left one complete voter delayed the other region too.

**Cause.** A leader with a gap in its ID index handed over for each request that it could not propose. Leadership so returned to the complete voter, whose batch got no quorum.

**Fix.** It hands over only if f + 1 responsive voters announce no gap. Otherwise it proposes batches without the request, and the at most f voters that suspect it cannot replace it.

**Cost.** A voter also announces a gap if it lacks only a moved bank's IDs. If a leader lacks other banks' IDs too, such voters replace it after a leader timeout instead of at once.

**Test.** `ReturningVoterTest.leaderWithAGapKeepsOrderingWhileNoQuorumCanCheckAnAdmittedRequest`.
