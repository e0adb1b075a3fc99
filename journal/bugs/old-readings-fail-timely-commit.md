# A timely commit failed just after a long partition

**Found by** an independent, model-run reading of the code, and then shown in the simulator. No release had it.

**Symptom.** The regions were cut off from each other for 74 s. A commit that was sent 2.5 s after the partition's end, and 1 s before its deadline, waited until the reservation had expired.

**Cause.** A [reading of a region's clocks](late-commit-under-foreign-liars.md) counts until that region's chain is a minute newer. So the first batch after a long absence ends all readings at once.
The home then takes that region's time to be 15 s later, until its next regular query, for up to 5 s.

**Fix.** While a chain returns, an unanswered query to one of its voters is repeated after 1 s. The bounds themselves are unchanged.
Keeping the old readings would also have helped, but they are too low if the clocks have stepped ahead meanwhile.

**Cost.** At most five more queries to each voter of a returning region. Requests with deadlines still wait for the return's batches and one round trip, about 2 s in the simulator.

**Test.** `LateRequestTest.timelyCommitSucceedsJustAfterALongPartition`. One of its five phases fails without the fix.
