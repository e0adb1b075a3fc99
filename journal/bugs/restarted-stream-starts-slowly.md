# A restarted stream began with its smallest window

**Found by** `ExchangeSimulationTest.regionWithManyGapsRecoversSoonAfterThrottleEnds`, when other fixes changed its schedule. On 0.4.0 the test's seed passed, and 1 of 12 seeds missed its limit of 4 s.

**Symptom.** After a throttled link had recovered, its region needed up to 4.4 s for a receipt.

**Cause.** The link had dropped batches, so the stream stopped at a gap, and the relay restarted it. The sender took the standstill for the link's rate, and began with 16 batches. The window then needed five round trips to cover the backlog.

**Fix.** For half a lease, a restarted stream keeps the window that it had when its subscriber last advanced, up to 64 batches.

| seeds 1 to 12, simulated | mean | worst |
| --- | --- | --- |
| 0.4.0 | 2.8 s | 4.2 s |
| before this fix | 2.9 s | 4.4 s |
| with it | 2.0 s | 3.8 s |

**Cost.** A restart can send up to 48 more batches at once over a link that has become thinner.

**Test.** The same one, unchanged.
