# Leads on the archive, snapshots and disks

Independent, model-run tests suspected these in 0.4.0 and in the first fixes. The verdicts are by reading, unless they name a test.

## Fixed without a file in [bugs/](bugs)

| lead | fix | test |
| --- | --- | --- |
| Backfilled entries whose predecessors were gone were not verified, and their proof's nodes were pinned. | `fillMissingRange` always calls the verifier. | `EntryStoreTest.verifiesBackfilledEntriesWhosePredecessorsAreMissing` |
| A liar that records none of its uploads has the voters read them without end. | After three read-backs without a record, the delay doubles up to 11 minutes. | `ArchiveFaultTest.uploadsThatAreNeverRecordedAreReadBackLessAndLessOften` |
| `archive status` released a former store that the newest snapshot, and so each offline command, still needed. | A refill ends with the next snapshot, up to 30 s later. | `ArchiveFaultTest.formerStoreIsNeededUntilASnapshotNamesTheRefilledOne` |
| `GetEntries` with a tree beyond the ledger read 1 MiB of the archive for nothing. | It is refused first. | none |

## Refuted, or fixed earlier

| lead | verdict |
| --- | --- |
| A replaced voter that was killed before its release stayed unreleased for minutes, on real processes. | It repeats at once, but the test waited for the voter's own report that it had erased its keys, which a dead process cannot make. `member replace` does not wait for that. `JoinProcessTest` now awaits both releases: `wipe its disk` while the voter is dead, and its report after a restart. |
| A new voter is stuck while the archive is destroyed: once, on a saturated machine, its status did not show it as a voter. | In a repetition on the same build it voted and lacked no entry, and the command withheld the release. The first run kept no logs; its probe had a timeout of 2 s. |
| A voter with an old disk reports a complete history. | It is complete up to its own ledger's end, and releases nothing: each confirmation names an epoch or a size that it must have executed, and clients count only views of the current epoch. |
| A removed learner is released without a read-back. | `member remove` refuses a learner, and `member cancel` releases no disk. The learner's own report is [fixed](bugs/release-without-disk-read-back.md). |
| A fetch whose own read hangs never ends. | Each read of a directory or bucket has a timeout. |
| A liar's one-segment records void correct uploads. | Only an accepted record voids one, and each archives a further segment. Short ranges are signed only while the backlog is under 64 segments, so it cannot grow. |
| An unreadable object stops deletions without an alert. | `OVERDUE` [counts from the disk](bugs/region-drops-while-store-is-down.md). |
| Failed syncs of keys, proofs and nodes; bad sectors in the log, samples and keys. | The rules are in `DirectoryStorage` and `BadSectorFile`, for [every](bugs/failed-sync-trusted-after-restart.md) [store](bugs/bad-sector-overwrite-crash-loop.md). |
| A replaced bad sector shows only at a read or the scrub. | Its bytes were already unreadable, so the replacement loses nothing. A release now reads the disk back first. It still has no log line. |
| The S3 client reads `~/.aws/config`; the unit lacks `ReadWritePaths`. | The client has an empty profile file and a fixed retry mode. The manual names the setting. |
| A write-once probe is trusted for 6 hours. | An upload without a version [repeats it](bugs/uploader-misses-suspended-versioning.md), and a failing upload is reported. |
| The balance index is rebuilt slowly under CPU pressure. | That is its documented rate. |
| `member remove` printed nothing for two minutes while all voters were incomplete. | Not reproduced on real processes, with one segment damaged on all six voters, before and after their restart. A voter's removal printed its progress within 6 s. A second removal of a retiring member is silent for one `--timeout`, and then fails with the cause. |
| The offline commands ignore a disk's partial files below the dropped size once an earlier segment is missing. | They then need the archive anyway, which has those segments. `recover` reads every local file first. |

## Open

| lead | state |
| --- | --- |
| A liar can fill the bucket. | No replica can prevent it: the liar writes with its own key, directly to the store, and replicas must not be able to delete. It needs a quota for each key in the store. Its objects are never read. |
| A stalled `PutObject` holds one of three threads for up to 10 minutes. | `HttpURLConnection` has no timeout for writes. A shorter limit on the call would fail uploads on thin links. The next voter uploads the range meanwhile. |
| `GetBalancePart` and `GetSecondFilters` for a hash read up to 336 KB, and are charged 32 bytes. | Only a member can ask, with 8 requests at a time. |
| After a restart, the repair of a divergence can quarantine the whole history, and so needs twice the disk. | Nothing is lost. It needs proofs from peers below the frontier's peaks, and was not tried. |
| [A slow disk can block the replica thread](bugs/slow-disk-blocks-ordering.md) in five cases. | No fix was tried. |
