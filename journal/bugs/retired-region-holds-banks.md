# A retired region that ran again kept its banks from the successor

**Found by** an independent, model-run test of membership changes on real processes.

**Symptom.** A region returned without knowing of its retirement. With the other regions 200 ms away, each `transfer submit` of its banks ended with `not_ordered`.

**Cause.** `Router` took a confirmed configuration as evidence that the home was not retired. Voters that have missed their retirement still hold their keys, and confirm it.

**Fix.** Only a home that accepts writes ends the [search of the other regions](successor-never-found.md), which also has the cost.

**Test.** `HomeSearchTest.findsADistantSuccessorOfAHomeThatIsUnawareOfItsRetirement`.
