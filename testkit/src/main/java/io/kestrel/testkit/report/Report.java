package io.kestrel.testkit.report;

import io.kestrel.testkit.check.Violation;
import io.kestrel.testkit.profile.MachineProfile;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code report.json}, whose keys are these names in snake case. An infinite latency
 * is null.
 *
 * @param errors why the run did not exercise what the workload describes
 * @param savedPerS saved submissions per second of schedule, however late their receipts came
 * @param receiptsPerS receipts that arrived between time 0 and the end of the traffic, per second
 * @param stagesMs by region, the mean duration of each stage that its replicas timed
 * @param feeds by the payee's region; empty if no bank reads its feed
 * @param payments reservations until their commit, by the payer's region; empty without them
 * @param machines empty on a system other than Linux
 */
public record Report(
    String name,
    long seed,
    List<Violation> violations,
    List<String> errors,
    double savedPerS,
    double receiptsPerS,
    double transfersPerSignature,
    @Nullable Double worstRegionP99Ms,
    Seconds seconds,
    Map<String, RegionStatistics> regions,
    Map<String, Map<String, Double>> stagesMs,
    Reads reads,
    Map<String, DeliveryStatistics> feeds,
    Map<String, DeliveryStatistics> payments,
    List<Event> events,
    List<Replica> replicas,
    List<MachineProfile> machines,
    Harness harness) {

  public boolean isSuccessful() {
    return violations.isEmpty() && errors.isEmpty();
  }

  /**
   * The worst region's p99 in each interval of the timeline from time 0, at half, 90% and the last
   * of the intervals. Unlike a p99 of the whole run, it tells a slow run from a few slow seconds.
   *
   * @param lastStartS the start of the slowest interval
   */
  public record Seconds(
      @Nullable Double halfP99Ms,
      @Nullable Double ninetyP99Ms,
      @Nullable Double lastP99Ms,
      double lastStartS) {}

  /** The reads scheduled at 0 or later. */
  public record Reads(long issued, long answered, @Nullable Double p99Ms) {}

  /** One occurrence of an event. */
  public record Event(
      String action,
      @Nullable String region,
      List<String> replicas,
      double startedS,
      @Nullable Double completedS) {}

  /** One replica at the end of the run. */
  public record Replica(
      String id,
      String region,
      boolean member,
      boolean byzantine,
      long ledgerSize,
      String ledgerRoot,
      double cpuS,
      long maxRssBytes,
      long wanBytesSent,
      long importedBytes,
      Map<String, Long> eventCounts,
      Map<String, Long> lieAttempts,
      Map<String, Double> stagesMs) {}

  /**
   * The error that the measurement itself adds, from time 0 to the end of the traffic.
   *
   * @param linkDelayError how much later than due the emulator released wide-area messages
   * @param submissionLag how much later than scheduled the load generator called the SDK
   * @param sdkLag how long a task waited for a thread of the SDK
   * @param limits the signs that the load generator was the limit; empty if it kept up
   */
  public record Harness(
      Lateness linkDelayError,
      Lateness submissionLag,
      Lateness sdkLag,
      double clientCpuS,
      long clientGcMs,
      List<String> limits) {}

  /** A distribution of delays. */
  public record Lateness(long count, double p50Ms, double p99Ms, double maxMs) {}
}
