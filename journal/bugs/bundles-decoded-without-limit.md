# A lying follower could occupy the replica thread with well-formed bundles

**Found by** an independent, model-run reading of the ordering code.

**Symptom.** None was shown on real processes. Only the transport's 256 MB/s bounded the bundles that a replica decoded.

**Cause.** The cache of compact proposals and the pool each decode a bundle before a budget applies, and a voter that checks nothing ahead charges no budget at all.

**Fix.** A peer's bundles beyond 32 MiB a second are dropped undecoded. A correct sender repeats the requests, and a voter asks for the whole proposal.

**Cost.** One voter can pass on about 150,000 transfers a second. Beyond that, latency rises.

**Test.** `FloodingPeerTest.wellFormedBundlesStayWithinABudgetOfThePeer`.
