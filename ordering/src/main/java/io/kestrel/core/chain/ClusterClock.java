package io.kestrel.core.chain;

import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;

/**
 * The time that a cluster's voters agree on, from the wall clocks that they report. A leader
 * proposes it instead of its own clock, so one wrong clock neither moves the chain's time nor costs
 * a view.
 *
 * <p>Chain time never decreases. While it is ahead of the clocks, or most of them disagree, it
 * advances at three quarters of the monotonic clock's rate, so that requests still expire and rate
 * limits still refill. A voter that sees a quorum of clocks agree rejects a timestamp that is
 * behind them.
 */
public final class ClusterClock {
  private static final long TOLERANCE_MILLIS = 10_000;

  /** The most that one batch advances chain time without the wall clocks. */
  private static final long MAX_SLEW_MILLIS = 500;

  /**
   * Under load a batch is proposed as soon as its parent arrives, so the time since then omits most
   * of the time that passes. The time since an ancestor this many heights earlier does not.
   */
  private static final int ANCESTOR_DISTANCE = 8;

  private static final double SLEW_RATE = 0.75;

  /** How long the leader may take to learn that the clocks have stepped forward. */
  private static final long STEP_GRACE_MILLIS = 2_000;

  private final PeerDirectory directory;
  private final Scheduler scheduler;

  /** Each peer's wall clock minus this replica's monotonic clock. */
  private final Map<PublicKey, Long> offsetMillisByPeer = new LinkedHashMap<>();

  private long ownOffsetMillis;

  /**
   * The last proposed timestamp that was not behind the clocks, and the monotonic time until which
   * it bounds later ones in their stead.
   */
  private long timelyTimestampMillis;

  private long graceEndMillis = Long.MIN_VALUE;

  public ClusterClock(PeerDirectory directory, Scheduler scheduler) {
    this.directory = directory;
    this.scheduler = scheduler;
  }

  public void recordReport(PublicKey localPeer, long wallClockMillis) {
    forgetReportsAfterOwnStep();
    if (offsetMillisByPeer.put(localPeer, wallClockMillis - getMonotonicMillis()) == null) {
      offsetMillisByPeer.keySet().removeIf(peer -> !directory.isLocalPeer(peer));
    }
  }

  /** Returns a timestamp for the child of the tip that a quorum will accept. */
  public long selectTimestamp(Chain chain) {
    long parentMillis = chain.getTip().header().timestampMillis();
    OptionalLong agreed = findAgreedMillis(chain.getConfiguration());
    if (agreed.isPresent() && agreed.getAsLong() > parentMillis - TOLERANCE_MILLIS / 2) {
      return Math.max(agreed.getAsLong(), parentMillis);
    }
    double rate = computeLagMillis(chain) > MAX_SLEW_MILLIS ? 1 : SLEW_RATE;
    return Math.min(extrapolateChainTime(chain, rate), parentMillis + MAX_SLEW_MILLIS);
  }

  /**
   * Returns whether {@code timestampMillis} is behind this replica's clock while fewer than a
   * quorum of clocks is known, as after a start or a pause. Its batch would execute requests at a
   * past time.
   */
  public boolean isAwaitingReports(Chain chain, long timestampMillis) {
    Configuration configuration = chain.getConfiguration();
    return timestampMillis < scheduler.getWallClockMillis() - MAX_SLEW_MILLIS
        && listSortedClocks(configuration).length < configuration.getQuorumSize();
  }

  /** Returns whether a correct leader would now advance chain time at the full rate, or faster. */
  public boolean isChainTimeBehind(Chain chain) {
    return computeLagMillis(chain) > TOLERANCE_MILLIS / 2;
  }

  /** Returns the time on which most responsive voters agree, or else the tip's. */
  public long computeMedianMillis(Chain chain) {
    return findMedianMillis(chain.getConfiguration(), clockCount -> clockCount / 2 + 1)
        .orElse(chain.getTip().header().timestampMillis());
  }

  private long computeLagMillis(Chain chain) {
    return computeMedianMillis(chain) - chain.getTip().header().timestampMillis();
  }

  /** Returns the median of the responsive voters' clocks, if a quorum of them is near it. */
  private OptionalLong findAgreedMillis(Configuration configuration) {
    return findMedianMillis(configuration, _ -> configuration.getQuorumSize());
  }

