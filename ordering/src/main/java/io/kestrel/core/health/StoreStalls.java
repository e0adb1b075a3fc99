package io.kestrel.core.health;

import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.protocol.runtime.Scheduler;

/**
 * Measures how long the stores behind execution have made no progress. The log may sync at full
 * speed meanwhile. It counts ticks, so that a pause of the process is not blamed on the disk.
 */
public final class StoreStalls {
  private final ReplicaStorage storage;

  private long lastWritePosition = EntryStore.NO_PENDING_WRITE;
  private long writeStallNanos;
  private long backlogSize = -1;
  private boolean executionBlocked;

  public StoreStalls(ReplicaStorage storage) {
    this.storage = storage;
  }

  void onTick() {
    long position = storage.entries().getPendingWritePosition();
    boolean isStalled = position != EntryStore.NO_PENDING_WRITE && position == lastWritePosition;
    writeStallNanos = isStalled ? writeStallNanos + Scheduler.TICK_NANOS : 0;
    lastWritePosition = position;

    long size = storage.hasWriteBacklog() ? storage.entries().getSize() : -1;
    executionBlocked = size >= 0 && size == backlogSize;
    backlogSize = size;
  }

  /** Returns the duration of the pending write of entries, which buffers hide for some time. */
  long getWriteStallNanos() {
    return writeStallNanos;
  }

  /** Returns whether a write backlog has kept execution from adding an entry for a whole tick. */
  boolean isExecutionBlocked() {
    return executionBlocked;
  }
}
