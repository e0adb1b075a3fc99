package io.kestrel.core.health;

import io.kestrel.core.runtime.TimedStep;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Explains a second in which transfers were slow, or the replica itself stalled. */
final class SlowSeconds {
  private static final long SLOW_TRANSFER_MILLIS = 400;
  private static final long LOCAL_STALL_MILLIS = 100;
  private static final long MIN_CAUSE_MILLIS = 30;

  private SlowSeconds() {}

  /**
   * Returns the cause and the measurements, or null if the first of {@code samples} was not slow.
   * The earlier ones count too, since a transfer completes some time after its delay.
   */
  static @Nullable String explainSecond(List<Sample> samples) {
    List<Sample> newest = samples.subList(0, 1);
    long latencyMillis =
        findMaxMillis(
            newest,
            sample ->
                sample.getMaxNanos(TimedStep.CERTIFICATION)
                    + sample.getMaxNanos(TimedStep.GLOBAL_ORDER));
    if (latencyMillis < SLOW_TRANSFER_MILLIS
        && findMaxMillis(newest, SlowSeconds::getLocalStallNanos) < LOCAL_STALL_MILLIS) {
      return null;
    }
    Sample chain =
        Collections.max(samples, Comparator.comparingLong(sample -> sample.chainStallNanos));
    // Each cause also lengthens the measurements that follow it.
    Map<String, Long> millisByCause = new LinkedHashMap<>();
    millisByCause.put(
        "collector_pause", findMaxMillis(samples, sample -> sample.collectorPauseNanos));
    millisByCause.put("event_loop_lag", findMaxMillis(samples, sample -> sample.maxLagNanos));
    millisByCause.put("sync", findMaxMillis(samples, SlowSeconds::getMaxSyncNanos));
    millisByCause.put("chain_wait", TimeUnit.NANOSECONDS.toMillis(chain.chainStallNanos));
    StringBuilder detail = new StringBuilder("cause=" + selectCause(samples, millisByCause));
    detail.append(" latency_ms=").append(latencyMillis);
    millisByCause.forEach((cause, millis) -> detail.append(" " + cause + "_ms=" + millis));
    return detail.append(" chain=").append(chain.stalledChain).toString();
  }

  private static String selectCause(List<Sample> samples, Map<String, Long> millisByCause) {
    if (samples.stream().anyMatch(sample -> sample.coordinatorChanged)) {
      return "coordinator_change";
    }
    if (samples.stream().anyMatch(sample -> sample.leaderChanged)) {
      return "leader_change";
    }
    long minMillis = Math.max(MIN_CAUSE_MILLIS, Collections.max(millisByCause.values()) / 2);
    return millisByCause.entrySet().stream()
        .filter(entry -> entry.getValue() >= minMillis)
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse("unknown");
  }

  private static long getLocalStallNanos(Sample sample) {
    long leaderlessNanos = sample.leaderChanged ? sample.chainStallNanos : 0;
    return Math.max(leaderlessNanos, Math.max(sample.maxLagNanos, getMaxSyncNanos(sample)));
  }

  private static long getMaxSyncNanos(Sample sample) {
    return Math.max(sample.getMaxNanos(TimedStep.LOG_SYNC), sample.syncStallNanos);
  }

  private static long findMaxMillis(List<Sample> samples, ToLongFunction<Sample> getNanos) {
    return TimeUnit.NANOSECONDS.toMillis(samples.stream().mapToLong(getNanos).max().orElseThrow());
  }
}
