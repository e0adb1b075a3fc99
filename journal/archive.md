# Archiving old history

## The problem

Every voter stored the whole ledger, so a replacement fetched all of it. Twenty changes an hour stopped being possible at about 250 GB. A faster copy only moves that limit.
[The protocol](../docs/durability.md#dropping-archived-history) has the rules that we chose; this page has the alternatives.

## Keeping liars from blocking a range

Each replica has credentials, and f of them lie. A store that forbids deletion is not enough.

| names of objects | what a liar does |
| --- | --- |
| fixed, such as the segment's index | It creates each name first, with garbage that nobody can delete. |
| any name under a prefix, found by listing | It adds a million candidates. |
| a prefix and a copy per voter | Nothing, but the archive has n copies, and each replacement uploads another. |
| **derived from a seed that the record reveals** | Nothing. It costs 52 bytes of ledger state per range: 25 KB per region and year with ranges of 4.2 million entries. |

A repair is then the same step as an upload: another seed for the same positions.

**Our first bucket policy could not be tested.** It allowed `PutObject` only with `If-None-Match`, through the condition key `s3:if-none-match`. The binary of SeaweedFS 4.18 has no such key, and
its `fs.configure -worm` did not stop an overwrite or a deletion through S3. Versioning does work. Reading each object's oldest version would need a listing that a liar can make arbitrarily long,
so the record pins a catalog of version IDs. AWS itself was not tested.

**Ordinary directories cannot be protected,** since the user who creates a file can change it. Voters probe the store, and refuse a mutable one unless the operators allow it. No write-once file system was tested.

## Reading without blocking

A worker that waits for a hung store delays every other bank's reads, and the simulator cannot block for a peer. So a read below the floor ends its task, a page is fetched, and the task runs again (`EntryTask`).
The handlers of calls needed no asynchronous code. The price is quadratic decoding in a call that follows links, so a page of a feed or statement ends after eight fetches.

## What a joiner needs besides the retained entries

| data | options | choice |
| --- | --- | --- |
| segment roots | from the archive, or from peers | Peers: 1 MB a year, and a replacement completes while the archive is down. |
| balance index | rebuild it from the archive, which reads the whole history; certify samples per range, which makes a sparse account probe every range; copy it | It is deterministic, so the joiner copies each part on which f + 1 voters agree. The rebuild remains as the fallback. |
| ID runs | archive runs of 2²² entries, or only the final ones of 2²⁷ | Final ones. A merge needs local inputs, and its output takes 3.6 GB either way. |

So the disk is not flat below 134 million entries: the runs grow by 27 bytes per entry, and then fall to their filters.
We kept that bound of 3.6 GB. Final runs of 2²⁵ would cut it to 0.9 GB, but after a year each new ID would test 60 archived filters instead of 15, and wait for the archive four times as often.

## The handover stays a poll

We had planned that the held size would replace the polls that release a disk. Networks under rules 1 to 3 have no such record, and must still replace voters, so both mechanisms would have stayed.
A record also says nothing about a disk or an archive that was lost since. The polls gained two conditions instead.

## Two meanings of complete

An incomplete voter now reports when it knows every ID, and the next configuration lets it lead. The limit of f incomplete voters still counts what they store.
A learner cannot make that report: it would need a second retraction, and the first [had a race](bugs/learner-promoted-before-retraction.md).

## On real processes

`workloads/archive.toml` at commit `b63ea8d9`: 20 million entries, 2 million retained, a directory on ext4, 2,000 transfers/s with 2% retries over the whole history.
Four voters, a joiner and the clients shared three virtual EPYC cores of a busy machine. One run.

| step | result |
| --- | --- |
| uploading and reading back the history | 66 s; the archive takes 1.0 GB |
| a voter's data | 2,367 MB before. The joiners had 773 and 795 MB, of which about 540 are ID runs. |
| a replacement, until it votes | 9.2 and 8.4 s |
| until it is complete | 29.6 and 31.0 s |
| transfers | 299,729 of 299,729 saved, p99 395 ms, no violation |

That history has no final ID run. So a second run used a build of `67b97544` whose final runs have 2²¹ entries: two regions of four voters, 5.5 million entries, 500,000 retained, and 500 transfers/s.
We deleted Frankfurt's archive of 393 MB under load. Its voters noticed within a second, and had refilled it from Lagos after 86 s. Meanwhile a replacement completed in 11.7 s with 94 MB, against 651 MB without an archive.
All 65,090 submissions were saved and all 1,300 reads answered.

The preload can now upload and delete each range while it builds the ledger, and sign the records with the first voters' keys at the end. It built 200 million entries in 217 s on 8 cores.
[Replacements](../docs/sizing.md#long-histories) then completed in 14 to 16 s with 2.4 GB. By calculation, 1.8 GB of that are the ID runs above 2²⁷.

The scenario `archive` has passed 350 seeds, at about 7 CPU-seconds each. The goal was 20,000.

## What went wrong

- **A dropped run came back.** Its inputs stay for a minute after a merge. Once the merged run had lost its blocks, they were merged again, and dropped again. A test noticed that a retry succeeded while the only archive was down.
- **Statements timed out.** Each link into the archive is a round trip, and clients repeat a call after 0.5 to 1 s, so no attempt finished. Short pages and a cache of pages fixed it.
  The first form of the short page was empty, because a repeated task starts with its fetches already counted.
- **A pending region never dropped anything,** since its archive was empty, and it could not fill that before it was active.
- **Short ranges let a liar void every upload.** Found by reading: a record of one segment invalidates a correct voter's 64.
- **`ThinLinkTest` was slow for another reason than we thought.** With an incremental `IndexView`, one case still took 178 s, and with more levels of runs about 270 s. Merges had fallen behind by 1,000 runs, since a simulated step merged 64 rows.
  With steps of equal row counts it took 79 s, against 76 s with the real ranges. These are single runs on a busy machine.

- **[A backlog of retries never ended](bugs/archived-retries-never-end.md),** and **[a restored voter deleted the last copy](bugs/restored-voter-deletes-last-copy.md).**

## Not done

- Once, on real processes with faults and little CPU, 2,910 of 3,375 old retries got no outcome. That cause is unknown. Ending a `ProofPage` early after 8 archive reads made no difference in the simulator.
- A past balance follows up to 128 links in sequence, which is seconds on a remote bucket.
- An upload that takes over 2 s per object makes the next voter upload too.
- Nothing deletes the objects of abandoned uploads or of liars.
