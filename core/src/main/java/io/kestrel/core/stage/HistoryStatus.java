package io.kestrel.core.stage;

import io.kestrel.protocol.command.Operation;
import org.jspecify.annotations.Nullable;

/**
 * How much of the history a replica holds and has indexed.
 *
 * @param knowsAllIds whether it can check every ID of its banks, if need be by remote runs
 * @param historyComplete whether it holds the entries, proofs and ID runs that its region requires
 * @param historyDurable whether this voter has flushed them, and keeps nothing that a failed
 *     archive may lack. A voter with an empty disk would not fetch that.
 * @param handoverComplete whether it has left, and its successors have confirmed its history
 * @param installationPending whether it is behind a certified snapshot that it is fetching
 * @param certification the certification of ID runs or of history that it should submit, if any
 */
public record HistoryStatus(
    long missingEntryCount,
    long unindexedEntryCount,
    boolean knowsAllIds,
    boolean historyComplete,
    boolean historyDurable,
    boolean handoverComplete,
    boolean installationPending,
    @Nullable Operation certification) {
  /** The status before the stores have been read, which claims nothing. */
  public static final HistoryStatus UNKNOWN =
      new HistoryStatus(0, 0, false, false, false, false, false, null);
}