  private long[] listSortedClocks(Configuration configuration) {
    forgetReportsAfterOwnStep();
    long[] clocks = new long[configuration.voters().size()];
    int clockCount = 0;
    for (Voter voter : configuration.voters()) {
      PublicKey key = voter.getIdentityKey();
      Long offsetMillis = offsetMillisByPeer.get(key);
      if (key.equals(directory.getIdentityKey())) {
        clocks[clockCount++] = scheduler.getWallClockMillis();
      } else if (offsetMillis != null && directory.isResponsive(key)) {
        clocks[clockCount++] = offsetMillis + getMonotonicMillis();
      }
    }
    Arrays.sort(clocks, 0, clockCount);
    return Arrays.copyOf(clocks, clockCount);
  }

  private OptionalLong findMedianMillis(
      Configuration configuration, IntUnaryOperator minAgreeingCount) {
    long[] clocks = listSortedClocks(configuration);
    int clockCount = clocks.length;
    if (clockCount == 0) {
      return OptionalLong.empty();
    }
    long median = clocks[clockCount / 2];
    int agreeingCount = 0;
    for (int index = 0; index < clockCount; index++) {
      if (isWithin(clocks[index], median, TOLERANCE_MILLIS / 2)) {
        agreeingCount++;
      }
    }
    return agreeingCount >= minAgreeingCount.applyAsInt(clockCount)
        ? OptionalLong.of(median)
        : OptionalLong.empty();
  }

  /**
   * Returns whether the child of the tip may have the timestamp now: it is near this replica's
   * clock or the agreed time, or it is not behind the agreed time and chain time has reached it at
   * the rate of the monotonic clock.
   *
   * @throws VerificationException if waiting does not make it acceptable
   */
  public boolean verifyTimestamp(long timestampMillis, Chain chain) {
    long parentMillis = chain.getTip().header().timestampMillis();
    long stepMillis = timestampMillis - parentMillis;
    boolean nearClock = isWithin(timestampMillis, scheduler.getWallClockMillis(), TOLERANCE_MILLIS);
    OptionalLong agreed =
        nearClock ? OptionalLong.empty() : findAgreedMillis(chain.getConfiguration());
    nearClock |=
        agreed.isPresent() && isWithin(timestampMillis, agreed.getAsLong(), TOLERANCE_MILLIS / 2);
    if (stepMillis < 0 || (stepMillis > MAX_SLEW_MILLIS && !nearClock)) {
      throw new VerificationException(
          "timestampMillis=%d, expected at least the parent's %d, and near that, this replica's clock or the voters' time"
              .formatted(timestampMillis, parentMillis));
    }
    requireTimely(timestampMillis, agreed);
    return nearClock || timestampMillis <= extrapolateChainTime(chain, 1);
  }

  private void requireTimely(long timestampMillis, OptionalLong agreed) {
    if (agreed.isEmpty() || timestampMillis >= agreed.getAsLong() - TOLERANCE_MILLIS) {
      timelyTimestampMillis = timestampMillis;
      graceEndMillis = getMonotonicMillis() + STEP_GRACE_MILLIS;
    } else if (getMonotonicMillis() > graceEndMillis
        || timestampMillis < timelyTimestampMillis - TOLERANCE_MILLIS) {
      throw new VerificationException(
          "timestampMillis=%d, expected at most %d ms before the voters' time %d"
              .formatted(timestampMillis, TOLERANCE_MILLIS, agreed.getAsLong()));
    }
  }

  /** Returns the time that the chain has reached, if it has advanced at {@code rate}. */
  private long extrapolateChainTime(Chain chain, double rate) {
    long ancestorHeight = Math.max(chain.getHeight() - ANCESTOR_DISTANCE, chain.getBaseHeight());
    return Math.max(
        extrapolateTimestamp(chain.getLastLink(), rate),
        extrapolateTimestamp(chain.getLink(ancestorHeight), rate));
  }

  private long extrapolateTimestamp(ChainLink link, double rate) {
    long ageNanos = scheduler.getMonotonicNanos() - link.getArrivalNanos();
    return link.getHeader().timestampMillis()
        + TimeUnit.NANOSECONDS.toMillis((long) (ageNanos * rate));
  }

  /** A region's clocks often step together, which makes the peers' last reports wrong. */
  private void forgetReportsAfterOwnStep() {
    long offsetMillis = scheduler.getWallClockMillis() - getMonotonicMillis();
    if (!isWithin(offsetMillis, ownOffsetMillis, TOLERANCE_MILLIS / 4)) {
      offsetMillisByPeer.clear();
    }
    ownOffsetMillis = offsetMillis;
  }

  private static boolean isWithin(long millis, long referenceMillis, long toleranceMillis) {
    return millis >= referenceMillis - toleranceMillis
        && millis <= referenceMillis + toleranceMillis;
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(scheduler.getMonotonicNanos());
  }
}
