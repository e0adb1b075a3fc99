package io.kestrel.core.store;

import io.kestrel.protocol.transfer.TransferKey;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * The position of every executed transfer ID. A look-up's result is a position or one of three
 * negative constants, so callers test it with the predicates, and never by its sign.
 */
public interface TransferIdIndex {
  long ABSENT = -1;

  /** The position of a recorded ID whose entry a snapshot skipped, until that is backfilled. */
  long UNKNOWN_POSITION = -2;

  /**
   * The look-up is incomplete: the index has a gap, a block is on a peer, or the bank has used its
   * share of disk reads.
   */
  long UNRESOLVED = -3;

  /** Returns whether an entry records the key, even if its position is unknown. */
  static boolean isRecorded(long result) {
    return hasPosition(result) || result == UNKNOWN_POSITION;
  }

  /** Returns whether the key is new. An unresolved key is neither absent nor recorded. */
  static boolean isAbsent(long result) {
    return result == ABSENT;
  }

  static boolean hasPosition(long result) {
    return result >= 0;
  }

  static boolean isUnresolved(long result) {
    return result == UNRESOLVED;
  }

  static boolean hasUnresolved(long[] positions) {
    for (long position : positions) {
      if (isUnresolved(position)) {
        return true;
      }
    }
    return false;
  }

  /** Returns each key's position, or one of the constants. Blocks; called by a worker. */
  long[] findPositions(List<TransferKey> keys);

  /** Keeps look-ups of the bank's keys fast, even if none is made for now. Thread-safe. */
  default void expectLookups(int bankId) {}

  /**
   * Replaces the {@link #UNRESOLVED} elements of {@code positions}, for the {@code keys} of one
   * bank. Called on the stage that owns this object.
   *
   * @param isNeeded returns false once nothing will read the result
   * @param onFinished runs later, exactly once. After a timeout, some elements are still
   *     unresolved.
   */
  default void resolvePositions(
      List<TransferKey> keys, long[] positions, BooleanSupplier isNeeded, Runnable onFinished) {
    resolvePositions(keys.getFirst().bankId(), keys, positions, isNeeded, onFinished);
  }

  /** Does the same for any keys. Only look-ups with the same {@code queueId} delay each other. */
  void resolvePositions(
      int queueId,
      List<TransferKey> keys,
      long[] positions,
      BooleanSupplier isNeeded,
      Runnable onFinished);
}
