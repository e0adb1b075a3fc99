# A region that returned by a snapshot recorded a UETR's link twice

**Found by** an independent, model-run reading of the ordering code, and shown on real processes.

**Symptom.** Two UETRs for one alternate ID were both saved, and every later audit failed: "the bank's transfer ID is also at position=7".

**Cause.** A look-up's result is a position or one of three negative constants. `RequestCheck` counted a link as recorded only at a position of 0 or more. A skipped key has `UNKNOWN_POSITION`, so every voter of the region took the first link again.

**Fix.** `TransferIdIndex` has the predicates `isRecorded`, `isAbsent`, `isUnresolved` and `hasPosition`, and the replica's callers use them. The simulator's check of a complete index now includes links.

**Cost.** None.

**Test.** `SkippedKeysTest.secondUetrTakesTheLinkAfterASkippedOne`.
