package io.kestrel.core.stage;

import io.kestrel.core.store.PositionRange;
import io.kestrel.ledger.Bank;
import org.jspecify.annotations.Nullable;

/**
 * Which duplicate checks a replica's {@link TransferIdIndex} can answer.
 *
 * @param isOwnClusterComplete whether the index holds every executed ID that this cluster recorded
 * @param areAllBanksComplete whether {@link #isComplete} holds for the banks that moved here too
 * @param hasAllIdsLocally whether no look-up needs the blocks of a peer
 * @param skippedPositions spans the positions of which the index has only the own chain's IDs; null
 *     if there are none
 */
public record IndexCoverage(
    int clusterId,
    boolean isOwnClusterComplete,
    boolean areAllBanksComplete,
    boolean hasAllIdsLocally,
    @Nullable PositionRange skippedPositions) {
  /** Returns the coverage of an index that can answer every check, or none. */
  public static IndexCoverage createUniform(int clusterId, boolean isComplete) {
    return new IndexCoverage(clusterId, isComplete, isComplete, isComplete, null);
  }

  /**
   * Returns whether the index holds every executed transfer ID of {@code bank}, which must be from
   * the same ledger state as this coverage.
   */
  public boolean isComplete(@Nullable Bank bank) {
    return isOwnClusterComplete
        && (skippedPositions == null
            || (bank != null
                && bank.homeClusterId() == clusterId
                && bank.movedPosition() < skippedPositions.start()));
  }

  /**
   * Returns the position such that {@link #isComplete} holds for the home banks that moved here
   * before it. It is 0 unless {@link #isOwnClusterComplete}.
   */
  public long getFirstSkippedPosition() {
    if (!isOwnClusterComplete) {
      return 0;
    }
    return skippedPositions == null ? Long.MAX_VALUE : skippedPositions.start();
  }

  /** Returns whether the index holds every executed key of any region after {@code position}. */
  public boolean isCompleteAfter(long position) {
    return isOwnClusterComplete
        && (skippedPositions == null || skippedPositions.end() <= position + 1);
  }
}
