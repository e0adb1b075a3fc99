# A new client's read was stale in a healthy network

**Found by** `GuideTest` and `ArchiveCommandTest`, while the host withheld 60% of the CPU time.

**Symptom.** A command failed with "may be stale: no quorum of the region confirmed it, and it was last complete 0 s ago".

**Cause.** A read waited 4 s for its confirmation, counted from its start. A new client's connections used up that time, so it took the longest prefix as soon as voters were connected, and never asked them to confirm.
A confirmation that took over 4 s had the same result, although the voters reported new batches throughout. Both give that message in a simulation. Which one the three runs had is not known.

**Fix.** Only time with connected voters counts, and a late timer adds nothing. While the executed time of f + 1 voters of the home has advanced in the last 2 s, the timeout is 12 s.
A first version compared that time with the client's clock, and so also waited for a halted home whose chain time was ahead. A lost quorum still ends the wait at once.

**Cost.** A home that executes but confirms nothing gives a stale answer after 12 s instead of the 4 s that 0.4.0 promised. A call with a shorter timeout then fails.

**Test.** `FreshnessTest.waitsFourSecondsForAHomeThatExecutesNothing`, `confirmsTheFirstReadAfterSlowConnections` and `waitsForASlowConfirmationWhileTheHomeExecutes`.
