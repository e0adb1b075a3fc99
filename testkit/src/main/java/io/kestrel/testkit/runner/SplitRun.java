package io.kestrel.testkit.runner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.crypto.Sha256;
import io.kestrel.server.local.RunFailure;
import io.kestrel.support.InputException;
import io.kestrel.testkit.history.SubmissionTable;
import io.kestrel.testkit.load.OutcomeFiles;
import io.kestrel.testkit.report.Report;
import io.kestrel.testkit.report.TimeTables;
import io.kestrel.testkit.runner.HostFiles.Manifest;
import io.kestrel.testkit.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A run on several machines. They do not talk to each other: each derives the keys, the addresses,
 * the traffic and the events' targets from the same files, and they share only the wall clock.
 */
public final class SplitRun {
  /** Replicas outlast the end, since those of other machines may still be catching up from them. */
  private static final Duration LINGER = Duration.ofSeconds(10);

  private final HostLayout layout;
  private final RunOptions options;
  private final Workload workload;

  public SplitRun(Workload workload, HostLayout layout, RunOptions options) {
    this.workload = workload;
    this.layout = layout;
    this.options = options;
  }

  /**
   * Runs the part of {@code host}, writes its record, and returns the tables of where its time
   * went. If a power loss left the host's replica data behind, the replicas continue from it.
   */
  public String runHost(String host, Instant warmupStart) throws IOException, InterruptedException {
    RunPlan plan = createPlan(warmupStart.getEpochSecond());
    String runId = computeRunId(plan);
    HostRole role = layout.createRole(host, warmupStart);
    Path directory =
        options
            .dataDirectory()
            .resolve("kestrel-%.8s-%s-%s".formatted(runId, warmupStart.getEpochSecond(), host));
    validateStart(plan, role, warmupStart, Files.exists(directory));
    HostFiles files = new HostFiles(options.outputDirectory());
    try (HostRun run = new HostRun(plan, role, options, directory)) {
      HostRecord record = run.execute();
      Thread.sleep(LINGER);
      Optional<StoppedLedger> ledger = run.stopReplicas().filter(_ -> layout.keepsLedger(host));
      ledger.ifPresent(files::linkLedger);
      long ledgerSize = ledger.map(StoppedLedger::size).orElse(0L);
      for (SubmissionTable table : run.getSubmissions()) {
        new OutcomeFiles(files.directory(), role.bankIds()).writeOutcomes(table);
      }
      files.writeManifest(
          new Manifest(
              HostFiles.VERSION, host, runId, warmupStart.getEpochSecond(), ledgerSize, record));
      return TimeTables.formatHost(record.machines(), record.replicas());
    }
  }

  /** Checks the output directories of all hosts together, and writes the files of a whole run. */
  public Report mergeRecords(List<Path> hostDirectories) throws IOException {
    Map<String, HostFiles> filesByHost = new HashMap<>();
    Map<String, Manifest> manifestsByHost = new HashMap<>();
    for (Path directory : hostDirectories) {
      Manifest manifest = new HostFiles(directory).readManifest();
      filesByHost.put(manifest.host(), new HostFiles(directory));
      manifestsByHost.put(manifest.host(), manifest);
    }
    List<String> missingHosts = new ArrayList<>(layout.getHosts());
    missingHosts.removeAll(filesByHost.keySet());
    if (!missingHosts.isEmpty()) {
      throw new InputException(
          "no record of hosts=" + missingHosts + ", expected one of each host");
    }
    List<Manifest> manifests = layout.getHosts().stream().map(manifestsByHost::get).toList();
    RunPlan plan = createPlan(manifests.getFirst().startEpochSecond());
    plan.requireEnoughHeap();
    String runId = computeRunId(plan);
    for (Manifest manifest : manifests) {
      if (!manifest.runId().equals(runId)) {
        throw new InputException(
            "%s is of another run; use the workload, hosts file and options of 'kestrel bench-host'"
                .formatted(requireNonNull(filesByHost.get(manifest.host())).directory()));
      }
    }
    Manifest longest =
        manifests.stream().max(Comparator.comparingLong(Manifest::ledgerSize)).orElseThrow();
    if (longest.ledgerSize() == 0) {
      throw new RunFailure("no host has kept the whole ledger of a correct member; see the logs");
    }
    List<SubmissionTable> submissions = new ArrayList<>();
    for (int region : plan.listRegionsWithBanks()) {
      SubmissionTable table = plan.traffic().planSubmissions(region);
      for (String host : layout.getHosts()) {
        if (!layout.getBankIds(host).isEmpty()) {
          new OutcomeFiles(
                  requireNonNull(filesByHost.get(host)).directory(), layout.getBankIds(host))
              .readOutcomes(table);
        }
      }
      submissions.add(table);
    }
    return new RunEvaluator(plan, manifests.stream().map(Manifest::record).toList())
        .evaluateRun(
            submissions, requireNonNull(filesByHost.get(longest.host()))::scanLedger, options);
  }

  /**
   * Each start has its own network ID. Otherwise a replica of an earlier run that is still up would
   * serve configuration proofs that are valid in this one, and list other keys.
   */
  RunPlan createPlan(long startEpochSecond) {
    return RunPlan.create(
        workload,
        workload.seed() ^ (startEpochSecond << Integer.SIZE),
        options.engineName(),
        layout.createAllocator());
  }

  static String computeRunId(RunPlan plan) {
    String definition = plan.workload() + " " + plan.network().getGenesis().getNetworkId();
    return HexFormat.of().formatHex(Sha256.createDigest().digest(definition.getBytes(UTF_8)));
  }

  /** Formatting the disks again after the start would let a voter forget its votes. */
  private static void validateStart(
      RunPlan plan, HostRole role, Instant warmupStart, boolean isResumed) {
    Duration delay = Duration.between(Instant.now(), warmupStart);
    if (!isResumed && (delay.isNegative() || delay.compareTo(HostRun.MAX_START_DELAY) > 0)) {
      throw new InputException(
          "--start-at is %d s from now, expected 0 to %d s"
              .formatted(delay.toSeconds(), HostRun.MAX_START_DELAY.toSeconds()));
    }
    boolean runsBanks = !role.bankIds().isEmpty();
    if (isResumed && (runsBanks || role.actsAsOperator() || !plan.events().isEmpty())) {
      throw new InputException(
          "this host has run before; only a host without banks, in a workload without events, can"
              + " resume");
    }
  }
}
