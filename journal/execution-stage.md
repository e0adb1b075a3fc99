# The execution stage

In 0.5.0 (2cd58094), one class found the committed cuts and executed them, on the thread that votes. Execution took 40 to 50% of that
thread, and ran in steps of 512 KiB so that votes got their turn. Sync and divergence read the chains, the peer directory and the exchange directly.
This entry describes how those parts became a stage that shares no mutable state with ordering.

## The messages

| direction | message | bound |
| --- | --- | --- |
| to execution | `CommittedCut` | 64 cuts or 4 MiB in flight, and at least one cut |
| to execution | `PeerSnapshot`: peers, who responds, the chains' configurations, the leader, the pacing delay | when the peers change, otherwise at most one per 100 ms; none while 16 wait |
| to ordering | `CutResult`, one per cut or restore | the window above |
| to ordering | `ChainControl`: execute the held cuts, list the own keys, sync the log, prune | one installation and one snapshot write at a time |
| to ordering | `PeerControl`: proved voters, retired sources, stop voting | one per proved epoch, retirement or divergence |

The snapshot of the peers only selects sources and timeouts. Whatever decides about data is a request with a reply.

The window's sizes are estimates, and were not tuned. 4 MiB are about 40,000 transfers, which bounds the wait of a query behind a backlog. The steps of 512 KiB are gone.

## Cuts that may be void

A command can end the network epoch, and the later cuts of that epoch are then void, although a majority may have accepted them.

| option | verdict |
| --- | --- |
| Send one cut at a time | Each cut would pay a round trip between two threads, and one would idle while the other works. |
| Send ahead, and let execution drop void cuts | Safe, but ordering could no longer pair each result with its oldest cut in flight. |
| Decode the commands in ordering, and stop only at those that can change the topology | A second copy of a ledger rule, to save a round trip on a rare cut. |
| **Stop after any cut with a command** | Chosen. A leader that pads every batch with commands only reduces the window to one cut. |

Finding the committed cuts does not stop there. Otherwise a stalled execution would look like a coordinator that orders nothing. So the committed cut falls back when a network epoch ends, and only timers and planning read it.

## Installing a snapshot

Before, the steps that touched the chains were calls, with nothing between them. Now cuts arrive and execute between any two.

1. Ordering logs the commits that the snapshot proves, notes the newest cut that it holds, and replies once that has executed. If the network epoch ends meanwhile, it notes the newest cut again.
2. Ordering syncs the log. Execution flushes the entries and the index, and stores the snapshot.
3. Ordering lists the keys of the own batches up to the snapshot. Execution drops those that it has executed since, and those that are void in the snapshot's state.
4. Execution restores the state, and reports that. Only then does ordering move its chains, and count the skipped batches as held.

A crash before the snapshot is stored leaves the old state and the whole log. After that, a restart begins at the snapshot, and the held cuts are durable entries already. Both cases existed before; the second window is only longer.

Step 1 does not wait for cuts that arrive later. The snapshot was certified before they arrived, so their durability never depended on this replica. Waiting until nothing is left would never end on a replica that receives faster than it executes, which is the one that needs the snapshot.

**Cuts in flight during the restore.** One option kept those above the snapshot, and matched each cut with its parent. Ordering would then have to work out which of its cuts get a result. Instead, each cut carries the number of restores that ordering has seen. Execution discards the others, and ordering starts again from the snapshot.

**A pending installation reached ordering up to 100 ms late.** It travelled with the periodic refresh of the view. In `RegionReturnTest.leaderInstallsItsFollowersSnapshotIfItsOwnSourceIsSlow`,
the leader's poll at 73.20 s found its followers' snapshot, and at 73.26 s it proposed [imports below it](bugs/snapshot-rejects-leaders-imports.md). Execution now sends a view as soon as a snapshot is certified, if the status has changed.
The view of the restore also still showed the installation as pending, which blocked the leader until the next view. The installation now ends before that view is built.
That passed the test, but not 9 of 30 other seeds, as 8 had failed on 0.5.0. The rest needed [notices from the followers](bugs/snapshot-rejects-leaders-imports.md).

## Replay and offline tools

They use the same classes and messages. Before the stages start, one thread delivers all messages after each log record. The pause for a disk's backlog is set only after the replay, since no timer runs during it.

## Divergence

Execution sends one message to each other stage. Delivery is causal, so neither receives a later state or reply before it stops. A shared flag would close the network a little sooner, but would also drop the leader's handover, and cost the cluster a timeout.
The first version skipped the comparison while ordering's snapshot lacked a region of the ledger. A corrupted list of regions would then have disabled it for good, so the executed chains supply the list.
A replica that is still diverged after a repair delivers both messages before its start ends.

## Campaigns with lag everywhere

Only the scenario `faults` delays stages, and it seldom installs a snapshot. So the others ran once with a temporary change of `SimulatedStage`: each delivery to any stage of any replica waited up to 3 ms, and one in 600 up to 600 ms.

| scenario | seeds, from 1 | with an installed snapshot | failed |
| --- | --- | --- | --- |
| `outages` | 100 | 93 | 0 |
| `rotation` | 40 | 17 | 0 |
| `handover` | 16 | 16 | 0 |
| `combined` | 24 | 24 | 1 |
| `absences` | 20 | 20 | 1 |

Both failures are seed 13, in the check that a return of a payment replaces no leader. The two runs are the same up to there. The added lag made the leader hand over, to the voter whose history the scenario withholds.
That voter could not verify the return, left it out, and was replaced after the timeout. So the lag had broken the check's premise, a leader without a gap. As in 0.5.0, a leader hands over at once only for a gap in its ID index.

## Wrong guesses

- **A cut is small.** The first version put all payloads into the message, and all of them came back in the result. But the first cut after an outage covers every region's backlog, each of up to tens of megabytes, while the old code held one payload at a time beyond its cache of 48 MiB. No test showed that; writing down the bounds did.
  Now the message has a reader for each batch, which decodes the cached bytes or reads the log on the execution stage. The result keeps only the own chain's requests.
- **A record that execution needs stays where it is.** Pruning copies the batches of a stalled chain to the end of the log, and frees the old place. A batch with a reader is therefore pinned.
- **Any retirement leaves void cuts.** With three regions, the mutation that sends beyond a command survived the simulator's test. A region's own acceptance completes the majority there, so it leaves the network epoch before it accepts another cut. The test has five regions.
- **A voter's index was complete too early.** `RegionReturnTest` began to fail once the stages had queues. The index was right: certified runs had closed the gap, and the test had only won a race against their download. It now withholds them.
