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

**Not done.**

- A surviving coordinator can hold a cut that has a receipt elsewhere, without the acceptances that commit it. That cut is lost, although the receipt could prove it.
- One source must hold all entries up to its snapshot. Partial histories are not joined.
- The check that the old network has stopped cannot see a majority that is cut off from the operators.
