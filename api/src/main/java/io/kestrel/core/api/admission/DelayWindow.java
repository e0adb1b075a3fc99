package io.kestrel.core.api.admission;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Limits the cost of the requests that are between their admission and a later step.
 *
 * <p>The limit is the measured rate of completions times a target delay (Little's law), so it
 * follows whatever the bottleneck is. Three kinds of delay do not reduce it: one below the target,
 * since the load may not have used the window; one that a stall may explain, unless it recurs; and
 * one that a smaller window did not shorten, which is no queue of these requests.
 *
 * <p>The limit also keeps room for the rate that was served before the window filled, up to three
 * target delays. So a slow machine alone throttles nobody.
 */
final class DelayWindow {
  private static final int MAX_GROWTH_FACTOR = 4;

  /** A request is overdue after this many target delays, and then stops only its own bank. */
  private static final int OVERDUE_TARGET_COUNT = 2;

  /** A request that does not complete leaves the window after this many of the longest targets. */
  private static final int TIMEOUT_TARGET_COUNT = 3;

  /** After a late sample the limit moves with this time constant, since one batch is noisy. */
  private static final double SMOOTHING_NANOS = 3e8;

  /** Without a late sample for this long, the limit rises at once. */
  private static final long CONGESTION_MEMORY_NANOS = 1_000_000_000;

  // A delay is independent of the load if this fraction of the limit keeps this fraction of it.
  private static final double PROBE_COST_FRACTION = 0.5;
  private static final double PROBE_DELAY_FRACTION = 0.9;

  /** The target exceeds a delay that is independent of the load by this factor. */
  private static final double BASE_DELAY_FACTOR = 1.5;

  /** While a full window reaches it, such a target decays with this time constant. */
  private static final double BASE_DECAY_NANOS = 5e9;

  // The time constants of the served rate, while it is measured and while it decays.
  private static final double RATE_SMOOTHING_NANOS = 1e9;
  private static final double RATE_DECAY_NANOS = 1e10;

  private static final int MAX_RETAINED_TARGET_COUNT = 3;

  /**
   * The constants of one window.
   *
   * @param minLimit is added to each measured limit. All receivers share the bottleneck, and the
   *     one with the shortest path would otherwise displace the others (Wei et al., "FAST TCP").
   */
  record Bounds(
      long minLimit, long initialLimit, long maxLimit, long minTargetNanos, long maxTargetNanos) {}

  /** One admitted request. Slots compare by identity. */
  static final class Slot {
    private final long startNanos;
    private final long completedCostAtStart;
    private final int cost;
    private final BankFlow bank;

    private Slot(long startNanos, long completedCostAtStart, int cost, BankFlow bank) {
      this.bank = bank;
      this.startNanos = startNanos;
      this.completedCostAtStart = completedCostAtStart;
      this.cost = cost;
    }

    long getStartNanos() {
      return startNanos;
    }
  }

  private record Sample(Slot slot, long delayNanos, long excusedNanos, boolean mayBeStall) {}

  /** The first of a run of late samples that reduced the limit. */
  private record Probe(long deliveredCost, long delayNanos) {}

  private final Bounds bounds;
  private final SequencedSet<Slot> timelySlots = new LinkedHashSet<>();
  private final SequencedSet<Slot> overdueSlots = new LinkedHashSet<>();
  private final List<Sample> samples = new ArrayList<>();
  private long limit;
  private long openCost;
  private long overdueCost;
  private long completedCost;
  private long targetNanos;
  private long baseTargetNanos;
  private long lastResizeNanos;
  private long lastCompletedCost;
  private double servedCostPerNano;
  private long congestionEndNanos = Long.MIN_VALUE;

  /** When the current run of late samples began; {@link Long#MAX_VALUE} outside of one. */
  private long lateSinceNanos = Long.MAX_VALUE;

  private @Nullable Probe probe;

  DelayWindow(Bounds bounds) {
    this.bounds = bounds;
    this.limit = bounds.initialLimit();
    this.targetNanos = bounds.minTargetNanos();
  }

  /** Returns the cost that still fits. A request of any cost is admitted while it is positive. */
  long getFreeCost() {
    return limit - openCost;
  }

  /** Returns whether a request fits if its bank has none that is overdue. */
  boolean hasTimelyCapacity() {
    return openCost - overdueCost < limit;
  }

  long getLimit() {
    return limit;
  }

  long getTargetNanos() {
    return targetNanos;
  }

  double getUtilization() {
    return (double) openCost / limit;
  }

  Slot openSlot(BankFlow bank, int cost, long nowNanos) {
    Slot slot = new Slot(nowNanos, completedCost, cost, bank);
    timelySlots.add(slot);
    openCost += cost;
    return slot;
  }

  /**
   * Ends a slot with a sample of its delay, also after its timeout.
   *
   * @param excusedNanos a delay that the request could have had without any queue
   */
  void completeSlot(Slot slot, long excusedNanos, boolean mayBeStall, long nowNanos) {
    releaseSlot(slot);
    completedCost += slot.cost;
    samples.add(
        new Sample(slot, Math.max(1, nowNanos - slot.startNanos), excusedNanos, mayBeStall));
  }

  /** Ends a slot without a sample. Idempotent. */
  void releaseSlot(Slot slot) {
    if (timelySlots.remove(slot)) {
      openCost -= slot.cost;
    } else if (overdueSlots.remove(slot)) {
      openCost -= slot.cost;
      overdueCost -= slot.cost;
      slot.bank.overdueCount--;
    }
  }

  void applyTimeouts(long nowNanos) {
    while (startsBefore(timelySlots, nowNanos - OVERDUE_TARGET_COUNT * targetNanos)) {
      Slot slot = timelySlots.removeFirst();
      overdueSlots.add(slot);
      overdueCost += slot.cost;
      slot.bank.overdueCount++;
    }
    while (startsBefore(overdueSlots, nowNanos - TIMEOUT_TARGET_COUNT * bounds.maxTargetNanos())) {
      releaseSlot(overdueSlots.getFirst());
    }
  }

  private static boolean startsBefore(SequencedSet<Slot> slots, long timeNanos) {
    return !slots.isEmpty() && slots.getFirst().startNanos < timeNanos;
  }

  /**
   * Applies the median of the samples since the last call, so that a few late ones do not count.
   */
  void resizeLimit(boolean isFull, long nowNanos) {
    if (samples.isEmpty()) {
      return;
    }
    samples.sort(Comparator.comparingLong(Sample::delayNanos));
    Sample median = samples.get((samples.size() - 1) / 2);
    samples.clear();
    long deliveredCost = completedCost - median.slot().completedCostAtStart;
    double gain = Math.min((nowNanos - lastResizeNanos) / SMOOTHING_NANOS, 1);
    double maxRetainedNanos = (double) MAX_RETAINED_TARGET_COUNT * bounds.minTargetNanos();
    double retainedNanos = Math.min(BASE_DELAY_FACTOR * median.delayNanos(), maxRetainedNanos);
    updateServedRate(isFull, retainedNanos == maxRetainedNanos, nowNanos);
    updateTarget(median, deliveredCost, isFull, nowNanos);
    double factor = Math.min((double) targetNanos / median.delayNanos(), MAX_GROWTH_FACTOR);
    double neededCost = Math.max(factor * deliveredCost, servedCostPerNano * retainedNanos);
    long measuredLimit = Math.min(bounds.minLimit() + (long) neededCost, bounds.maxLimit());
    if (factor >= 1) {
      limit +=
          (long) ((nowNanos < congestionEndNanos ? gain : 1) * Math.max(0, measuredLimit - limit));
      lateSinceNanos = Long.MAX_VALUE;
      probe = null;
    } else if (median.mayBeStall() && median.slot().startNanos < lateSinceNanos) {
      lateSinceNanos = Math.min(lateSinceNanos, nowNanos);
    } else {
      // The first reduction also discards the part of the limit that the load has not used.
      limit += (long) ((nowNanos < congestionEndNanos ? gain : 1) * (measuredLimit - limit));
      congestionEndNanos = nowNanos + CONGESTION_MEMORY_NANOS;
      if (probe == null) {
        probe = new Probe(deliveredCost, median.delayNanos());
      }
    }
  }

  /** A rate that the region can no longer serve drives the delay up, and then decays. */
  private void updateServedRate(boolean isFull, boolean isDelayHigh, long nowNanos) {
    double elapsedNanos = (double) (nowNanos - lastResizeNanos);
    if (!isFull) {
      servedCostPerNano *= StrictMath.exp(-elapsedNanos / RATE_SMOOTHING_NANOS);
      servedCostPerNano += (completedCost - lastCompletedCost) / RATE_SMOOTHING_NANOS;
    } else if (isDelayHigh) {
      servedCostPerNano *= StrictMath.exp(-elapsedNanos / RATE_DECAY_NANOS);
    }
    lastCompletedCost = completedCost;
  }

  private void updateTarget(Sample sample, long deliveredCost, boolean isFull, long nowNanos) {
    long tolerableNanos = (long) (BASE_DELAY_FACTOR * sample.delayNanos());
    if (probe != null
        && Math.max(limit, deliveredCost) <= PROBE_COST_FRACTION * probe.deliveredCost()
        && sample.delayNanos() >= PROBE_DELAY_FRACTION * probe.delayNanos()) {
      baseTargetNanos = tolerableNanos;
      congestionEndNanos = Long.MIN_VALUE;
    } else {
      boolean hasQueue = isFull && sample.delayNanos() >= PROBE_DELAY_FRACTION * baseTargetNanos;
      double decay = hasQueue ? StrictMath.exp((lastResizeNanos - nowNanos) / BASE_DECAY_NANOS) : 1;
      baseTargetNanos = Math.min((long) (decay * baseTargetNanos), tolerableNanos);
    }
    lastResizeNanos = nowNanos;
    targetNanos =
        Math.max(
            sample.excusedNanos(),
            Math.clamp(baseTargetNanos, bounds.minTargetNanos(), bounds.maxTargetNanos()));
  }
}
