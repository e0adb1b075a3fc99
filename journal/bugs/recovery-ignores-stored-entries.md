# One damaged file made `recover` void intact entries

**Found by** an independent, model-run test of backup and recovery.

**Symptom.** One flipped bit in the last disk's log left 5 of 4,400 stored entries. One in a checkpoint rejected the disk. A missing last log file gave no warning.

**Cause.** Each position had one origin: segment files below the snapshot, and the log above it. Any unreadable file rejected its source. The offline scan of a log ignored `durable-address`.

**Fix.** Each entry comes from any copy: a log, or an intact block of any source, also after a damaged block of the same file. A ledger continues as far as those entries replay, to its last whole request.
A log without its snapshot is executed from another source's snapshot. That disk then vouches for nothing new, because a forged snapshot would otherwise gain an honest voter's word.
A damaged snapshot or checkpoint counts as absent, with a warning.

`prepare` stops at evidence of later entries: a receipt, a checkpoint, a segment file, or a damaged log unless an intact one is as long. `--accept-loss` continues.
A first attempt looked for `durable-address` inside `log/`. Its test passed whenever the disk had a snapshot, so a second test cuts the log of a disk with a known layout.

**Cost.** A script that passes a lost receipt or a damaged disk to `prepare` needs that option. Entries beyond a log are replayed twice.

**Test.** `DamagedSourceRecoveryTest`, which deletes, truncates and changes each file in turn, and `RecoverCommandTest.preparesOnlyByAnExplicitDecisionIfADiskHasLostItsLogFiles`.
