# `archive disable` made the archived history unreadable

**Found by** an independent, model-run test of the operator's tools, on real processes.

**Symptom.** From the disable until the backfill reached an entry, its look-up, its return and a retry of its ID failed, although the store was intact. If the store was destroyed, idle clients could not read, and new clients could not verify an archived retirement. `backup create` failed too.

**Cause.** The retention floor meant two things: what a replica need not store, and what it reads from an archive. A disable sets it to 0 at once, while the disks still lack the entries.

**Fix.** Reads use the region's dropped size, which stays until f + 1 voters store that prefix again, or a new store has it. Below it, a missing entry comes from the former archive or a peer, a missing consistency proof counts as archived, and the stored topology entries are served. The offline commands use the same size.

**Cost.** None. A replica that starts on an empty disk during that backfill lacks the segments' roots, and serves those entries only once it has fetched them.

**Test.** `ArchiveTest.droppedEntriesStayReadableDuringTheBackfillOfADisabledArchive` and `idleClientReadsAfterAnUnreachableArchiveIsDisabled`, and `ArchivedTopologyTest.newClientPaysAfterAnUnreachableArchiveIsDisabled`.
