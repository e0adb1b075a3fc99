package io.kestrel.testkit.runner;

import io.kestrel.testkit.emulation.Histograms;
import io.kestrel.testkit.history.AnsweredRead;
import io.kestrel.testkit.history.EventRecord;
import io.kestrel.testkit.history.ReplicaRecord;
import io.kestrel.testkit.history.RunRecord;
import io.kestrel.testkit.history.SubmissionTable;
import io.kestrel.testkit.load.LoadRecord;
import io.kestrel.testkit.profile.MachineProfile;
import io.kestrel.testkit.report.HarnessLimits;
import io.kestrel.testkit.report.Report;
import io.kestrel.testkit.report.ReportBuilder;
import io.kestrel.testkit.report.ReportFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Merges the machines' records with a replica's ledger, checks them, and writes the output. */
final class RunEvaluator {
  private final RunPlan plan;
  private final List<HostRecord> hosts;

  /** The first of {@code hosts} is the one that set the network up and followed every event. */
  RunEvaluator(RunPlan plan, List<HostRecord> hosts) {
    this.plan = plan;
    this.hosts = hosts;
  }

  /** {@code ledgerSource} is the ledger of the correct member that holds most. */
  Report evaluateRun(
      List<SubmissionTable> submissions, EntrySource ledgerSource, RunOptions options)
      throws IOException {
    Path outputDirectory = Files.createDirectories(options.outputDirectory());
    List<ReplicaRecord> replicas =
        hosts.stream().flatMap(host -> host.replicas().stream()).toList();
    List<AnsweredRead> reads =
        streamLoads()
            .flatMap(load -> load.reads().stream())
            .sorted(Comparator.comparingLong(AnsweredRead::startedMicros))
            .toList();
    int commonSize = findCommonSize(replicas);
    BitSet rootSizes = new BitSet();
    rootSizes.set(commonSize);
    replicas.forEach(replica -> rootSizes.set(Math.toIntExact(replica.ledgerSize())));
    reads.forEach(read -> rootSizes.set(Math.toIntExact(read.ledgerSize())));
    StoredLedger ledger =
        options.reportOnly()
            ? StoredLedger.read(ledgerSource, commonSize, rootSizes, (_, _) -> {})
            : StoredLedger.readAndExport(
                ledgerSource, plan.network().getGenesis(), commonSize, rootSizes, outputDirectory);
    HostRecord firstHost = hosts.getFirst();
    RunRecord run =
        new RunRecord(
            plan.network().getRegions(),
            plan.traffic().getBanks(),
            submissions,
            reads,
            ledger.table(),
            firstHost.setupSize(),
            ledger.rootsBySize(),
            replicas.stream().map(replica -> truncateRecord(replica, ledger)).toList(),
            mergeEvents(),
            firstHost.outages());
    double transfersPerSignature =
        (double) sumValues(LoadRecord.Usage::signedTransferCount)
            / Math.max(1, sumValues(LoadRecord.Usage::signedRequestCount));
    Report report =
        ReportBuilder.buildReport(
            plan.workload(),
            run,
            countIssuedReads(),
            transfersPerSignature,
            streamLoads().flatMap(load -> load.feeds().stream()).toList(),
            listMachines(),
            summarizeHarness());
    ReportFiles.writeReport(outputDirectory, plan.workload(), run, report);
    if (!options.reportOnly()) {
      ReportFiles.writeRecord(outputDirectory, run);
    }
    return report;
  }

  /** Replicas' own commands may still extend the ledger at the end, so their sizes can differ. */
  private int findCommonSize(List<ReplicaRecord> replicas) {
    long requiredSize = hosts.stream().mapToLong(HostRecord::requiredSize).max().orElseThrow();
    return Math.toIntExact(
        replicas.stream()
            .filter(replica -> replica.member() && !replica.isByzantine())
            .mapToLong(ReplicaRecord::ledgerSize)
            .filter(size -> size >= requiredSize)
            .min()
            .orElse(requiredSize));
  }

  /** A replica whose longer ledger is verified to extend the common one has that one's root too. */
  private static ReplicaRecord truncateRecord(ReplicaRecord replica, StoredLedger ledger) {
    long commonSize = ledger.table().getRowCount();
    String commonRoot = ledger.rootsBySize().get(commonSize);
    String expectedRoot = ledger.rootsBySize().getOrDefault(replica.ledgerSize(), "");
    if (commonRoot == null
        || replica.ledgerSize() <= commonSize
        || !replica.ledgerRoot().equals(expectedRoot)) {
      return replica;
    }
    return new ReplicaRecord(
        replica.id(),
        replica.region(),
        replica.member(),
        commonSize,
        commonRoot,
        replica.lieAttempts(),
        replica.failure(),
        replica.hasUnrecoveredDisk(),
        replica.usage());
  }

  /** Machines choose an event's targets by themselves, so their choices are compared. */
  private List<EventRecord> mergeEvents() {
    Map<Integer, EventRecord> events = new TreeMap<>();
    hosts.forEach(
        host ->
            host.eventsByIndex()
                .forEach((index, event) -> events.merge(index, event, RunEvaluator::mergeEvent)));
    return List.copyOf(events.values());
  }

  private static EventRecord mergeEvent(EventRecord first, EventRecord other) {
    if (first.error() == null && !first.replicas().equals(other.replicas())) {
      return first.replaceError("another host chose replicas=" + other.replicas());
    }
    return other.error() == null ? first : first.replaceError(other.error());
  }

  private int countIssuedReads() {
    return (int)
        IntStream.range(0, plan.traffic().getBanks().getRegionCount())
            .mapToObj(plan.traffic()::planReads)
            .flatMap(List::stream)
            .filter(read -> read.scheduledMicros() >= 0)
            .count();
  }

  private Report.Harness summarizeHarness() {
    Report.Lateness linkDelayError = summarizeLateness(hosts.stream().map(HostRecord::delayErrors));
    Report.Lateness submissionLag =
        summarizeLateness(streamLoads().map(LoadRecord::submissionLags));
    Report.Lateness sdkLag = summarizeLateness(streamLoads().map(load -> load.usage().sdkLags()));
    boolean isOutOfFiles = streamLoads().anyMatch(load -> load.usage().isOutOfFiles());
    return new Report.Harness(
        linkDelayError,
        submissionLag,
        sdkLag,
        streamLoads().mapToDouble(load -> load.usage().cpuSeconds()).sum(),
        sumValues(LoadRecord.Usage::gcMillis),
        HarnessLimits.findLimits(
            submissionLag, sdkLag, linkDelayError, isOutOfFiles, listMachines()));
  }

  private static Report.Lateness summarizeLateness(Stream<byte[]> encodedHistograms) {
    Histogram micros = Histograms.createEmpty();
    encodedHistograms.map(Histograms::decode).forEach(micros::add);
    return new Report.Lateness(
        micros.getTotalCount(),
        micros.getValueAtPercentile(50) / 1000.0,
        micros.getValueAtPercentile(99) / 1000.0,
        micros.getMaxValue() / 1000.0);
  }

  private List<MachineProfile> listMachines() {
    return hosts.stream().flatMap(host -> host.machines().stream()).toList();
  }

  private Stream<LoadRecord> streamLoads() {
    return hosts.stream().flatMap(host -> host.loads().stream());
  }

  private long sumValues(ToLongFunction<LoadRecord.Usage> value) {
    return streamLoads().map(LoadRecord::usage).mapToLong(value).sum();
  }
}
