package io.kestrel.core.health;

import io.kestrel.core.runtime.Stage;
import java.util.HashMap;
import java.util.Map;

/** The measurements of one second. */
final class Sample {
  private static final StageTotal EMPTY_TOTAL = new StageTotal(0, 0, 0);

  private final Map<String, StageTotal> totalsByStage = new HashMap<>();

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

  private record StageTotal(long count, long sumNanos, long maxNanos) {
    StageTotal add(StageTotal other) {
      return new StageTotal(
          count + other.count, sumNanos + other.sumNanos, Math.max(maxNanos, other.maxNanos));
    }
  }

  void recordDuration(String stage, long durationNanos) {
    totalsByStage.merge(stage, new StageTotal(1, durationNanos, durationNanos), StageTotal::add);
  }

  long getCount(Stage stage) {
    return totalsByStage.getOrDefault(stage.getLabel(), EMPTY_TOTAL).count;
  }

  long getMaxNanos(Stage stage) {
    return totalsByStage.getOrDefault(stage.getLabel(), EMPTY_TOTAL).maxNanos;
  }

  long getMeanNanos(Stage stage) {
    StageTotal total = totalsByStage.getOrDefault(stage.getLabel(), EMPTY_TOTAL);
    return total.sumNanos / Math.max(total.count, 1);
  }

  long getSyncNanos() {
    return Math.max(getMeanNanos(Stage.LOG_SYNC), syncStallNanos);
  }
}
