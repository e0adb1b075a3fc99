package io.kestrel.storage.entries;

import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.storage.disk.StorageThreads;
import io.kestrel.storage.disk.WriteQueue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Chooses the thread that hashes {@link RecentEntries}. A large cut is hashed on the hashing thread
 * while it executes. A thread that needs a node sooner does the remaining work itself.
 */
final class EntryHasher {
  /** About 0.2 ms of hashing, which is what two thread wake-ups cost. */
  private static final int MIN_TASK_BLOCK_COUNT = 4;

  private final RecentEntries entries;
  private final WriteQueue queue;
  private final Executor executionStage;
  private final int minTaskEntryCount;

  // Used on the execution stage.
  private long unscheduledEntryCount;
  private int pendingCallbackCount;

  EntryHasher(RecentEntries entries, SegmentLayout layout, StorageThreads threads) {
    this.entries = entries;
    queue = threads.createQueue(StorageThreads.HASHING_QUEUE_NAME);
    executionStage = threads.executionStage();
    minTaskEntryCount = MIN_TASK_BLOCK_COUNT << layout.blockLevel();
  }

  /** Called on the execution stage after it has appended {@code entryCount} entries. */
  void onAppended(int entryCount) {
    unscheduledEntryCount += entryCount;
    if (unscheduledEntryCount >= minTaskEntryCount) {
      unscheduledEntryCount = 0;
      long size = entries.getSize();
      queue.submit(() -> entries.hashEntries(size));
    }
  }

  /** Implements {@link SegmentStore#computeTreeHead}. */
  void computeTreeHead(Consumer<TreeHead> callback) {
    long size = entries.finishCut();
    unscheduledEntryCount = 0;
    if (pendingCallbackCount == 0 && size - entries.getHashedSize() < minTaskEntryCount) {
      callback.accept(entries.hashEntries(size).getTreeHead());
      return;
    }
    pendingCallbackCount++;
    queue.submit(
        () -> {
          TreeHead head = entries.hashEntries(size).getTreeHead();
          executionStage.execute(
              () -> {
                pendingCallbackCount--;
                callback.accept(head);
              });
        });
  }

  /**
   * Returns a frontier of at least {@code size} entries, which must not be changed. Thread-safe.
   */
  MerkleFrontier awaitFrontier(long size) {
    if (size > entries.getHashedSize()) {
      // A queued task must compute its tree head before the frontier passes its size.
      queue.drain();
    }
    return entries.hashEntries(size);
  }
}
