package io.kestrel.client.internal.session;

import io.kestrel.protocol.api.ReplicaState;
import io.kestrel.protocol.api.Share;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses among a cluster's voters, which it keeps in an order of preference. Principals use the
 * first {@link #PREFERRED_VOTER_COUNT}. One that fails, drains or leaves is replaced by the next,
 * and a new voter goes last. So a change moves only the principals of the affected voter, and not
 * to a process that has just started.
 *
 * <p>Up to f penalized voters are used only as a last resort: more cannot all be faulty. They are
 * those with the latest faults, so a voter that goes on lying displaces one that has recovered.
 *
 * <p>The failover timeout follows the (f + 1)-th highest mean latency, which some correct voter
 * reaches. So a slow cluster raises it and penalizes nobody, while a slow voter stands out.
 */
public final class ReplicaSelector {
  /**
   * A replica that serves clients collects its cluster's signatures on every checkpoint, so one
   * connection keeps to a few replicas. Two let it compare their latency.
   */
  public static final int PREFERRED_VOTER_COUNT = 2;

  /** Above twice the receipt latency between five continents; a retry still ends within 2 s. */
  private static final long MIN_FAILOVER_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

  /** The time limits allow for this much of a claimed extra delay as they are. */
  private static final long INCLUDED_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Leaves time for a second attempt within a request's default lifetime. */
  private static final long MAX_EXTRA_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long SLOWNESS_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(60);
  private static final int SLOW_WINDOW_LIMIT = 2;

  private final Scheduler scheduler;
  private final RandomGenerator random;

  /** In the order of preference. */
  private final List<ReplicaLink> links = new ArrayList<>();

  private int faultTolerance;
  private @Nullable ReplicaLink overdueLink;
  private long overdueEndNanos;
  private long newestPromptSignedNanos = Long.MIN_VALUE;
  private long referenceLatencyNanos;
  private long extraDelayNanos;

  ReplicaSelector(Scheduler scheduler, RandomGenerator random) {
    this.scheduler = scheduler;
    this.random = random;
  }

  void setVoters(List<ReplicaLink> voterLinks, Configuration configuration) {
    List<ReplicaLink> addedLinks = new ArrayList<>(voterLinks);
    addedLinks.removeAll(links);
    // Connections must not all prefer the same voters.
    Collections.rotate(addedLinks, random.nextInt(Short.MAX_VALUE));
    links.addAll(addedLinks);
    replacePreferredVoters(voterLinks::contains);
    links.retainAll(voterLinks);
    faultTolerance = configuration.getFaultTolerance();
  }

  /**
   * Extends the time limits by a delay that a correct voter claims. In a cluster that is short of
   * CPU, every resent request and every change of voter only adds load.
   */
  void updateExtraDelay() {
    long claimedNanos = computeLowerBound(ReplicaSelector::getClaimedDelayNanos);
    extraDelayNanos =
        Math.min(Math.max(0, claimedNanos - INCLUDED_DELAY_NANOS), MAX_EXTRA_DELAY_NANOS);
    links.forEach(link -> link.setExtraDelayNanos(extraDelayNanos));
  }

  private static long getClaimedDelayNanos(ReplicaLink link) {
    ReplicaState state = link.getState();
    return state == null ? 0 : TimeUnit.MILLISECONDS.toNanos(state.getExtraDelayMillis());
  }

  /** Returns how long to wait for a receipt before the request also goes to another voter. */
  public long getFailoverNanos() {
    return Math.max(MIN_FAILOVER_NANOS + 2 * extraDelayNanos, 2 * referenceLatencyNanos);
  }

  /** Returns whether a correct voter has announced a share. */
  public boolean isOverloaded() {
    int count = 0;
    for (ReplicaLink link : links) {
      count += link.hasShare() ? 1 : 0;
    }
    return count > faultTolerance;
  }

  /** Returns the (f + 1)-th lowest credit, which is at least that of some correct voter. */
  public double computeCreditBound() {
    return !isOverloaded()
        ? Double.POSITIVE_INFINITY
        : links.stream()
            .map(ReplicaLink::getShare)
            .filter(Share::hasCredit)
            .mapToDouble(share -> Integer.toUnsignedLong(share.getCredit()))
            .sorted()
            .skip(faultTolerance)
            .findFirst()
            .orElse(Double.POSITIVE_INFINITY);
  }

  /** Returns the voter for the given attempt of a write, or null if none accepts writes. */
  public @Nullable ReplicaLink selectForWrite(int spreadIndex, int attemptIndex) {
    replacePreferredVoters(link -> isWritable(link) && !link.isPenalized() && !link.isDraining());
    ReplicaLink link = select(ReplicaSelector::isWritable, spreadIndex, attemptIndex);
    return attemptIndex == 0 && link != null && isOverdue(link)
        ? select(ReplicaSelector::isWritable, spreadIndex, 1)
        : link;
  }

  /**
   * Notes that a request has timed out at {@code link}. New requests then go to the next voter for
   * one timeout, which adds no load and shows whether the whole cluster is slow.
   */
  public void recordTimeout(ReplicaLink link) {
    overdueLink = link;
    overdueEndNanos = scheduler.getMonotonicNanos() + getFailoverNanos();
  }

  private boolean isOverdue(ReplicaLink link) {
    return link.equals(overdueLink)
        && overdueEndNanos - scheduler.getMonotonicNanos() > 0
        && !isOverloaded();
  }

  /** Notes the receipt of a request that needed no second attempt. */
  public void recordPromptReceipt(long signedNanos) {
    newestPromptSignedNanos = Math.max(newestPromptSignedNanos, signedNanos);
  }

  /** Returns whether a request that was signed after {@code signedNanos} needed one attempt. */
  public boolean hasPromptReceiptSince(long signedNanos) {
    return newestPromptSignedNanos > signedNanos;
  }

  /**
   * Returns the voter for the given attempt of a read, or null if none is responsive. A voter that
   * refuses writes is probably behind, so it gets no first attempt while another accepts them.
   */
  public @Nullable ReplicaLink selectForRead(int spreadIndex, int attemptIndex) {
    ReplicaLink live =
        attemptIndex == 0 ? select(ReplicaSelector::isWritable, spreadIndex, 0) : null;
    return live != null && !live.isPenalized()
        ? live
        : select(ReplicaLink::isResponsive, spreadIndex, attemptIndex);
  }

  /**
   * Returns whether the voter is silent or penalized, and one of at most f such voters. More cannot
   * all be faulty, and rather show that the cluster or this process is overloaded.
   */
  public boolean isSuspected(ReplicaLink link) {
    if (!link.isResponsive()) {
      return links.stream().filter(other -> !other.isResponsive()).count() <= faultTolerance;
    }
    long nowNanos = scheduler.getMonotonicNanos();
    long faultAgeNanos = link.getHealth().getFaultAgeNanos(nowNanos);
    return link.isPenalized()
        && links.stream()
                .filter(other -> other.getHealth().getFaultAgeNanos(nowNanos) < faultAgeNanos)
                .count()
            < faultTolerance;
  }

  private static boolean isWritable(ReplicaLink link) {
    return link.isResponsive() && link.acceptsWrites();
  }

  /**
   * Returns the responsive voters by preference; last those that refuse writes or are penalized.
   */
  public List<ReplicaLink> listResponsiveVoters() {
    return links.stream()
        .filter(ReplicaLink::isResponsive)
        .sorted(Comparator.comparing(link -> link.isPenalized() || !link.acceptsWrites()))
        .toList();
  }

  /**
   * Replaces the preferred voters that drain or have disconnected, also while nothing is sent. A
   * voter that has restarted is slow for a while: all its clients are connecting, and its code is
   * not compiled yet.
   */
  void replaceUnavailableVoters() {
    replacePreferredVoters(
        link -> (link.getState() != null && !link.isDraining()) || link.isFirstConnectionPending());
  }

  /** Moves each unsuitable preferred voter to the end, if a suitable one can take its index. */
  private void replacePreferredVoters(Predicate<ReplicaLink> isSuitable) {
    for (int index = 0; index < Math.min(PREFERRED_VOTER_COUNT, links.size()); index++) {
      for (int spareIndex = PREFERRED_VOTER_COUNT;
          spareIndex < links.size() && !isSuitable.test(links.get(index));
          spareIndex++) {
        if (isSuitable.test(links.get(spareIndex))) {
          links.add(links.set(index, links.remove(spareIndex)));
        }
      }
    }
  }

  private @Nullable ReplicaLink select(
      Predicate<ReplicaLink> isUsable, int spreadIndex, int attemptIndex) {
    long nowNanos = scheduler.getMonotonicNanos();
    List<ReplicaLink> ranked = new ArrayList<>(links.size());
    int penalizedCount = 0;
    for (ReplicaLink link : links) {
      if (isUsable.test(link)) {
        ranked.add(link);
        penalizedCount += link.getHealth().isPenalized(nowNanos) ? 1 : 0;
      }
    }
    if (ranked.isEmpty()) {
      return null;
    }
    if (penalizedCount > 0) {
      ranked.sort(Comparator.comparingLong(link -> -link.getHealth().getFaultAgeNanos(nowNanos)));
    }
    int preferredCount = Math.max(1, ranked.size() - Math.min(penalizedCount, faultTolerance));
    int rank = attemptIndex % ranked.size();
    return ranked.get(
        rank < preferredCount ? Math.floorMod(spreadIndex + rank, preferredCount) : rank);
  }

  /** Ends a latency window, and penalizes the voters that have been slower than the others. */
  void finishLatencyWindow() {
    links.forEach(link -> link.getHealth().finishWindow());
    referenceLatencyNanos = computeLowerBound(link -> link.getHealth().getMeanLatencyNanos());
    // Usually fewer than f + 1 voters have samples. No voter can fake a fast receipt, so the
    // fastest
    // of them is then the reference.
    long[] means =
        links.stream()
            .mapToLong(link -> link.getHealth().getMeanLatencyNanos())
            .filter(meanNanos -> meanNanos > 0)
            .sorted()
            .toArray();
    long typicalNanos =
        means.length == 0 ? 0 : means[Math.max(0, means.length - 1 - faultTolerance)];
    long limitNanos = typicalNanos + typicalNanos / 4 + SLOWNESS_MARGIN_NANOS + extraDelayNanos;
    for (ReplicaLink link : links) {
      if (link.getHealth().countSlowWindows(limitNanos) >= SLOW_WINDOW_LIMIT) {
        link.penalize("its receipts arrive later than those of the other voters");
      }
    }
  }

  /** Returns the (f + 1)-th highest value, which the value of some correct voter reaches. */
  long computeLowerBound(ToLongFunction<ReplicaLink> getValue) {
    long[] values = new long[links.size()];
    for (int index = 0; index < values.length; index++) {
      values[index] = getValue.applyAsLong(links.get(index));
    }
    Arrays.sort(values);
    return values[values.length - 1 - faultTolerance];
  }
}
