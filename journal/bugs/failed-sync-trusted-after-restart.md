# A restart trusted the pages of a failed sync

**Found by** an independent, model-run test of disk faults, on ext4 volumes in a thin pool.

**Symptom.** The pool was full during a snapshot, so every voter stopped. After their restart, and 600,000 transfers later, all of them lacked 65,536 saved entries.

**Cause.** Linux marks the pages of a failed writeback as clean, and keeps them. The next process read intact frames that the disk lacked, found nothing to write, and its sync succeeded. A snapshot then covered the hole, and the log was pruned.

**Options.** Writing again all that a start reads would depend on no advice to the kernel. But it doubles the log's writes at each start, and ext4 may still regard the blocks of the failed write as unwritten.

**Fix.** Before any store opens, `DirectoryStorage` syncs each file that changes in place, and drops it from the page cache: the log with its free files, partial segments, Merkle nodes, proofs, keys, evidence and balance samples.
The missing bytes then read as a torn write, which every store handles. Snapshots, ID runs and sealed segments get their names only after a successful sync.

`SimulatedDisk` now keeps the bytes of a failed sync readable and not durable. Half of the campaign's full disks fail in that way.

**An independent, model-run test of the fix** found two remainders. The first start after the pool had space again often failed, because its sync got an error that no process had read yet; that sync is now repeated once.
By reading, a second thread could seal a segment after the first one's sync had failed; `RecordFile` now fails every later sync. `FailedSyncTest` has both.

**Cost.** A start reads the log from the disk instead of the cache, as after a reboot.

**Tests.** `EntryStoreTest.entriesOfAFailedSyncAreWrittenAgainAfterARestart`, `WriteAheadLogTest.replayedRecordsAreOnTheDiskAlsoAfterAFailedSync`, `EpochKeyStoreTest.listsNoKeyWhoseSyncFailed`.
With the new disk and without the fix, about a fifth of the seeds of the existing crash tests of the log and the entries failed too.
