# The balance index kept the sums of refuted entries

**Found by** an independent, model-run test of the core.

**Symptom.** After two replicas had each recovered from a divergence by a jump, a client accepted a past balance of 4000.00 where 7000.00 was right.

**Cause.** The index compared itself with the entries only at a start, and could save wrong sums under the frontier of the repaired entries.

**Fix.** The entry store has a revision, which changes whenever a file is quarantined or refuted entries leave its memory. The index answers and saves only under the
revision that it was built from, and otherwise starts again. Its state has version 2, because one of version 1 may already be wrong.

**Cost.** Each replica rebuilds the index once after the upgrade, and after each damaged segment. Until then it refuses old balances of busy accounts, and clients ask
other voters.

**Tests.** `BalanceIndexTest.rebuildsOnceItsEntriesAreRefuted`.
