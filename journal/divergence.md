# A replica that distrusts its own state

## The problem

One of 38 replicas had another Merkle root for a whole run. It kept voting, and logged its correct peers as liars. Its preloaded history had three
wrong bytes, from a loop in `TransferFields` that Temurin 25.0.3 miscompiles in about 1 of 1,500 JVMs.

The tests missed this kind of fault because their model had two kinds of replica: correct ones, which compute correctly, and liars, which need no help.
The simulator's checker stopped a run at the first wrong root, so no test asked what the replica would do next.

## Options

| question | options | choice |
| --- | --- | --- |
| the position of a digest | the ledger size; the cut | The cut. A replica that drops a command has other sizes from then on, and would never be compared. |
| the signing key | the identity key, which the links already prove; the epoch key | The epoch key. Identity keys outlive a membership, so former voters could outvote a replica that lags. |
| the repair | rewind each component; exit; build the replica again in the process | Build it again. A restart is the one path that is known to restore every component, and an exit needs a supervisor. It keeps the JIT's code, so a persistent miscompilation repeats, with an alert each time. |
| stored entries at f + 1 | cut them back to the snapshot; compare them with the second execution | Compare. A correct replica that a diverged one and f liars outvote then loses no file. |
| a durable record of the repair | a marker file; none | None. Each step leaves a directory that is either right or detected again. |

## What went wrong on the way

- The entry store stopped the replica when an execution differed from a stored entry. A replica that was killed between its fault and the
  comparison would then have failed at every start. The stored file now yields, and its Merkle nodes are compared too.
- The first test of that read the old entry back: each reader thread caches its last block. A quarantine now invalidates those caches.
- The design's threshold "f + 1 in each of a majority of regions" is plain f + 1 in a network of one region, which is what it was meant to exceed. It needs two regions at least.
- A second, different proof of one epoch was ignored. A peer's is now rejected. The executed chain's replaces the stored one, with an alert.

## The miscompiled loop

The reference now comes from library calls, without a loop. No other loop in the project rotates by its counter. No JDK 25 newer than 25.0.3
was available to test, so it is not known whether a later update has the fault.

## On real processes

`workloads/faults/corrupted-memory.toml`: 12 replicas and their clients on 4 cores of a busy machine, at 3,000 transfers/s, one run. All four corruptions
were repaired by executing again. In the three whose times were read, the replica voted again 1.0 to 1.8 s after its dispute. No transfer was refused, and the
checker found no violation. Before the dispute, a client rejected a proof of the replica with the corrupted frontier.

## A jump before any comparison

A replica that diverged, stopped and then jumped to a peer's snapshot kept its wrong entries and nodes for good: the snapshot's frontier made its root right. It served proofs
that nobody accepts, and still confirmed that it stores the history.

| option | why not |
| --- | --- |
| Verify all files at each jump. | It reads every segment's index, 2 GB at 500 GB of history, and a gap hides the result. |
| Let the scrubber verify proofs. | A cycle takes 22 days, and a failed proof does not say which node is wrong. |
| **Compare with the snapshot's frontier, and with the left hashes of each backfilled range's proof.** | |

A refuted node costs the last file under it. That gap is a durable marker, and its backfill compares the next nodes, so the search needs no state and survives a restart.
Bytes that change in memory after they were hashed and before their checksum is computed are still found only by an audit.

That repair first left the ID index alone, because no test corrupted the ledger's size. One surplus entry shifts every later position. Each refuted node now discards the index's
coverage, durably and before the node is replaced. The rebuild covers the whole history: the first wrong position is known only after the last backfill, and a restart would forget it.
