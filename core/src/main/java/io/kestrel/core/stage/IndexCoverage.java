package io.kestrel.core.stage;

import io.kestrel.core.store.TransferIdIndex;

/** Tells which duplicate checks this replica's {@link TransferIdIndex} can answer. */
public interface IndexCoverage {
  /** Returns whether the index holds every executed transfer ID that this cluster recorded. */
  boolean isOwnClusterComplete();

  /** Returns whether the index holds every executed transfer ID of any one bank. */
  boolean isComplete(int bankId);

  /** Returns whether {@link #isComplete} holds for the banks that moved here too. */
  boolean areAllBanksComplete();

  /**
   * Returns the position such that {@link #isComplete} holds for the home banks that moved here
   * before it. It is 0 unless {@link #isOwnClusterComplete}.
   */
  long getFirstSkippedPosition();

  /** Returns whether the index holds every executed key of any region after {@code position}. */
  boolean isCompleteAfter(long position);

  /** Returns whether no look-up needs the blocks of a peer. */
  default boolean hasAllIdsLocally() {
    return isOwnClusterComplete();
  }

  /**
   * Returns whether the chain lists this voter as incomplete, so that it votes without the check.
   */
  boolean maySkipDuplicateCheck();
}
