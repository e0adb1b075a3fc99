# Saved data across jumps to snapshots

## The problem

A region accepted cuts and crashed before it saw them commit. Two others returned by snapshot and were still backfilling when the last two were destroyed. The first
restarted behind every pruned log, installed a snapshot, and dropped the only copies of 72 transfers with receipts.

The tests missed it because no fault outlasted the log's retention, a region was only destroyed in an otherwise healthy network, and no checker looked at what the disks held.

## Options

Only the last was built. The others were rejected on paper.

| option | cost | why not |
| --- | --- | --- |
| A region with a gap accepts no cut. | none | Two returning regions could not complete a majority for the length of a backfill. |
| Each batch certifies a stored size, and logs stay until a majority has passed them. This was the design's proposal. | A vote on each voter's disk state; 10 MB/s of log at peak for as long as a backfill takes, so back-pressure; a second executor for the old state. | Retention does not help by itself: the proof of the commit was in the destroyed regions' logs. |
| **A snapshot proves the commits below it, and a replica executes what it holds before it jumps.** | 22 bytes per change of coordinator; one flush per jump. | |

The replica that jumps has the state and the batches. It lacks only the knowledge of which accepted cuts were committed, and the last cut of each term gives that.
No signed format changes, and nothing is retained longer than before.

## What the first version of the argument missed

- A coordinator's certificate is synced only with its next lock. After a power loss its last cut is a proposal, which the snapshot's header now identifies.
- If that cut ends an epoch, the lost certificate is a configuration proof that nobody can sign again. So it counts as the coordinator's acceptance only with the next batch.
- A replica that executed the end of a network epoch on a snapshot's word, and then restarted, would fall back behind its own votes. So the proof is a log record.
- `complete` in the ledger is a fact of the past: a complete voter can jump later. A removed voter could be switched off with a region's last copy. It now asks its successors.
- Replicas upgrade from different snapshots, so a list that began at the upgrade would differ between them. At first it began with rules version 2, and an upgraded network
  still lost an entry across a change of coordinator. Now leaders mark their payloads (version 3) until one has executed, and the list begins there. Release 0.1.0 rejects that
  version, so no older batch has it. Voters wait for the mark or its execution, so a liar cannot leave it out.
- The list first dropped a term once every cluster had accepted a cut 1,024 terms later. That was a margin and not a proof, since a term can commit without any of its cuts covering an
  acceptance. Execution sees which headers a cut covers, so one bit per term makes the rule exact, without a signed field.

## Checks

The simulator's checker observes the calls to the stores, and computes what each replica could restore. It needs no destruction to fail, so a log that is pruned
early fails 40 of the first 46 seeds of `outages`. The original fault, a jump without the execution, failed 1 of the first 19.

The tests of the original fault pass without the list of terms and without the locked proposal. `SavedDataTest` needs both.

## More than eight retiring members

The ledger drops the oldest, and both that replica and `member replace` took its absence for a finished handover. Refusing a ninth removal would let dead machines block a repair.
So the dropped replica goes on asking. It is an unknown peer by then, and names an epoch, since answers about sizes would reveal the ledger's size to anyone.
The command waits while the list is full: any later member's handover shortens the list, and covers the earlier history.
