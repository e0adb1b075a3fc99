# A region on a thin link can recover late (open)

**Found by** 50 seeds of `ThinLinkTest` on both transports, on commit `244449cf`. The other 99 runs passed.

**Symptom.** With seed 5 and datagrams, the returning region's receipts still took 1.3 s after the 20 allowed periods of 2 s. They were in time after 23.

**Cause.** Not traced. After [the earlier fix](thin-link-never-recovers.md), four runs already needed 16 to 19 periods, and later changes have shifted each seed's schedule.

**Fix.** Not tried.

**Test.** None fails now. At commit `bc0a03ad`, seeds 2 to 26 pass with datagrams, seed 5 included. That does not show a fix, since only one seed in 50 had failed. `-DwideArea.seeds=100` searches for another.
That search preceded the ID runs. Afterwards seed 5 failed once, untraced, with the simulator's small ranges. The test [now uses the default ranges](../test-changes.md); pass `SimulatedStorage.SETTINGS.runLayout()` to try that case.

**Later.** The test has the small ranges again. At commit `37c30b18`, after [changes to the repair](../round-cost.md), seeds 1 to 21 with datagrams and seeds 1 and 16 with TCP need 7 to 11 periods of the 20.
That spread is far narrower than before, but 23 runs cannot exclude one failure in 50. Three simultaneous runs exhausted a heap of 11 GiB, and were repeated one by one.

## One cause, traced

After the log's batches were packed, seed 1 with TCP never recovered, most likely because its schedule had shifted. When the relay's stream stalled for a second, ranks 1 and 2 fetched from other regions.
Their own few echoes showed an idle link, so they asked early and for the most batches. Each answer duplicated the stream, which stalled it again.
One answer took 14 s, and as the replica's only open fetch it kept that replica from fetching locally. The region then lacked a current quorum, and replaced seven leaders.

While its relay reports a full link, a later rank now asks for at most 64 batches, and drops such a fetch once a local peer is ahead of it. That seed recovers again.
Making it also wait longer failed one seed of `RegionReturnTest`, with 5.19 s: a withholding relay reports a full link too. Dropping the fetch alone did not recover the seed.
Whether this was also the cause of the earlier failures is not known. The remaining 20 s are the backlog at half a chain's rate.
Both rules now use the report for the link from the source's region, since the chain's own [slowed the catch-up through a third region](partial-partition-never-catches-up.md#a-regression).
