# A region on a thin link can recover late (open)

**Found by** 50 seeds of `ThinLinkTest` on both transports, on commit `244449cf`. The other 99 runs passed.

**Symptom.** With seed 5 and datagrams, the returning region's receipts still took 1.3 s after the 20 allowed periods of 2 s. They were in time after 23.

**Cause.** Not traced. After [the earlier fix](thin-link-never-recovers.md), four runs already needed 16 to 19 periods, and later changes have shifted each seed's schedule.

**Fix.** Not tried.

**Test.** None fails now. At commit `bc0a03ad`, seeds 2 to 26 pass with datagrams, seed 5 included. That does not show a fix, since only one seed in 50 had failed. `-DwideArea.seeds=100` searches for another.
That search preceded the ID runs. Afterwards seed 5 failed once, untraced, with the simulator's small ranges. The test [now uses the default ranges](../test-changes.md); pass `SimulatedStorage.SETTINGS.runLayout()` to try that case.

**Later.** The test has the small ranges again. At commit `37c30b18`, after [changes to the repair](../round-cost.md), seeds 1 to 21 with datagrams and seeds 1 and 16 with TCP need 7 to 11 periods of the 20.
That spread is far narrower than before, but 23 runs cannot exclude one failure in 50. Three simultaneous runs exhausted a heap of 11 GiB, and were repeated one by one.
