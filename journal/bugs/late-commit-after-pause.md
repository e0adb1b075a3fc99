# A late commit was paid after a region had failed during the home's pause

**Found by** an independent, model-run test of the core, on real processes.

**Symptom.** The payee's home was 8 s slow, and paused while another region failed. From then on it paid commits that were sent 4 s after their deadlines. Nobody lied.

**Cause.** For a region that was silent for 5 s, `MajorityClock` extrapolated the last headers from their arrival, as if they had taken at most 500 ms. The paused home had received them 10 s late.

**Fix.** A silent region has the same bound as any other: the time since the own batch that its header imports. Those samples are kept, since the own batches are pruned during a long outage.

**Cost.** The home's pause stays in that bound until the region returns. While a further region's clocks are fast, a request that arrives within the pause's length of its deadline waits and fails.

**Test.** `LateRequestTest.lateCommitFailsAtASlowHomeThatWasPausedWhenARegionFailed`.
