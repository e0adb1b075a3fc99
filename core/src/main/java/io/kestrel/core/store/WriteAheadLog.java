package io.kestrel.core.store;

import io.kestrel.protocol.codec.Encodable;
import org.jspecify.annotations.Nullable;

/**
 * The checksummed log of batches and vote state. Records become durable in order. Used on the
 * ordering stage, which waits for a write only when the disk is far behind.
 */
public interface WriteAheadLog {
  /** Receives the records of {@link #replay}. */
  interface RecordVisitor {
    void visitRecord(long address, byte[] record);
  }

  /**
   * Reads the intact records, oldest first. Called once, before any append. A tail that was never
   * synced is dropped.
   *
   * @return false if a record that had been durable is damaged or missing, unless that damage is
   *     acknowledged
   */
  boolean replay(RecordVisitor visitor);

  /**
   * Appends that the earlier records deal with the damage that {@link #replay} found. Later replays
   * then report only further damage.
   */
  void acknowledgeDamage();

  /** Appends a record and returns its address. Addresses increase. */
  long append(Encodable record);

  /**
   * Returns whether so many records are not durable that further appends may wait for the disk.
   * Thread-safe.
   */
  default boolean hasWriteBacklog() {
    return false;
  }

  /** Calls {@code onDurable} on the ordering stage once all earlier appends are on disk. */
  void sync(Runnable onDurable);

  /** Returns the record at {@code address}, or null if it is pruned or damaged. Thread-safe. */
  byte @Nullable [] read(long address);

  /**
   * Allows the records below {@code address} to be deleted, once all earlier appends are durable.
   */
  void prune(long address);
}
