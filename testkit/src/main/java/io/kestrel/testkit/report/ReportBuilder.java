package io.kestrel.testkit.report;

import io.kestrel.core.runtime.TimedStep;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.server.monitoring.DurationTotal;
import io.kestrel.testkit.check.HistoryChecker;
import io.kestrel.testkit.history.EventRecord;
import io.kestrel.testkit.history.FeedRecord;
import io.kestrel.testkit.history.ReplicaRecord;
import io.kestrel.testkit.history.RunRecord;
import io.kestrel.testkit.history.SubmissionTable;
import io.kestrel.testkit.profile.MachineProfile;
import io.kestrel.testkit.traffic.BankDirectory;
import io.kestrel.testkit.workload.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Checks a run's record and computes its statistics. */
public final class ReportBuilder {
  private ReportBuilder() {}

  /**
   * Returns the report of a run.
   *
   * @param issuedReadCount the reads scheduled at 0 or later, answered or not
   */
  public static Report buildReport(
      Workload workload,
      RunRecord run,
      int issuedReadCount,
      double transfersPerSignature,
      List<FeedRecord> feeds,
      List<MachineProfile> machines,
      Report.Harness harness) {
    Map<String, RegionStatistics> regions = new LinkedHashMap<>();
    long receiptCount = 0;
    for (SubmissionTable table : run.submissions()) {
      RegionStatistics statistics = RegionStatistics.compute(table);
      if (statistics.submitted() > 0) {
        regions.put(table.getRegion(), statistics);
      }
      receiptCount += countReceipts(table, Math.round(workload.durationSeconds() * 1e6));
    }
    long savedCount = regions.values().stream().mapToLong(RegionStatistics::saved).sum();
    BankDirectory banks =
        new BankDirectory(workload.population(), workload.traffic().regionShares());
    return new Report(
        workload.name(),
        workload.seed(),
        HistoryChecker.findViolations(run),
        findErrors(run),
        savedCount / workload.durationSeconds(),
        receiptCount / workload.durationSeconds(),
        transfersPerSignature,
        findWorstP99Millis(regions.values()),
        summarizeSeconds(workload, run.submissions()),
        regions,
        computeStageMeans(run),
        summarizeReads(run, issuedReadCount),
        DeliveryStatistics.computeCredits(run.regions(), run.submissions(), banks, feeds),
        workload.traffic().operations().answersReservations()
            ? DeliveryStatistics.computePayments(run.regions(), run.submissions(), banks, feeds)
            : Map.of(),
        run.events().stream().map(ReportBuilder::convertEvent).toList(),
        run.replicas().stream().map(ReportBuilder::convertReplica).toList(),
        machines,
        harness);
  }

  private static Map<String, Map<String, Double>> computeStageMeans(RunRecord run) {
    Map<String, Map<String, DurationTotal>> totalsByRegion = new LinkedHashMap<>();
    for (ReplicaRecord replica : run.replicas()) {
      Map<String, DurationTotal> totals =
          totalsByRegion.computeIfAbsent(replica.region(), _ -> new HashMap<>());
      replica
          .usage()
          .stages()
          .forEach((stage, total) -> totals.merge(stage, total, DurationTotal::add));
    }
    Map<String, Map<String, Double>> meansByRegion = new LinkedHashMap<>();
    totalsByRegion.forEach(
        (region, totals) -> meansByRegion.put(region, computeMeansMillis(totals)));
    return meansByRegion;
  }

  private static Map<String, Double> computeMeansMillis(Map<String, DurationTotal> totals) {
    Map<String, Double> means = new LinkedHashMap<>();
    for (TimedStep stage : TimedStep.values()) {
      DurationTotal total = totals.get(stage.getLabel());
      if (total != null && total.count() > 0) {
        means.put(stage.getLabel(), total.sumNanos() / 1e6 / total.count());
      }
    }
    return means;
  }

  private static long countReceipts(SubmissionTable table, long endMicros) {
    return IntStream.range(0, table.getRowCount())
        .filter(row -> table.getKind(row) == SubmissionTable.Kind.NEW)
        .filter(row -> table.getStatus(row).hasReceipt())
        .mapToLong(table::getCompletedMicros)
        .filter(timeMicros -> timeMicros >= 0 && timeMicros < endMicros)
        .count();
  }

