package io.kestrel.server.transport;

import io.kestrel.core.runtime.TokenBucket;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the input of each known replica, whether or not its messages are valid. It counts frames
 * and bytes, because a budget of time would pause the leader on a busy machine. Used on one event
 * loop.
 */
final class KnownPeerThrottle {
  private static final int MAX_BYTES_PER_SECOND = 256 << 20;

  /** What a frame counts beyond its size, which admits 32,768 a second. */
  private static final int FRAME_COST_BYTES = 8 << 10;

  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int MIN_EVICTION_THRESHOLD = 1_024;

  private final Scheduler scheduler;
  private final Diagnostics diagnostics;

  /** The budgets that have recently been charged. */
  private final Map<PublicKey, TokenBucket> budgets = new HashMap<>();

  /** The number of budgets at which the full ones are dropped. */
  private int evictionThreshold = MIN_EVICTION_THRESHOLD;

  KnownPeerThrottle(Scheduler scheduler, Diagnostics diagnostics) {
    this.scheduler = scheduler;
    this.diagnostics = diagnostics;
  }

  /** Charges input that has been handled, and pauses {@code connection} until that is paid for. */
  void countInput(Connection connection, int inputBytes, int frameCount) {
    TokenBucket budget = getBudget(connection.getPeer());
    budget.charge(inputBytes + frameCount * FRAME_COST_BYTES);
    long delayNanos = budget.getDelayNanos();
    if (delayNanos > 0) {
      diagnostics.countEvent("peer_throttled");
      connection.pauseReading();
      var _ = scheduler.schedule(delayNanos, connection::resumeReading);
    }
  }

  /** Returns whether a message of a path that cannot pause may be delivered. */
  boolean tryAdmitMessage(PublicKey peer, int messageBytes) {
    boolean isAdmitted = getBudget(peer).tryAcquire(messageBytes + FRAME_COST_BYTES);
    if (!isAdmitted) {
      diagnostics.countEvent("peer_throttled");
    }
    return isAdmitted;
  }

  private TokenBucket getBudget(PublicKey peer) {
    TokenBucket budget = budgets.get(peer);
    if (budget == null) {
      if (budgets.size() >= evictionThreshold) {
        budgets.values().removeIf(TokenBucket::isFull);
        evictionThreshold = Math.max(MIN_EVICTION_THRESHOLD, 2 * budgets.size());
      }
      budget = new TokenBucket(scheduler, MAX_BYTES_PER_SECOND, BURST_NANOS);
      budgets.put(peer, budget);
    }
    return budget;
  }
}
