# Recovering a lost network

**Problem.** In a drill, two of three regions lost their disks. Every restore from a backup succeeded, and the network refused writes for good: a restored replica has no epoch key, and no quorum could admit a new one.

## How the new network differs from the old

| option | what it needs |
| --- | --- |
| Same network ID, a recovery entry, and a recovery generation in each request | A generation in commands, co-signatures, sessions, votes and TLS bindings too. Requests of version 1 have no field for it. The old network can assign the new cluster IDs a second time. Every reader learns a new kind of entry. |
| A new genesis that embeds the old one (chosen) | One genesis format. Every signature already covers the network ID, so nothing of the old network verifies. Ordering, membership and the clients' trust start as in any new network. |

The first option was the plan, and requests already had its field. That field is now reserved.

The replica needed two changes: it executes nothing before it has a snapshot of the prefix, and a first voter refuses to start without one.
A replay switches at the prefix's size, after it has checked the state's hash and the signatures of that state's operators.

**Cost.** The old chains' configuration proofs and day boundaries are not carried over. A compact old receipt therefore needs the new network to confirm it, and statements by date start again.
A client cannot check who the old operators were at the prefix's end, so it trusts the new genesis as it trusted the first. The audit does check that.

**A trap.** Clients skip the search for an earlier release's payments if the genesis has rules version 4. A recovered genesis always has, so they must ask the first genesis of the lineage.

## What proves a prefix

A log's certificates prove its batches, but nothing certifies which snapshot they continue. A forged disk could pair a true state with other chain positions, and so skip or repeat batches.
Verifying the certificates would therefore not have made one disk trustworthy. Instead each disk executes its own log, as its replica would, and counts as one voter's word.
It counts only if it holds that voter's private epoch key, since a label is easy to forge. f + 1 such disks of one region are as good as a signed checkpoint.

Dropping all that is unproved would lose confirmed transfers whenever a single disk survives. The operators choose. The unproved entries pass the full audit, so a forger can only reorder or omit what banks signed.

## What a model-run test found

**The last receipt was lost although all four disks survived.** It killed a region just after a receipt. A certificate is synced only with the next vote, so every log ended with a proposal and a lock.
A restart certifies that batch again, but the offline execution did not. Now the locks of a quorum of disks on one vote count as its certificate, since no later view can replace them.
Our own drills had missed it, because heartbeats had synced the certificate before the stop.

**A repeated return paid another bank.** The guide said to repeat lost transfers with their IDs. A return names a position, and the new network had given that to another credit.

**Feeds skipped credits.** Our first guard was in the state file: it refused a cursor in the void range until one feed of that bank had restarted. A second consumer, a standby gateway and the gateway's cache all passed it.
Both bugs have one cause: a bare position is ambiguous, and only the caller knows when it read it. Callers now pass the recovery count with a position, and the guard has no state.
The price is that a program which passes none stops at the first void position until it is changed.

**Smaller ones.** The check of the old network took a rejected key for an outage. A damaged log shortened a source silently. A true receipt counted as kept, by its position, after the operators had kept a forked disk; the record now has the proved size.

**Not done.**

- A surviving coordinator's cut without its acceptances was dropped, until [a later fix](bugs/uncommitted-cut-dropped.md).
- The check that the old network has stopped cannot see a majority that is cut off from the operators.

## Duration

One run, with all processes on three cores of a shared machine: two regions of four were killed under load, and one region's disks survived with 710,572 entries.

| step | seconds |
| --- | --- |
| `inspect` of four disks | 6 |
| `prepare`, of which 10 wait for the old network | 19 |
| `sign`, with the same wait | 12 |
| `install`, per replica | 3 |
| start of four replicas, until the first receipt | 19 |

That version replayed the whole ledger on one thread, copied it on one thread, and had each replica index it again.

## Starting from an agreed snapshot

| what certifies the state | verdict |
| --- | --- |
| The checkpoint beside a snapshot | It signs the root, and not the state. |
| Signed snapshot offers | No disk stores them. Storing them would also serve a backup, which still needs the full replay. |
| **Equal snapshots on the disks of f + 1 voters** | Chosen. Those disks already prove the prefix. |

The voters must not come from the snapshot that they vouch for. They follow from the genesis, by the stored proofs of epochs and additions. The path for an added region has no test.

The suffix still needs the full audit, since unproved entries may repeat an old ID or misstate a return. Looking its keys up in the ID runs would make the proof depend on runs that may be lost.
The prefix must be hashed anyway, so that pass compares each old key with the suffix's keys in memory. Unlike the full audit, it does not build the runs that the suffix certifies; it checks their f + 1 signatures.
If more than f disks are forged, only `--full-audit` still finds an invalid old entry.

[200 million entries](../docs/sizing.md#long-histories) took 142 s with `inspect`, against the goal of 10 minutes. The earlier version was not run at that size, and the three changes were not timed separately.

## A backup alone

A backup's checkpoint certifies its entries, but not its state. So it needs a replay, and no second check of signatures, keys or returns. The checkpoint's signers come from that replay, which still checks every command.

| `inspect` of 20 million entries with 64 transfers per signature, alternating on 2 cores | elapsed | CPU |
| --- | --- | --- |
| full audit | 49, 42 s | 86, 76 s |
| **replay only** | 22, 24 s | 24, 27 s |

With few transfers per signature the gain is larger. Avoiding the replay too would need stored signatures of the snapshot, which is a change of the disk format and was not built.
