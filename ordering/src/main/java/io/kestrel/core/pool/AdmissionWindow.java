package io.kestrel.core.pool;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Limits the cost of the requests that this replica has admitted and that are not certified yet.
 *
 * <p>The limit is the measured rate of completions times a target delay (Little's law), so it
 * follows whatever the bottleneck is. Costs are estimates, of which only the ratios matter. A delay
 * below the target only raises the limit, since the load may not have used it.
 *
 * @param <T> the requests
 */
final class AdmissionWindow<T> {
  /**
   * About 16 signatures, which are added to each measured limit. All receivers share the leader,
   * and the one with the shortest path would otherwise displace the others (Wei et al., "FAST TCP",
   * 2006).
   */
  static final long MIN_LIMIT_MICROS = 750;

  private static final long INITIAL_LIMIT_MICROS = 4 * MIN_LIMIT_MICROS;

  /**
   * A larger window may itself be what starves this replica or the leader of CPU, so neither
   * excuses it.
   */
  private static final long MAX_STARVED_LIMIT_MICROS = 32 * MIN_LIMIT_MICROS;

  /**
   * A commit phase takes two message delays, and a request up to eleven without any queue. That
   * phase waits for no signature check, so it shows a slow leader or link, and not the load.
   */
  private static final int COMMIT_PHASES_PER_TARGET = 8;

  private static final int COMMIT_PHASE_SMOOTHING_DIVISOR = 4;

  private static final int MAX_GROWTH_FACTOR = 4;

  /** The target at the default batch interval, which is about three times a delay without load. */
  private static final long MIN_TARGET_NANOS = TimeUnit.MILLISECONDS.toNanos(120);

  /** A request that no batch includes stops using the window after this many target delays. */
  private static final int TIMEOUT_TARGET_COUNT = 3;

  /**
   * What currently delays a request even without a queue.
   *
   * @param intervalNanos what the batch interval adds
   * @param machineNanos what slow disks and late timers add
   * @param isShortOfCpu whether this replica's timers are late
   */
  record BaseDelays(long intervalNanos, long machineNanos, boolean isShortOfCpu) {}

  private static final class Slot {
    final long startNanos;

    /** The cost that was complete at the admission. */
    final long completedMicros;

    /** 0 after its timeout. */
    int openMicros;

    Slot(long startNanos, long completedMicros, int openMicros) {
      this.startNanos = startNanos;
      this.completedMicros = completedMicros;
      this.openMicros = openMicros;
    }
  }

  private final Supplier<BaseDelays> baseDelays;
  private final Map<T, Slot> slots = new LinkedHashMap<>();
  private long limitMicros = INITIAL_LIMIT_MICROS;
  private long commitPhaseNanos;
  private long openMicros;
  private long completedMicros;

  // Sums over the requests that have completed since the last resize.
  private int sampleCount;
  private long sampleDelayNanos;
  private long sampleCompletedMicros;

  AdmissionWindow(Supplier<BaseDelays> baseDelays) {
    this.baseDelays = baseDelays;
  }

  boolean hasCapacity() {
    return openMicros < limitMicros;
  }

  long getLimitMicros() {
    return limitMicros;
  }

  long getTargetNanos() {
    BaseDelays delays = baseDelays.get();
    return MIN_TARGET_NANOS + delays.intervalNanos() + delays.machineNanos();
  }

  void recordCommitPhase(long durationNanos) {
    commitPhaseNanos += (durationNanos - commitPhaseNanos) / COMMIT_PHASE_SMOOTHING_DIVISOR;
  }

  void addRequest(T request, int costMicros, long nowNanos) {
    slots.put(request, new Slot(nowNanos, completedMicros, costMicros));
    openMicros += costMicros;
  }

  /** Records that a request is certified or needs no batch, also after it has left the window. */
  void completeRequest(T request, int costMicros, long nowNanos) {
    completedMicros += costMicros;
    Slot slot = slots.remove(request);
    if (slot != null) {
      releaseSlot(slot);
      sampleCount++;
      sampleDelayNanos += nowNanos - slot.startNanos;
      sampleCompletedMicros += slot.completedMicros;
    }
  }

  /**
   * Frees the slots that have timed out, and forgets those whose delay is unrelated to the load.
   */
  void releaseStalledRequests(Predicate<T> isWaitingElsewhere, long nowNanos) {
    long minStartNanos = nowNanos - TIMEOUT_TARGET_COUNT * getTargetNanos();
    for (Iterator<Map.Entry<T, Slot>> iterator = slots.entrySet().iterator();
        iterator.hasNext(); ) {
      Map.Entry<T, Slot> entry = iterator.next();
      Slot slot = entry.getValue();
      if (isWaitingElsewhere.test(entry.getKey())) {
        iterator.remove();
        releaseSlot(slot);
      } else if (slot.startNanos < minStartNanos) {
        releaseSlot(slot);
      }
    }
  }

  /** Applies the delays of the requests that have completed since the last call. */
  void resizeLimit() {
    if (sampleCount == 0) {
      return;
    }
    long delayNanos = Math.max(1, sampleDelayNanos / sampleCount);
    long deliveredMicros = completedMicros - sampleCompletedMicros / sampleCount;
    long measuredMicros = computeLimitMicros((double) deliveredMicros / delayNanos);
    long newLimitMicros =
        MIN_LIMIT_MICROS + Math.min(measuredMicros, MAX_GROWTH_FACTOR * deliveredMicros);
    boolean isLate = measuredMicros < deliveredMicros;
    limitMicros = isLate ? newLimitMicros : Math.max(limitMicros, newLimitMicros);
    sampleCount = 0;
    sampleDelayNanos = 0;
    sampleCompletedMicros = 0;
  }

  private long computeLimitMicros(double microsPerNano) {
    BaseDelays delays = baseDelays.get();
    long pacedMicros = (long) (microsPerNano * (MIN_TARGET_NANOS + delays.intervalNanos()));
    long fullMicros = pacedMicros + (long) (microsPerNano * delays.machineNanos());
    long slowRoundNanos =
        Math.max(0, COMMIT_PHASES_PER_TARGET * commitPhaseNanos - MIN_TARGET_NANOS);
    long slowRoundMicros = pacedMicros + (long) (microsPerNano * slowRoundNanos);
    return Math.max(
        delays.isShortOfCpu() ? pacedMicros : fullMicros,
        Math.min(Math.max(fullMicros, slowRoundMicros), MAX_STARVED_LIMIT_MICROS));
  }

  private void releaseSlot(Slot slot) {
    openMicros -= slot.openMicros;
    slot.openMicros = 0;
  }
}
