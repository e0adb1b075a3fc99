package io.kestrel.core.api.admission;

import io.kestrel.core.runtime.ShareMechanism;
import io.kestrel.protocol.api.Share;
import java.util.Collection;
import java.util.function.LongToDoubleFunction;

/**
 * Computes the share of an overloaded replica. It is one number for all banks: the max-min fair
 * level, which only the banks that ask for more notice.
 */
interface SharePolicy {
  /** Far above any replica's capacity, and within the range of the frame's fields. */
  long MAX_SHARE = 1 << 30;

  /**
   * The state at one update.
   *
   * @param targetQueuedCost the queue that keeps the windows full, and no longer
   * @param freeCost the cost that the windows could admit now
   * @param costPerSecond the rate at which the windows admit while they are full
   */
  record Load(
      Collection<BankFlow> banks,
      long targetQueuedCost,
      long freeCost,
      double costPerSecond,
      long periodNanos) {}

  static SharePolicy create(ShareMechanism mechanism) {
    return switch (mechanism) {
      case CREDITS -> new CreditPolicy();
      case RATES -> new RatePolicy();
    };
  }

  /** Returns the next share, which is at least 1. {@code share} is 0 at an overload's start. */
  long computeShare(long share, Load load);

  /** Returns the open cost of a bank that uses all of {@code share}. */
  long computeMaxOpenCost(long share);

  Share createFrame(long share);

  /** Returns the lowest level at which the increasing {@code total} reaches {@code target}. */
  static long findLevel(LongToDoubleFunction total, double target) {
    long low = 1;
    long high = MAX_SHARE;
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (total.applyAsDouble(middle) >= target) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
