package io.kestrel.core.api.call;

import io.kestrel.core.runtime.TokenBucket;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;

/** What one principal's reads of one kind may take of this replica, over all its sessions. */
public final class ReadQuota {
  /** A read costs this many tokens, and a balance in a list costs one. */
  static final int TOKENS_PER_READ = 4;

  /** A replica at its own limit still admits these, so no group of principals shuts out another. */
  private static final int GUARANTEED_READS_PER_SECOND = 20;

  private static final int MAX_HELD_BYTES = 4 << 20;

  /** Receipts get a turn of the API's thread after this many reads, even in a burst. */
  private static final int MAX_STARTS_PER_TURN = 16;

  final WorkerQueue workerQueue;

  private final String description;
  private final CallMemory memory;
  private final Scheduler scheduler;
  private final TokenBucket tokens;
  private final TokenBucket guaranteedReads;
  private final int readsPerSecond;
  private final SequencedSet<Runnable> turnListeners = new LinkedHashSet<>();
  private int heldBytes;
  private int startCount;

  /** Creates a quota; {@code description} names the principal and the kind in error messages. */
  public ReadQuota(
      String description,
      int readsPerSecond,
      int burstCount,
      WorkerQueue workerQueue,
      CallMemory memory,
      Scheduler scheduler) {
    this.description = description;
    this.readsPerSecond = readsPerSecond;
    this.workerQueue = workerQueue;
    this.memory = memory;
    this.scheduler = scheduler;
    this.tokens =
        new TokenBucket(
            scheduler,
            (long) TOKENS_PER_READ * readsPerSecond,
            TimeUnit.SECONDS.toNanos(burstCount) / readsPerSecond);
    this.guaranteedReads = new TokenBucket(scheduler, GUARANTEED_READS_PER_SECOND);
  }

  public void countRead() {
    if (!tokens.tryAcquire(TOKENS_PER_READ)) {
      throw createException(readsPerSecond + " per second");
    }
  }

  public boolean tryCountListedBalance() {
    return tokens.tryAcquire();
  }

  public boolean tryCountGuaranteedReads(int readCount) {
    return guaranteedReads.tryAcquire(readCount);
  }

  /** Charges the memory of {@code call} until {@link #releaseCall}. */
  public void holdCall(Call call) {
    int sizeBytes = CallMemory.estimateBytes(call.getFrame());
    if (heldBytes + sizeBytes > MAX_HELD_BYTES) {
      throw createException(MAX_HELD_BYTES + " waiting bytes");
    }
    memory.reserveBytes(sizeBytes, heldBytes);
    heldBytes += sizeBytes;
  }

  public void releaseCall(Call call) {
    int sizeBytes = CallMemory.estimateBytes(call.getFrame());
    memory.releaseBytes(sizeBytes);
    heldBytes -= sizeBytes;
  }

  /** Returns whether a read may start now. If not, {@code onNextTurn} runs when one may. */
  public boolean tryStartRead(Runnable onNextTurn) {
    long delayNanos = workerQueue.getDelayNanos();
    if (startCount < MAX_STARTS_PER_TURN && delayNanos == 0) {
      startCount++;
      return true;
    }
    if (turnListeners.isEmpty()) {
      var _ = scheduler.schedule(delayNanos, this::startTurn);
    }
    turnListeners.add(onNextTurn);
    return false;
  }

  private void startTurn() {
    startCount = 0;
    // One listener may use up a turn, so each turn starts with another.
    List<Runnable> listeners = new ArrayList<>(turnListeners);
    Collections.rotate(listeners, -1);
    turnListeners.clear();
    listeners.forEach(Runnable::run);
  }

  private CallException createException(String limit) {
    return new CallException(
        ErrorCode.QUOTA_EXCEEDED,
        description
            + " have reached their limit of "
            + limit
            + " at this replica; read less often");
  }
}
