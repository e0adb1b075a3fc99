package io.kestrel.core.execution.sync;

import io.kestrel.core.archive.ArchiveStatus;

/**
 * How much of the ledger a replica holds.
 *
 * @param snapshotSequence the last snapshot that it took or restored; 0 before the first
 * @param missingEntryCount the entries that it has yet to fetch
 * @param unindexedEntryCount the entries whose transfer IDs it has yet to index
 * @param knowsAllIds whether it can check every ID of its banks, if need be by remote runs
 * @param backfilledBytes the size of the entries that this process has fetched, with their proofs
 * @param historyComplete whether it holds the entries, proofs and ID runs that its region requires
 * @param unverifiedEntryCount the entries of its disk that it has yet to read back since the latest
 *     retirement; at least 1 until that read-back has ended
 */
public record SyncStatus(
    long snapshotSequence,
    boolean fetchingSnapshot,
    long missingEntryCount,
    long unindexedEntryCount,
    boolean knowsAllIds,
    long backfilledBytes,
    boolean historyComplete,
    long unverifiedEntryCount,
    ArchiveStatus archive) {
  public SyncStatus withIncompleteHistory() {
    return new SyncStatus(
        snapshotSequence,
        fetchingSnapshot,
        missingEntryCount,
        unindexedEntryCount,
        knowsAllIds,
        backfilledBytes,
        /* historyComplete= */ false,
        unverifiedEntryCount,
        archive);
  }
}
