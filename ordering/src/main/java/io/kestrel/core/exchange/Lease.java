package io.kestrel.core.exchange;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.exchange.ExchangeMessage.Content;
import io.kestrel.core.exchange.ExchangeMessage.Status;
import io.kestrel.core.runtime.TimingPolicy;

/**
 * One peer's subscription to one chain, at the sender. The batches form one stream in height order,
 * which stays within a window above the height that the subscriber last reported. A thin link
 * therefore delays the stream, and leaves no gap in it.
 *
 * <p>The window is what the chain grew by, or 1.5 times what the subscriber received, in half a
 * lease. That bounds what still crosses the link after a subscription has ended.
 */
final class Lease {
  static final int MIN_WINDOW_BATCH_COUNT = 16;

  private static final int MAX_WINDOW_BATCH_COUNT = 512;

  /** The link may have become thinner since the last measurement. */
  private static final int MAX_RESTART_WINDOW_BATCH_COUNT = 64;

  private static final long WINDOW_NANOS = TimingPolicy.DEFAULT.leaseNanos() / 2;

  /** A local subscriber gets every new batch, and fetches what it lacks. */
  private final boolean local;

  private Content content = Content.NOTHING;
  private long endNanos;
  private long heldHeight;
  private long sentHeight;
  private long streamId;
  private long streamStartNanos;
  private long windowBatchCount;
  private long periodEndNanos = Long.MIN_VALUE;
  private long periodStartHeight;
  private boolean current;
  private boolean spareCapacity;
  private long previousPeriodBatchCount;

  /** The window when the subscriber last advanced. A gap stops it, and says nothing of the link. */
  private long restartWindowBatchCount;

  private long minWindowBatchCount = MIN_WINDOW_BATCH_COUNT;
  private long pushEndNanos = Long.MIN_VALUE;
  private long lastStatusNanos = Long.MIN_VALUE;

  /** The subscriber's clock minus this replica's, while the last renewal is unanswered. */
  private long echoOffsetNanos = Status.NO_ECHO;

  /** Whether a worker reads the next batches of the stream from the log. */
  boolean reading;

  Lease(boolean local) {
    this.local = local;
  }

  void renewSubscription(ExchangeMessage.Subscribe subscribe, Chain chain, long nowNanos) {
    long previousHeldHeight = heldHeight;
    heldHeight = Math.min(subscribe.heldHeight(), chain.getHeight());
    streamStartNanos = content == Content.BATCHES ? streamStartNanos : nowNanos;
    if (content != Content.BATCHES || subscribe.streamId() > streamId) {
      // A standby that gets batches has missed none.
      sentHeight = subscribe.resumes() && nowNanos >= pushEndNanos ? heldHeight : chain.getHeight();
      streamId = subscribe.streamId();
      periodStartHeight = heldHeight;
      previousPeriodBatchCount = 0;
      if (content == Content.BATCHES) {
        minWindowBatchCount = Math.max(MIN_WINDOW_BATCH_COUNT, restartWindowBatchCount);
        periodEndNanos = nowNanos + WINDOW_NANOS;
      }
    }

    if (nowNanos >= periodEndNanos) {
      minWindowBatchCount = MIN_WINDOW_BATCH_COUNT;
      periodEndNanos = nowNanos + WINDOW_NANOS;
      previousPeriodBatchCount = heldHeight - periodStartHeight;
      periodStartHeight = heldHeight;
    }
    long receivedCount = Math.max(previousPeriodBatchCount, heldHeight - periodStartHeight);
    windowBatchCount =
        Math.clamp(
            Math.max(3 * receivedCount / 2, countRecentBatches(chain, nowNanos)),
            minWindowBatchCount,
            MAX_WINDOW_BATCH_COUNT);
    if (heldHeight > previousHeldHeight) {
      restartWindowBatchCount = Math.min(windowBatchCount, MAX_RESTART_WINDOW_BATCH_COUNT);
    }
    // A chain can speed up fiftyfold between two renewals, so a current stream has no limit.
    current = local || heldHeight + windowBatchCount >= chain.getHeight();
    content = subscribe.content();
    echoOffsetNanos = local ? Status.NO_ECHO : subscribe.timestamp() - nowNanos;
    spareCapacity = subscribe.hasSpareCapacity();
    endNanos = nowNanos + TimingPolicy.DEFAULT.leaseNanos();
    recordSent(heldHeight);
  }

  /** Returns whether a renewal that arrived by {@code nanos} is unanswered. */
  boolean isUnansweredSince(long nanos) {
    return echoOffsetNanos != Status.NO_ECHO
        && endNanos - TimingPolicy.DEFAULT.leaseNanos() <= nanos;
  }

  /** Returns the {@link Status#echoNanos} of a status that leaves now. */
  long takeEchoNanos(long nowNanos) {
    lastStatusNanos = nowNanos;
    long echoNanos =
        echoOffsetNanos == Status.NO_ECHO ? Status.NO_ECHO : nowNanos + echoOffsetNanos;
    echoOffsetNanos = Status.NO_ECHO;
    return echoNanos;
  }

  long getLastStatusNanos() {
    return lastStatusNanos;
  }

  Content getContent() {
    return content;
  }

  long getStreamStartNanos() {
    return streamStartNanos;
  }

  /** Returns whether the subscriber gets new batches, on a link that can carry more than those. */
  boolean hasSpareCapacity() {
    return content == Content.BATCHES && current && spareCapacity;
  }

  long getHeldHeight() {
    return heldHeight;
  }

  long getSentHeight() {
    return sentHeight;
  }

  /** Returns the last height that may be sent. */
  long getWindowEndHeight() {
    return content == Content.BATCHES ? heldHeight + windowBatchCount : 0;
  }

  void recordSent(long height) {
    sentHeight = Math.max(sentHeight, height);
  }

  /** Gives a standby the new batches, even if it moves to another sender meanwhile. */
  void pushUntil(long nanos) {
    pushEndNanos = nanos;
  }

  /**
   * Returns whether the subscriber gets the batch that has just been appended at {@code height}.
   */
  boolean includesNewBatch(long height, long nowNanos) {
    return switch (content) {
      case BATCHES -> height == sentHeight + 1 && current;
      case STANDBY, NOTHING -> nowNanos < pushEndNanos;
      case HEIGHTS -> false;
    };
  }

  boolean hasEnded(long nowNanos) {
    return !reading
        && nowNanos >= pushEndNanos
        && (nowNanos > endNanos || content == Content.NOTHING);
  }

  private static int countRecentBatches(Chain chain, long nowNanos) {
    int count = 0;
    while (count < MAX_WINDOW_BATCH_COUNT
        && chain.holdsHeight(chain.getHeight() - count)
        && chain.getLink(chain.getHeight() - count).getArrivalNanos() > nowNanos - WINDOW_NANOS) {
      count++;
    }
    return count;
  }
}
