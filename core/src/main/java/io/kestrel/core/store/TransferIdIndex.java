package io.kestrel.core.store;

import io.kestrel.protocol.transfer.TransferKey;
import java.util.List;

/**
 * The position of every transfer ID of the banks whose home is this cluster. Thread-safe. Inserting
 * the same mapping again is harmless. An insert replaces a position from before the last flush.
 */
public interface TransferIdIndex {
  long ABSENT = -1;

  /** The position of a recorded ID whose entry a snapshot skipped, until that is backfilled. */
  long UNKNOWN_POSITION = -2;

  /**
   * Maps {@code keys} to consecutive positions, which every later look-up sees. Waits for the disk
   * only when it is far behind.
   */
  void insertConsecutive(List<TransferKey> keys, long firstPosition);

  /** Adds many mappings of the history. Blocks; called by a worker. */
  void insertAll(List<TransferKey> keys, long[] positions);

  /** Returns each key's position, or {@link #ABSENT}. Blocks; called by a worker. */
  long[] findPositions(List<TransferKey> keys);

  /**
   * Makes all earlier inserts durable, then {@code coverage}, then calls {@code onDurable} on the
   * replica thread.
   *
   * @param coverage the caller's description of what the index holds
   */
  void flush(byte[] coverage, Runnable onDurable);

  /** Returns the last durable coverage; empty for a new index, or one that was found damaged. */
  byte[] readCoverage();

  /** Does what {@link #flush} does, and blocks until it is done. */
  void replaceCoverage(byte[] coverage);
}
