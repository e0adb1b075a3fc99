package io.kestrel.core.health;

import io.kestrel.core.runtime.TimedStep;
import java.util.HashMap;
import java.util.Map;

/** The measurements of one second. */
final class Sample {
  private static final StepTotal EMPTY_TOTAL = new StepTotal(0, 0, 0);

  private final Map<String, StepTotal> totalsByStep = new HashMap<>();

  Progress progress = new Progress(-1, 0);
  long maxLagNanos;
  long totalLagNanos;
  long collectorPauseNanos;

  /** The longest time for which a vote state was pending and none became durable. */
  long syncStallNanos;

  /** The longest time without a batch of {@link #stalledChain}. */
  long chainStallNanos;

  String stalledChain = "";
  boolean leaderChanged;
  boolean coordinatorChanged;

  private record StepTotal(long count, long sumNanos, long maxNanos) {
    StepTotal add(StepTotal other) {
      return new StepTotal(
          count + other.count, sumNanos + other.sumNanos, Math.max(maxNanos, other.maxNanos));
    }
  }

  void recordDuration(String step, long durationNanos) {
    totalsByStep.merge(step, new StepTotal(1, durationNanos, durationNanos), StepTotal::add);
  }

  long getCount(TimedStep step) {
    return totalsByStep.getOrDefault(step.getLabel(), EMPTY_TOTAL).count;
  }

  long getMaxNanos(TimedStep step) {
    return totalsByStep.getOrDefault(step.getLabel(), EMPTY_TOTAL).maxNanos;
  }

  long getMeanNanos(TimedStep step) {
    StepTotal total = totalsByStep.getOrDefault(step.getLabel(), EMPTY_TOTAL);
    return total.sumNanos / Math.max(total.count, 1);
  }

  long getSyncNanos() {
    return Math.max(getMeanNanos(TimedStep.LOG_SYNC), syncStallNanos);
  }
}
