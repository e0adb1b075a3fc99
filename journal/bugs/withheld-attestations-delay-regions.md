# A liar beside two backfilling voters delays other regions

**Found by** a model-run review of the [halt by partial attestations](partial-attestations-halt-region.md), and shown only in the simulator.

**Symptom.** Two of four voters have a gap in their ID index. A third responds to peers and clients, but withholds its votes and attestations. With two regions, a receipt in the other one took 1.84 s.

**Cause.** The liar announces no gap, so clients submit and leaders with a gap hand over. The complete voter then proposes requests that get no quorum, and its view ends by a timeout.

**Fix.** With [certified ID runs](../id-runs.md), backfilling voters need no attestations. The delay remains possible until they have the filters and the newest entries. To remove that too, voters would have to count attesters by the attestations that they receive, and not by announcements.

**Test.** `ReturningVoterTest.voterThatWithholdsAttestationsFromTwoVotersWithGapsDelaysNoOtherRegion`. Its variant without filters is expected to fail, as is `quorumAcceptsWritesWhileTwoOfItsThreeVotersLackTheFilters`.
