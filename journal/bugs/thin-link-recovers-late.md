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

## What the remaining time is

At commit `7f186744`, seven further seeds with datagrams at 1.5 times the rate needed 7 to 10 periods, and one with TCP 10. None failed to recover.

At 1.3 times, seed 1 carries the load without an outage on both transports. After the outage, neither run was back to its normal latency in 40 s.
Headers, feedback and statuses leave the batches only about 1.15 times the chain's rate, and 1.33 times on the faster link. So each second of backlog takes 7 s or 3 s to clear, and no repair can clear an outage of 3 s much faster than in 10 s.
With datagrams, the region accepted writes again 12 to 14 s after the outage, and with TCP after about 40 s.

A trace of each delivery with TCP showed two further losses, of about 2 s each. Removing either did not help seed 2 at 1.5 times, which needed 10 periods before.

| loss | attempt | periods |
| --- | --- | --- |
| The sender's lease expires in the outage. The next one repeats about 80 batches that the tunnel still holds. | An expired lease keeps its position for 4.5 s, and rewinds only if the subscriber does not advance. | 11 |
| The tunnel delivers slowly for 3 s, probably because it takes the outage's retransmissions for congestion. | It ignores the feedback on packets that left before the outage ended. A standby's stream then shared the link. | 12 |

Both were dropped. In those three runs the healthy regions' receipts also took over a second just after the outage, and in two of them Singapore had transfers that were not saved. That was not traced.

`ThinLinkTest.regionRecoversWithinTenSeconds` is expected to fail.

## Fetches that duplicate the backlog

At `59f628ff`, seed 1 with TCP missed the 20 periods. At `b60e3bfe` it needed 6, but seed 9 missed them in the same way. The rules involved are the same at `e552b11d`, where seed 1 passed, so later changes only exposed them.

The trace of seed 1, in which the outage ends at 17.9 s:

| time | the relay of Frankfurt's chain in São Paulo |
| --- | --- |
| 19.2 s | Late echoes raise the smoothed round trip to 1.3 s, but the path is not marked as congested, probably because they arrive in one burst. |
| 21.0 s | The stream pauses at height 734. New echoes are prompt, so the link counts as idle, although the smoothed round trip is over three times its base. |
| 21.8 s | It fetches 256 batches from its own sender. For 8.6 s the answer duplicates the stream, and 30 batches a second arrive instead of 66. The chain grows by 50. |
| 30.4 s | The answer ends, and it restarts the stream. Only 48 batches arrive in the next 3.6 s. The backlog then takes more than the remaining time. |

Two rules changed:

1. The path from a sender that streams a backlog is not idle while its smoothed round trip exceeds twice its base.
2. An answer does not restart a stream that still delivers on a full link.

| rules, seed 1 at `59f628ff` | height at 44 s | result |
| --- | --- | --- |
| neither | 1,738 | Not recovered in 20 periods. |
| 1 | not recorded | Not recovered when stopped after 17. It shows a cycle of 7 s: an answer restarts the stream, the repeated window stalls the chain for 0.9 s, and that starts the next fetch. |
| 2 | 1,792 | Still behind when stopped after 12. |
| both | 1,986 | Recovered in 12. |

Applying rule 1 to every rank changed none of that seed's fetches in the first 33 s. Later ranks can still fetch 64 batches that the stream also carries.

**Not explained.** Before this fix, seeds 2, 3 and 4 with TCP needed 6, 11 and 12 periods at `e552b11d`, and 12, 16 and 7 at `b60e3bfe`. There, seeds 5 to 8 needed 11 to 15. Only seed 3 had a fetch by São Paulo from another region.
In seeds 3 and 8, receipts stayed late for about 10 s after the streams had returned to the chain's rate. That was not traced, and so few seeds cannot show whether it is a regression.

**Test.** At `a6f7d343`, seed 9 with TCP fails without the two rules, and needs 17 periods with them. `-DwideArea.seeds=9` includes it. It is not among the default seeds, since a run of that seed with rule 1 alone exhausted a heap of 5 GiB, and the tests have 6 GiB.
The default seeds need 6 to 11 periods. Each rule also takes effect on ordinary links, in a few cases of `RegionReturnTest`, which keep their limits.
