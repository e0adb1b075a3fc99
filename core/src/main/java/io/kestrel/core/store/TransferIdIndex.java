package io.kestrel.core.store;

import io.kestrel.protocol.transfer.TransferKey;
import java.util.List;
import java.util.function.BooleanSupplier;

/** The position of every executed transfer ID. Only {@link #ABSENT} shows that an ID is new. */
public interface TransferIdIndex {
  long ABSENT = -1;

  /** The position of a recorded ID whose entry a snapshot skipped, until that is backfilled. */
  long UNKNOWN_POSITION = -2;

  /**
   * The look-up is incomplete: the index has a gap, a block is on a peer, or the bank has used its
   * share of disk reads.
   */
  long UNRESOLVED = -3;

  static boolean hasUnresolved(long[] positions) {
    for (long position : positions) {
      if (position == UNRESOLVED) {
        return true;
      }
    }
    return false;
  }

  /** Returns each key's position, or one of the constants. Blocks; called by a worker. */
  long[] findPositions(List<TransferKey> keys);

  /** Keeps look-ups of the bank's keys fast, even if this replica makes none for now. */
  default void expectLookups(int bankId) {}

  /**
   * Replaces the {@link #UNRESOLVED} elements of {@code positions}, for the {@code keys} of one
   * bank. Called on the replica thread.
   *
   * @param isNeeded returns false once nothing will read the result
   * @param onFinished runs later, exactly once. After a timeout, some elements are still
   *     unresolved.
   */
  void resolvePositions(
      List<TransferKey> keys, long[] positions, BooleanSupplier isNeeded, Runnable onFinished);
}
