# One faulty voter gave a stale read an age of 57 years

An independent, model-run test of the verifiers and client stores found it. Two of four voters were down, and a third had restarted with an empty disk.

**Cause.** The age came from the (f + 1)-th latest claim of the responsive voters, which was the empty one's 0.

**Fix.** `LedgerAge` keeps each voter's latest claim after it fails, and the time that held for the connection's earlier answers. Ignoring claims of 0 would have let a single liar understate the age.

**Cost.** None.

**Test.** `FreshnessTest.givesTheAgeAlthoughOneOfTwoRemainingVotersClaimsNoTime`.
