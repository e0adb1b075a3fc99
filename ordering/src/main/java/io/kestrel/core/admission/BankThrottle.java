package io.kestrel.core.admission;

import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.protocol.transfer.Request;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Shares the {@link OrderingWindow} among the cluster's banks, by their bytes in certified batches
 * that have not executed. A bank with no such bytes is never throttled. Every voter keeps this
 * account, so that it does not mistake its leader's back-pressure for censorship.
 */
public final class BankThrottle {
  /** A full congestion window throttles a bank with a third of the unordered bytes or more. */
  private static final int DOMINANT_SHARE_DIVISOR = 3;

  /** A follower allows for a leader whose windows are smaller than its own by this factor. */
  private static final double FOLLOWER_TOLERANCE = 1.5;

  /**
   * A batch beyond this multiple of a voter's windows is excessive, whatever the leader measured.
   */
  private static final int EXCESS_FACTOR = 3;

  /** A correct leader has seen the same delays this long after its first excessive batch. */
  private static final long EXCESS_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Exceeds the time for which the pool keeps a request. */
  private static final long THROTTLE_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final OrderingWindow window;
  private final Scheduler scheduler;
  private final Deque<UnorderedBatch> batches = new ArrayDeque<>();
  private final Map<Integer, Long> throttledNanosByBankId = new HashMap<>();
  private final TrafficShare trafficShare = new TrafficShare();
  private Usage unordered = new Usage();
  private int coordinatorId = -1;

  // The current leader's latest run of excessive batches; the times are equal outside a run.
  private long firstExcessNanos = Long.MIN_VALUE;
  private long lastExcessNanos = Long.MIN_VALUE;

  // The own requests in the cut that is executing, and when the newest of them were certified.
  private long cutBytes;
  private long cutCertifiedNanos;

  private record UnorderedBatch(long height, long certifiedNanos, Usage usage) {}

  /** Bytes of requests, in total and by bank. */
  public static final class Usage {
    private final Map<Integer, Long> bytesByBankId = new HashMap<>();
    private long totalBytes;

    public long getTotalBytes() {
      return totalBytes;
    }

    public long getBankBytes(int bankId) {
      return bytesByBankId.getOrDefault(bankId, 0L);
    }

    public void addRequest(Request request) {
      addBytes(request.getHeader().bankId(), request.getSizeBytes());
    }

    private void addBytes(int bankId, long sizeBytes) {
      totalBytes += sizeBytes;
      bytesByBankId.merge(bankId, sizeBytes, (sum, added) -> sum + added == 0 ? null : sum + added);
    }
  }

  public BankThrottle(OrderingWindow window, Scheduler scheduler) {
    this.window = window;
    this.scheduler = scheduler;
  }

  /** Returns whether a leader may add a request of the bank to a batch with {@code selected}. */
  public boolean admitsBank(int bankId, Usage selected) {
    long bankBytes = unordered.getBankBytes(bankId) + selected.getBankBytes(bankId);
    long totalBytes = unordered.totalBytes + selected.totalBytes;
    long windowBytes = computeCongestionWindowBytes();
    if (isDominant(bankBytes, totalBytes)
        && selected.getBankBytes(bankId) >= window.computeBatchBytes(windowBytes)) {
      return false;
    }
    int bankCount = Math.max(unordered.bytesByBankId.size(), selected.bytesByBankId.size());
    return !exceedsShare(bankBytes, totalBytes, bankCount, windowBytes);
  }

  /**
   * Returns since when the bank's requests are due in a batch, or {@link Long#MAX_VALUE} while it
   * is throttled. With {@code following}, that includes whenever a correct leader may throttle it.
   */
  public long getReleaseNanos(int bankId, boolean following) {
    if (following ? mayBeThrottled(bankId) : !admitsBank(bankId, new Usage())) {
      return Long.MAX_VALUE;
    }
    return throttledNanosByBankId.getOrDefault(bankId, Long.MIN_VALUE);
  }

  /** Returns whether a correct leader may have throttled the bank within the last tick. */
  public boolean isRecentlyThrottled(int bankId) {
    return getReleaseNanos(bankId, /* following= */ true)
        > scheduler.getMonotonicNanos() - Scheduler.TICK_NANOS;
  }

  /** Returns whether a correct leader may throttle all busy banks, because execution lags. */
  public boolean isChainWindowFull() {
    return FOLLOWER_TOLERANCE * unordered.totalBytes >= window.getChainWindowBytes();
  }

  public long getUnorderedBytes(int bankId) {
    return unordered.getBankBytes(bankId);
  }

  public void addCertified(long height, Payload payload) {
    if (payload.requests().isEmpty()) {
      return;
    }
    Usage usage = new Usage();
    long windowBytes = computeCongestionWindowBytes();
    for (MarkedRequest marked : payload.requests()) {
      if (isExcessive(marked.request().getHeader().bankId(), usage, windowBytes)) {
        recordExcess(scheduler.getMonotonicNanos());
      }
      usage.addRequest(marked.request());
    }
    batches.addLast(new UnorderedBatch(height, scheduler.getMonotonicNanos(), usage));
    usage.bytesByBankId.forEach(unordered::addBytes);
  }

