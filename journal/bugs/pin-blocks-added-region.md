# With a pin, no replica could join once the genesis region was gone

**Found by** an independent, model-run test of regions.

**Symptom.** After the only region of the genesis was retired, a learner and a voter with an empty disk stayed at `ledger_size=0` if `pins.txt` was beside the genesis. Without the file both voted within 5 s.

**Cause.** The replica jumped to the pinned epoch and stored no proof up to it. The addition of its own region was signed in one of those epochs, so it could never verify that, and trusted no region that was running.

**Fix.** When a peer claims an addition of an epoch that the pin skips, `SkippedProofFetcher` follows the proofs up to that epoch. It stops once the added region is known, also from a snapshot.
A replica also read only the first 256 additions from a peer. That limit now counts only the additions that it cannot verify.

**Cost.** While no genesis region answers, a pin does not spare the epochs before the addition.

**Test.** `RetiredGenesisClientTest.pinnedVoterFindsTheSuccessorAfterLosingItsDisk`.
