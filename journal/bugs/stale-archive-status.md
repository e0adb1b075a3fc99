# `archive status` succeeded in a region that had missed a change

**Found by** an independent, model-run test.

**Symptom.** A region was down during `archive set`, and came back cut off. `archive status` exited with 0 while all its voters used the former store, which the manual then lets the operator delete.

**Cause.** The command showed the voters' own reports, and no voter knows what it has missed.

**Fix.** It first makes a current read. If that is stale, or a voter stays below its size for 3 s, the voter has a problem.

**Test.** `StaleArchiveStatusTest`.
