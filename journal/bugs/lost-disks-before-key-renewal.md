# Fault runs on a slow machine stopped regions for good, and did not say why

**Found by** runs of `rolling-disks.toml` on a busy machine, and of `lost-disks.toml` on 3 cores. The logs of the latter were not kept.

**Symptom.** One region or all gave no receipt again, although every process ran.

**Cause.** We repeated `lost-disks.toml` with logs. One of four runs on 3 cores stopped Frankfurt, which has 7 voters and f = 2:

| second | event |
| --- | --- |
| 5 | A voter loses its disk. Its next process starts at 7. |
| 19 | That JVM has started. It installs a snapshot at 25, and reports its lost keys at 28. |
| 36 | Its renewal is not yet certified. Two more voters get old disks. |
| 60 | Both learn from their peers that their logs lack votes, and wait for a quorum without them. Four voters remain, of the five that it needs. |

Three voters were faulty at once, which is [outside the promises](../../docs/promises.md#assumptions). Letting the two vote could certify a second batch at one height.
On 2 cores, starts took up to a minute. In the run whose logs we read, Sydney and Frankfurt both exceeded f in this way, so no majority of regions remained.

**What an operator sees.** `/readyz`, `kestrel_voting`, the quorum margin and `kestrel status --wait` all use one value, which needs the key that the certified configuration lists. None reports a recovery before the renewal.
`kestrel bench` fires its events by the clock and waits for no signal.

**Fix.** The run fails as before, and now names the voters that exceed f. Postponing an event until the recovery would have changed the workloads' timing, and hidden a slow recovery.

**Cost.** None.

**Tests.** `ReportFilesTest.namesTheVotersOfARegionWithMoreThanFUnrecoveredDisks`. `DiskRecoveryTest` holds a renewal back, and also replaces eight disks, each at the first report of the previous recovery. It passed without a change.
