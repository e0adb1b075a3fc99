package io.kestrel.client.internal.submission;

import io.kestrel.client.internal.session.ReplicaLink;
import io.kestrel.protocol.transfer.RequestHeader;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Limits the open requests of a bank that a voter has answered with {@code OVERLOADED}. There is no
 * limit before that. A signed transfer can be refused only after its expiry, so the excess stays
 * unsigned in the {@link BankQueue}, where it forms larger requests. See journal/admission.md.
 *
 * <p>Each round trip with a rejection decreases the window by a factor, and receipts increase it. A
 * window below 1 is one request of that fraction of the maximum size. A rejected request keeps its
 * slot, so its resend replaces a new request and adds no load.
 */
final class OverloadWindow {
  private static final double UNLIMITED = Double.POSITIVE_INFINITY;
  private static final double MIN_WINDOW = 1.0 / 32;
  private static final double DECREASE_FACTOR = 0.8;

  /** Absorbs the bursts of a small bank that signs each transfer by itself. */
  private static final int MIN_QUEUED_COUNT = 4;

  /** A window grows by one request per round trip, or by this fraction if that is more. */
  private static final double MIN_GROWTH_FRACTION = 1.0 / 16;

  /**
   * After this time without a rejection, an unconfirmed limit ends. A confirmed one doubles per
   * round trip, and ends once it has not been full for this long.
   */
  private static final long RECOVERY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Set<ReplicaLink> rejectingVoters = new HashSet<>(0);
  private double window = UNLIMITED;
  private int openCount;
  private int rejectedCount;
  private int voterOffset;

  /** Whether f + 1 voters have rejected. Until then the window doubles, since all may be liars. */
  private boolean isConfirmed;

  private long lastDecreaseNanos;
  private long lastRejectionNanos;
  private long lastFullNanos;

  /** Returns how many transfers a new request may hold; 0 if the bank must wait for a receipt. */
  int computeAllowedCount(long nowNanos) {
    long lastSignalNanos =
        isConfirmed ? Math.max(lastRejectionNanos, lastFullNanos) : lastRejectionNanos;
    if (isLimited() && rejectedCount == 0 && nowNanos - lastSignalNanos >= RECOVERY_DELAY_NANOS) {
      window = UNLIMITED;
      isConfirmed = false;
      rejectingVoters.clear();
    }
    if (openCount >= getSlotCount()) {
      lastFullNanos = nowNanos;
      return 0;
    }
    return getMaxRequestSize();
  }

  boolean allowsResend() {
    return openCount - rejectedCount < getSlotCount();
  }

  /** Returns how many unsent transfers the window admits in about half a round trip. */
  long computeMaxQueuedCount(int maxRequestSize) {
    return isConfirmed
        ? Math.max(
            MIN_QUEUED_COUNT,
            (long) Math.max(1, getSlotCount() / 2) * Math.min(maxRequestSize, getMaxRequestSize()))
        : Long.MAX_VALUE;
  }

  /** Returns how many voters after its usual one the bank sends to. A decrease advances it. */
  int getVoterOffset() {
    return voterOffset;
  }

  void recordSent() {
    openCount++;
  }

  /** Records an {@code OVERLOADED} answer to the latest attempt of an open request. */
  void recordRejection(
      ReplicaLink voter, int weakQuorumSize, long signedNanos, int transferCount, long nowNanos) {
    rejectedCount++;
    lastRejectionNanos = nowNanos;
    if (!isConfirmed) {
      rejectingVoters.add(voter);
      isConfirmed = rejectingVoters.size() >= weakQuorumSize;
    }
    // A request from before the last decrease shows nothing about the current window.
    if (isLimited() && signedNanos - lastDecreaseNanos <= 0) {
      return;
    }
    double usage =
        openCount > 1 ? openCount : (double) transferCount / RequestHeader.MAX_TRANSFER_COUNT;
    window = Math.max(DECREASE_FACTOR * Math.min(window, usage), isConfirmed ? MIN_WINDOW : 1);
    lastDecreaseNanos = nowNanos;
    voterOffset++;
  }

  /** Records that a rejected request was sent again, or has ended. */
  void clearRejection() {
    rejectedCount--;
  }

  void recordFinished() {
    openCount--;
  }

  void recordReceipt(long nowNanos) {
    boolean isRecovering = !isConfirmed || nowNanos - lastRejectionNanos >= RECOVERY_DELAY_NANOS;
    if (window < 1) {
      window = isRecovering ? 2 * window : window / DECREASE_FACTOR;
    } else if (2 * openCount >= window) {
      window += isRecovering ? 1 : Math.max(1 / window, MIN_GROWTH_FRACTION);
    }
  }

  private boolean isLimited() {
    return window != UNLIMITED;
  }

  private int getMaxRequestSize() {
    return (int) (Math.min(window, 1) * RequestHeader.MAX_TRANSFER_COUNT);
  }

  private int getSlotCount() {
    return Math.max(1, (int) window);
  }
}