  private static List<String> findErrors(RunRecord run) {
    List<String> errors = new ArrayList<>();
    for (EventRecord event : run.events()) {
      if (event.error() != null) {
        errors.add(
            "action=%s started_s=%.1f failed: %s"
                .formatted(event.action(), event.startedSeconds(), event.error()));
      }
    }
    for (ReplicaRecord replica : run.replicas()) {
      replica
          .lieAttempts()
          .forEach(
              (behavior, attemptCount) -> {
                if (attemptCount == 0) {
                  errors.add(
                      "replica=%s made no attempt at behavior=%s, so the run did not test it"
                          .formatted(replica.id(), behavior));
                }
              });
    }
    run.regions().forEach(region -> checkLostDisks(run, region, errors));
    return errors;
  }

  /** Events do not wait for a recovery, so on a slow machine their faults can add up. */
  private static void checkLostDisks(RunRecord run, String region, List<String> errors) {
    List<ReplicaRecord> voters =
        run.replicas().stream()
            .filter(replica -> replica.member() && replica.region().equals(region))
            .toList();
    List<String> names =
        voters.stream().filter(ReplicaRecord::hasUnrecoveredDisk).map(ReplicaRecord::id).toList();
    int faultTolerance = Configuration.computeFaultTolerance(voters.size());
    if (names.size() > faultTolerance) {
      errors.add(
          ("voters=%s have not voted since they lost their disks, expected at most f=%d; a region"
                  + " cannot recover from that, so use more cores or more time between the events")
              .formatted(names, faultTolerance));
    }
  }

  private static @Nullable Double findWorstP99Millis(Collection<RegionStatistics> regions) {
    double worst = 0;
    for (RegionStatistics region : regions) {
      if (region.p99Ms() == null) {
        return null;
      }
      worst = Math.max(worst, region.p99Ms());
    }
    return worst;
  }

  private static Report.Seconds summarizeSeconds(Workload workload, List<SubmissionTable> tables) {
    TimeAxis axis = new TimeAxis(workload);
    long[] worstMicros = new long[axis.getBucketCount()];
    for (SubmissionTable table : tables) {
      TimeSeries series = new TimeSeries(table, axis);
      for (int bucket = axis.getBucket(0); bucket < worstMicros.length; bucket++) {
        if (series.offeredPerSecond[bucket] > 0) {
          double millis = series.p99Millis[bucket];
          long micros = Double.isNaN(millis) ? LatencySample.INFINITE : Math.round(millis * 1000);
          worstMicros[bucket] = Math.max(worstMicros[bucket], micros);
        }
      }
    }
    int slowestBucket =
        IntStream.range(axis.getBucket(0), worstMicros.length)
            .boxed()
            .max(Comparator.comparingLong(bucket -> worstMicros[bucket]))
            .orElse(axis.getBucket(0));
    LatencySample sample =
        new LatencySample(Arrays.stream(worstMicros).filter(micros -> micros > 0).toArray());
    return new Report.Seconds(
        sample.getPercentileMillis(500),
        sample.getPercentileMillis(900),
        sample.getPercentileMillis(1000),
        axis.startSeconds() + slowestBucket * axis.getBucketSeconds());
  }

  private static Report.Reads summarizeReads(RunRecord run, int issuedCount) {
    long[] answered =
        run.reads().stream()
            .filter(read -> read.scheduledMicros() >= 0 && read.probeProcess() == 0)
            .mapToLong(read -> read.completedMicros() - read.scheduledMicros())
            .toArray();
    if (issuedCount == 0) {
      return new Report.Reads(0, 0, 0.0);
    }
    long[] latencies = Arrays.copyOf(answered, issuedCount);
    Arrays.fill(latencies, answered.length, issuedCount, LatencySample.INFINITE);
    return new Report.Reads(
        issuedCount, answered.length, new LatencySample(latencies).getPercentileMillis(990));
  }

  private static Report.Event convertEvent(EventRecord event) {
    return new Report.Event(
        event.action(),
        event.region(),
        event.replicas(),
        event.startedSeconds(),
        event.completedSeconds());
  }

  static Report.Replica convertReplica(ReplicaRecord replica) {
    return new Report.Replica(
        replica.id(),
        replica.region(),
        replica.member(),
        replica.isByzantine(),
        replica.ledgerSize(),
        replica.ledgerRoot(),
        replica.usage().cpuSeconds(),
        replica.usage().maxRssBytes(),
        replica.usage().wanBytesSent(),
        replica.usage().importedBytes(),
        replica.usage().eventCounts(),
        replica.lieAttempts(),
        computeMeansMillis(replica.usage().stages()));
  }
}
