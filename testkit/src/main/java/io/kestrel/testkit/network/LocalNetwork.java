package io.kestrel.testkit.network;

import io.kestrel.server.local.Polling;
import io.kestrel.server.local.RunFailure;
import io.kestrel.support.GenesisFile;
import io.kestrel.testkit.agent.Observation;
import io.kestrel.testkit.agent.ReplicaMain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The replica processes of this machine, in a temporary directory. No process and no replica data
 * outlives it, however the owner ends. Thread-safe.
 */
public final class LocalNetwork implements AutoCloseable {
  private static final Duration FORMAT_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration OBSERVATION_TIMEOUT = Duration.ofSeconds(1);

  private final NetworkPlan plan;

  private final Path directory;
  private final Path logDirectory;
  private final ProcessSupervisor supervisor;
  private final Thread shutdownHook;
  private final Map<Integer, LocalReplica> replicasByIndex = new ConcurrentSkipListMap<>();

  /**
   * Creates a network without replicas. It takes over {@code directory}, and deletes it in the end.
   *
   * @param logDirectory receives one log per replica; null keeps them with the data
   */
  public LocalNetwork(NetworkPlan plan, Path directory, @Nullable Path logDirectory)
      throws IOException {
    this.plan = plan;
    this.directory = Files.createDirectories(directory.toAbsolutePath());
    supervisor = new ProcessSupervisor(this.directory);
    shutdownHook = new Thread(supervisor::close, "stop-replicas");
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    this.logDirectory =
        logDirectory == null ? this.directory : Files.createDirectories(logDirectory);
    Path genesisFile = directory.resolve(ReplicaFiles.GENESIS_FILE_NAME);
    if (!Files.exists(genesisFile)) {
      GenesisFile.write(genesisFile, plan.getGenesis());
    }
  }

  /** Returns a directory on the replicas' file system that is deleted with them. */
  public Path createScratchDirectory() throws IOException {
    return Files.createTempDirectory(directory, "scratch-");
  }

  /** Writes the keys, configuration and data directory of replicas, unless they exist. */
  public void createReplicas(List<ReplicaPlan> replicaPlans)
      throws IOException, InterruptedException {
    JavaLauncher launcher = new JavaLauncher(replicaPlans.size());
    List<Callable<LocalReplica>> tasks = new ArrayList<>();
    replicaPlans.forEach(replicaPlan -> tasks.add(() -> createReplica(replicaPlan, launcher)));
    for (LocalReplica replica :
        Tasks.callAllWithin("formatting the replicas' disks", FORMAT_TIMEOUT, tasks)) {
      replicasByIndex.put(replica.getPlan().index(), replica);
    }
  }

  /** Starts those of {@code replicaPlans} that run on this machine. */
  public void startReplicas(List<ReplicaPlan> replicaPlans) throws IOException {
    for (LocalReplica replica : findReplicas(replicaPlans)) {
      replica.start();
    }
  }

  /** Returns those of {@code replicaPlans} that run on this machine. */
  public List<LocalReplica> findReplicas(List<ReplicaPlan> replicaPlans) {
    return replicaPlans.stream()
        .map(replicaPlan -> replicasByIndex.get(replicaPlan.index()))
        .filter(Objects::nonNull)
        .toList();
  }

  public List<LocalReplica> getReplicas() {
    return List.copyOf(replicasByIndex.values());
  }

  /** Asks each of {@code replicas} for its state, and waits a bounded time for the answers. */
  public static void refreshObservations(Collection<LocalReplica> replicas) {
    awaitAnswers(replicas.stream().map(LocalReplica::requestObservation).toList());
  }

  /** Waits for replicas' answers, but not for long: a replica may be stopped or overloaded. */
  public static void awaitAnswers(List<? extends CompletableFuture<?>> answers) {
    CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, OBSERVATION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  /**
   * Waits until {@code condition} holds for each of {@code replicas} whose process has not failed.
   * Returns those for which it does not hold in the end.
   */
  public static List<LocalReplica> waitForReplicas(
      Collection<LocalReplica> replicas, Predicate<Observation> condition, Duration timeout)
      throws InterruptedException {
    List<LocalReplica> remaining = new ArrayList<>(replicas);
    Polling.waitUntil(
        () -> {
          removeMatching(remaining, condition);
          return remaining.stream().allMatch(replica -> replica.findFailure() != null);
        },
        timeout);
    return remaining;
  }

  /** Waits until these replicas vote and accept writes, or throws {@link RunFailure}. */
  public void awaitReadiness(List<ReplicaPlan> replicaPlans, Duration timeout)
      throws InterruptedException {
    List<LocalReplica> replicas = findReplicas(replicaPlans);
    List<LocalReplica> unready = new ArrayList<>(replicas);
    BooleanSupplier areReady =
        () -> {
          replicas.forEach(LocalNetwork::requireNoFailure);
          removeMatching(
              unready, observation -> observation.isVoting() && observation.acceptsWrites());
          return unready.isEmpty();
        };
    if (!Polling.waitUntil(areReady, timeout)) {
      throw new RunFailure(
          "after %d s, replicas=%s still do not vote or accept writes; see their logs"
              .formatted(
                  timeout.toSeconds(),
                  unready.stream().map(replica -> replica.getPlan().getName()).toList()));
    }
  }

  @Override
  public void close() {
    supervisor.close();
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException _) {
      // The JVM is shutting down, and the hook has done the same work.
    }
  }

  private static void removeMatching(
      List<LocalReplica> replicas, Predicate<Observation> condition) {
    refreshObservations(replicas);
    replicas.removeIf(replica -> replica.matchesObservation(condition));
  }

  private static void requireNoFailure(LocalReplica replica) {
    String failure = replica.findFailure();
    if (failure != null) {
      throw new RunFailure(
          "replica=%s stopped with %s".formatted(replica.getPlan().getName(), failure));
    }
  }

  private LocalReplica createReplica(ReplicaPlan replicaPlan, JavaLauncher launcher)
      throws IOException {
    Path logFile = logDirectory.resolve(replicaPlan.getName() + ".log");

    ReplicaFiles files = new ReplicaFiles(directory.resolve(replicaPlan.getName()), logFile);
    if (!Files.exists(files.getConfigurationFile())) {
      Files.deleteIfExists(logFile);
      files.initialize(plan, replicaPlan, null);
    }
    ProcessBuilder builder =
        launcher.createBuilder(
            List.of(
                ReplicaMain.class.getName(),
                files.getConfigurationFile().toString(),
                plan.getMergeName()),
            files);
    return new LocalReplica(replicaPlan, files, builder, supervisor);
  }
}