  /**
   * Returns whether the leader has gone on certifying excessive batches, once for each run of them.
   *
   * @param toleranceNanos how much earlier than this replica the leader may execute a cut
   */
  public boolean takeViolation(long toleranceNanos) {
    boolean isViolated = lastExcessNanos - firstExcessNanos > EXCESS_GRACE_NANOS + toleranceNanos;
    if (isViolated) {
      clearExcess();
    }
    return isViolated;
  }

  public void clearExcess() {
    firstExcessNanos = Long.MIN_VALUE;
    lastExcessNanos = Long.MIN_VALUE;
  }

  private void recordExcess(long nowNanos) {
    if (nowNanos > lastExcessNanos + THROTTLE_RETENTION_NANOS) {
      firstExcessNanos = nowNanos;
    }
    lastExcessNanos = nowNanos;
  }

  private boolean isExcessive(int bankId, Usage selected, long congestionWindowBytes) {
    long totalBytes = (unordered.totalBytes + selected.totalBytes) / EXCESS_FACTOR;
    return totalBytes >= Math.min(congestionWindowBytes, window.getChainWindowBytes())
        && exceedsShare(
            (unordered.getBankBytes(bankId) + selected.getBankBytes(bankId)) / EXCESS_FACTOR,
            totalBytes,
            Math.max(unordered.bytesByBankId.size(), selected.bytesByBankId.size()),
            congestionWindowBytes);
  }

  /** Records an executed batch of any chain. */
  public void recordExecuted(long height, long requestSizeBytes, boolean isOwn) {
    trafficShare.recordBatch(requestSizeBytes, isOwn, scheduler.getMonotonicNanos());
    while (isOwn && !batches.isEmpty() && batches.getFirst().height() <= height) {
      UnorderedBatch batch = batches.removeFirst();
      for (int bankId : batch.usage().bytesByBankId.keySet()) {
        if (mayBeThrottled(bankId)) {
          throttledNanosByBankId.put(bankId, scheduler.getMonotonicNanos());
        }
      }
      batch.usage().bytesByBankId.forEach((bankId, size) -> unordered.addBytes(bankId, -size));
      cutBytes += batch.usage().totalBytes;
      cutCertifiedNanos = batch.certifiedNanos();
    }
  }

  /** Ends a cut, and returns whether it may have released a throttled bank. */
  public boolean recordCut(BatchHeader cut) {
    if (cut.clusterId() != coordinatorId) {
      coordinatorId = cut.clusterId();
      window.resetBaseDelay();
    }
    long nowNanos = scheduler.getMonotonicNanos();
    if (cutBytes > 0) {
      window.recordCut(cutBytes, nowNanos - cutCertifiedNanos, nowNanos);
    }
    cutBytes = 0;
    throttledNanosByBankId.values().removeIf(nanos -> nowNanos - nanos > THROTTLE_RETENTION_NANOS);
    return !throttledNanosByBankId.isEmpty();
  }

  public void clearBatches() {
    batches.clear();
    unordered = new Usage();
  }

  private long computeCongestionWindowBytes() {
    if (!trafficShare.isMajor()) {
      return Long.MAX_VALUE;
    }
    long nowNanos = scheduler.getMonotonicNanos();
    long ageNanos = getOldestAgeNanos(nowNanos);
    return Math.max(
        Math.min(
            window.getCongestionWindowBytes(nowNanos),
            window.computeOverdueWindowBytes(ageNanos, nowNanos)),
        window.computeExemptBytes(ageNanos, nowNanos));
  }

  private long getOldestAgeNanos(long nowNanos) {
    return batches.isEmpty() ? 0 : nowNanos - batches.getFirst().certifiedNanos();
  }

  private boolean mayBeThrottled(int bankId) {
    long nowNanos = scheduler.getMonotonicNanos();
    return exceedsShare(
        (long) (FOLLOWER_TOLERANCE * unordered.getBankBytes(bankId)),
        (long) (FOLLOWER_TOLERANCE * unordered.totalBytes),
        unordered.bytesByBankId.size(),
        Math.min(
            window.estimateLeaderWindowBytes(nowNanos),
            window.computeOverdueWindowBytes(getOldestAgeNanos(nowNanos), nowNanos)));
  }

  private boolean exceedsShare(
      long bankBytes, long totalBytes, int bankCount, long congestionWindowBytes) {
    long chainWindowBytes = window.getChainWindowBytes();
    return (totalBytes >= chainWindowBytes && bankBytes * bankCount >= chainWindowBytes)
        || (totalBytes >= congestionWindowBytes
            && bankBytes >= OrderingWindow.MIN_CONGESTION_WINDOW_BYTES
            && isDominant(bankBytes, totalBytes));
  }

  private static boolean isDominant(long bankBytes, long totalBytes) {
    return bankBytes >= totalBytes / DOMINANT_SHARE_DIVISOR;
  }
}
