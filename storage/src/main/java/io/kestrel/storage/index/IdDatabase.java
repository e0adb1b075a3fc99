package io.kestrel.storage.index;

import io.kestrel.protocol.transfer.TransferKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The on-disk part of the ID index: RocksDB, or a map in the simulator. Every method blocks. */
public interface IdDatabase extends AutoCloseable {
  /**
   * Stores mappings, and a new coverage if it is not null, atomically and durably. The keys are
   * distinct and ascending. Calls do not overlap.
   */
  void write(List<IdMapping> mappings, byte @Nullable [] coverage);

  /** Returns the position of {@code key}, or {@code TransferIdIndex.ABSENT}. Thread-safe. */
  long findPosition(TransferKey key);

  /** Returns the keys above {@code previousKey}, or from the first, ascending. Thread-safe. */
  List<TransferKey> listKeys(@Nullable TransferKey previousKey, int maxCount);

  /**
   * Waits, for a bounded time, while so many writes await compaction that look-ups are slow, or
   * while merged files take too much space. A bulk load calls it between its writes. Thread-safe.
   */
  default void awaitCompaction() {}

  /** Says whether a filter keeps most look-ups away, so that less compaction pays. Thread-safe. */
  default void setFiltered(boolean isFiltered) {}

  long estimateIdCount();

  /** Returns the last coverage that was written, or no bytes. Thread-safe. */
  byte[] readCoverage();

  @Override
  void close();
}
