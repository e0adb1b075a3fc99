package io.kestrel.testkit.runner;

import io.kestrel.server.local.RunFailure;
import io.kestrel.testkit.emulation.PacketRouter;
import io.kestrel.testkit.network.Directories;
import io.kestrel.testkit.network.JavaLauncher;
import io.kestrel.testkit.report.Report;
import io.kestrel.testkit.workload.PacketConditions;
import io.kestrel.testkit.workload.RoundTrips;
import io.kestrel.testkit.workload.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Runs a workload with {@code [topology.packets]} as a {@link SplitRun} over a {@link
 * PacketRouter}.
 */
public final class PacketRun {
  private static final int BASE_SETUP_SECONDS = 15;
  private static final int SETUP_CORE_SECONDS_PER_REPLICA = 16;
  private static final int PRELOADED_ENTRIES_PER_SECOND = 20_000;

  private final Workload workload;
  private final RunOptions options;
  private final List<String> hostArguments;
  private final List<String> regions;
  private final Path directory;
  private final List<Process> hosts = new CopyOnWriteArrayList<>();

  /**
   * {@code hostArguments} are a main class and the arguments of {@code bench-host} that all hosts
   * share.
   */
  public PacketRun(Workload workload, RunOptions options, List<String> hostArguments) {
    this.workload = workload;
    this.options = options;
    this.hostArguments = hostArguments;
    this.regions = workload.getAllRegions();
    this.directory = options.dataDirectory().resolve("kestrel-" + UUID.randomUUID());
  }

  /** Returns the report, having written it and the run's record to the output directory. */
  public Report runWorkload(PacketConditions conditions) throws IOException {
    Thread shutdownHook = new Thread(this::removeHosts, "stop-hosts");
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    double[][] roundTripMillis =
        RoundTrips.computeMatrixMillis(regions, workload.topology().delayScale());
    try (PacketRouter router = new PacketRouter(roundTripMillis, conditions)) {
      Path hostsFile = writeHostsFile();
      SplitRun run = new SplitRun(workload, HostLayout.read(hostsFile, workload), options);
      startHosts(router, hostsFile, run.createPlan(0).computeConnectLead());
      waitForHosts(hosts, regions);
      Report report = run.mergeRecords(regions.stream().map(directory::resolve).toList());
      reportCopies(report, router.getSentBytes());
      return report;
    } finally {
      removeHosts();
    }
  }

  private Path writeHostsFile() throws IOException {
    StringBuilder text = new StringBuilder("emulate_delay = false\n");
    for (int index = 0; index < regions.size(); index++) {
      text.append(
          "regions.%s.replicas = [\"%s\"]\n"
              .formatted(regions.get(index), PacketRouter.getAddress(index)));
    }
    return Files.writeString(Files.createDirectories(directory).resolve("hosts.toml"), text);
  }

  private void startHosts(PacketRouter router, Path hostsFile, Duration connectLead)
      throws IOException {
    int replicaCount =
        workload.topology().replicaCounts().values().stream().reduce(0, Integer::sum);
    long preloadSeconds = workload.topology().preloadedEntryCount() / PRELOADED_ENTRIES_PER_SECOND;
    int secondsPerReplica =
        Math.ceilDiv(SETUP_CORE_SECONDS_PER_REPLICA, Runtime.getRuntime().availableProcessors());
    Instant warmupStart =
        Instant.now()
            .plus(connectLead)
            .plusSeconds(
                preloadSeconds + BASE_SETUP_SECONDS + (long) replicaCount * secondsPerReplica);
    Path logDirectory =
        Files.createDirectories(options.outputDirectory().resolve("logs")).toAbsolutePath();
    for (int index = 0; index < regions.size(); index++) {
      Path hostDirectory = Files.createDirectory(directory.resolve(regions.get(index)));
      Files.createSymbolicLink(hostDirectory.resolve("logs"), logDirectory);
      List<String> command = new ArrayList<>(JavaLauncher.createOwnCommand(hostArguments));
      command.addAll(
          List.of(
              "--hosts=" + hostsFile,
              "--host=" + PacketRouter.getAddress(index),
              "--start-at=" + warmupStart,
              "--data-directory=" + directory,
              "--output-directory=" + hostDirectory));
      ProcessBuilder builder =
          new ProcessBuilder(command)
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .redirectError(ProcessBuilder.Redirect.INHERIT);
      hosts.add(router.getNamespace(index).startProcess(builder));
    }
  }

  /** Throws as soon as any host has failed, because the others would wait for it for minutes. */
  static void waitForHosts(List<Process> hosts, List<String> regions) {
    List<Process> runningHosts = new ArrayList<>(hosts);
    while (!runningHosts.isEmpty()) {
      CompletableFuture<?>[] exits =
          runningHosts.stream().map(Process::onExit).toArray(CompletableFuture<?>[]::new);
      Process host = (Process) CompletableFuture.anyOf(exits).join();
      if (host.exitValue() != 0) {
        throw new RunFailure(
            "the runner of region=%s ended with exitCode=%d; see its error above"
                .formatted(regions.get(hosts.indexOf(host)), host.exitValue()));
      }
      runningHosts.remove(host);
    }
  }

  private void reportCopies(Report report, long sentBytes) {
    Map<String, Long> importedBytesByRegion = new HashMap<>();
    report
        .replicas()
        .forEach(
            replica ->
                importedBytesByRegion.merge(replica.region(), replica.importedBytes(), Math::max));
    double copyCount =
        (double) sentBytes / importedBytesByRegion.values().stream().reduce(1L, Long::sum);
    options
        .progress()
        .accept(
            String.format(
                Locale.ROOT,
                "Packets between regions: %,d bytes, %.2f copies of each batch",
                sentBytes,
                copyCount));
  }

  private synchronized void removeHosts() {
    hosts.forEach(Process::destroy);
    hosts.forEach(host -> host.onExit().join());
    try {
      Directories.deleteTree(directory);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
