# A liar beside two backfilling voters delays other regions (open)

**Found by** a model-run review of the [halt by partial attestations](partial-attestations-halt-region.md), and shown only in the simulator.

**Symptom.** Two of four voters have a gap in their ID index. A third responds to peers and clients, but withholds its votes and attestations. With two regions, a receipt in the other one took 1.84 s.

**Cause.** The liar announces no gap, so clients submit and leaders with a gap hand over. The complete voter then proposes requests that get no quorum, and its view ends by a timeout.

**Fix.** None tried. Voters would have to count attesters by the attestations that they receive, and not by announcements.

**Test.** `ReturningVoterTest.voterThatWithholdsAttestationsFromTwoVotersWithGapsDelaysNoOtherRegion`, which is expected to fail.
