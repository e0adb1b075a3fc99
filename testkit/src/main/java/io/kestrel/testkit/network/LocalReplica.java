package io.kestrel.testkit.network;

import io.kestrel.server.RetirementChannel;
import io.kestrel.server.monitoring.DurationTotal;
import io.kestrel.testkit.agent.AgentInstruction.Impairments;
import io.kestrel.testkit.agent.Observation;
import io.kestrel.testkit.emulation.Histograms;
import io.kestrel.testkit.emulation.LinkConditions;
import io.kestrel.testkit.fixture.StateCorruption;
import io.kestrel.testkit.history.ReplicaRecord.ResourceUsage;
import io.kestrel.testkit.workload.Action.Behavior;
import io.kestrel.testkit.workload.Action.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * A replica on this machine, across the processes that run it one after another. Kills and
 * suspensions nest: the replica runs again when the last one is undone. Thread-safe.
 */
public final class LocalReplica {
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(30);

  private final ReplicaPlan plan;
  private final ReplicaFiles files;
  private final ProcessBuilder processBuilder;
  private final ProcessSupervisor supervisor;
  private final List<ControlledProcess> processes = new ArrayList<>();
  private final Map<String, DurationTotal> warmUpStages = new TreeMap<>();
  private final Histogram delayErrorMicros = Histograms.createEmpty();
  private Impairments impairments = new Impairments(LinkConditions.UNIMPAIRED, 0, 0, Set.of());
  private @Nullable ControlledProcess current;
  private @Nullable String failure;
  private int killCount = 1;
  private int suspensionCount;

  /** The index of the first process on the latest old or empty disk, or -1 if it had none. */
  private int replacedDiskProcessIndex = -1;

  /** Creates a replica that is down until {@link #start}. */
  LocalReplica(
      ReplicaPlan plan,
      ReplicaFiles files,
      ProcessBuilder processBuilder,
      ProcessSupervisor supervisor) {
    this.plan = plan;
    this.files = files;
    this.processBuilder = processBuilder;
    this.supervisor = supervisor;
  }

  public ReplicaPlan getPlan() {
    return plan;
  }

  public Path getDataDirectory() {
    return files.getDataDirectory();
  }

  public synchronized boolean wasStarted() {
    return !processes.isEmpty();
  }

  /** Returns the ID of the running process, or null if there is none. */
  public synchronized @Nullable Long findProcessId() {
    return current == null ? null : current.getProcess().pid();
  }

  /** Starts the replica for the first time, or undoes one {@link #kill}. */
  public synchronized void start() throws IOException {
    if (--killCount > 0) {
      return;
    }
    files.resetTemporaryDirectory();
    Process process = supervisor.startProcess(processBuilder);
    current = new ControlledProcess(process, impairments, this::recordDelayErrors);
    processes.add(current);
    if (suspensionCount > 0) {
      supervisor.setSuspended(process, true);
    }
  }

  /** Does what {@code kestrel member retire} does, until the ledger has recorded the request. */
  public void requestRetirement() throws IOException, InterruptedException {
    RetirementChannel channel = new RetirementChannel(getDataDirectory());
    while (!channel.queryStatus(plan.getName(), /* submitsRequest= */ true).isRecorded()) {
      // A refusal is repeated too: the replica may have yet to execute the approval of the spares.
    }
  }

  /** Sends SIGKILL and waits for the process to end. */
  public synchronized void kill() {
    killCount++;
    Process process = detachProcess();
    if (process != null) {
      process.toHandle().destroyForcibly();
      process.onExit().join();
    }
  }

  /** Shuts the replica down in order, which writes its whole ledger to its disk. */
  public synchronized void shutDown() throws InterruptedException {
    killCount++;
    Process process = detachProcess();
    if (process != null && process.toHandle().destroy() && !process.waitFor(SHUTDOWN_TIMEOUT)) {
      process.destroyForcibly().waitFor();
    }
  }

  /** Adds or removes one reason for the process to be stopped by SIGSTOP. */
  public synchronized void setSuspended(boolean suspended) {
    suspensionCount += suspended ? 1 : -1;
    if (current != null) {
      supervisor.setSuspended(current.getProcess(), suspensionCount > 0);
    }
  }

  /** The result completes when the running process, if any, has applied {@code newImpairments}. */
  public synchronized CompletableFuture<?> setImpairments(Impairments newImpairments) {
    boolean isChanged = !newImpairments.equals(impairments);
    impairments = newImpairments;
    return current != null && isChanged
        ? current.setImpairments(impairments)
        : CompletableFuture.completedFuture(null);
  }

  /** The result completes when the running process, if any, has corrupted its own memory. */
  public synchronized CompletableFuture<?> corruptState(StateCorruption corruption) {
    return current == null
        ? CompletableFuture.completedFuture(null)
        : current.corruptState(corruption);
  }

  /** Copies the disk as it is now, for a later restart with {@link Disk#OLD}. */
  public synchronized void saveOldDisk() throws IOException {
    if (current != null) {
      supervisor.suspendAndWait(current.getProcess());
    }
    files.saveOldDisk();
    if (current != null) {
      supervisor.setSuspended(current.getProcess(), suspensionCount > 0);
    }
  }

  /** Changes the disk of a replica that is down. */
  public synchronized void replaceDisk(Disk disk) throws IOException {
    files.replaceDisk(disk);
    if (disk != Disk.INTACT) {
      replacedDiskProcessIndex = processes.size();
    }
  }

  /** Returns whether it has an old or empty disk, and no process on that disk reported a vote. */
  public synchronized boolean hasUnrecoveredDisk() {
    return replacedDiskProcessIndex >= 0
        && processes.stream()
            .skip(replacedDiskProcessIndex)
            .map(ControlledProcess::getLastObservation)
            .filter(Objects::nonNull)
            .noneMatch(Observation::isVoting);
  }

  /**
   * The result completes when {@link #findObservation} is newer than this call, or never will be.
   */
  public synchronized CompletableFuture<?> requestObservation() {
    return isRunning() && suspensionCount == 0
        ? Objects.requireNonNull(current).requestObservation()
        : CompletableFuture.completedFuture(null);
  }

  /** Returns the state of the running process, or null if there is none or it is still starting. */
  public synchronized @Nullable Observation findObservation() {
    return current != null && isRunning() ? current.getLastObservation() : null;
  }

  /** Returns whether the replica runs and its newest observation meets {@code condition}. */
  public boolean matchesObservation(Predicate<Observation> condition) {
    Observation observation = findObservation();
    return observation != null && condition.test(observation);
  }

  /** Returns the last state that any of the replica's processes reported. */
  public synchronized @Nullable Observation findLastObservation() {
    return streamLastObservations().reduce((_, later) -> later).orElse(null);
  }

  /** Returns why a process ended that the runner did not end, or null. */
  public synchronized @Nullable String findFailure() {
    if (failure == null && current != null && !isRunning()) {
      int exitCode = current.getProcess().exitValue();
      failure = "exit code %d: %s".formatted(exitCode, files.readLastError());
    }
    return failure;
  }

  public synchronized Map<Behavior, Long> countLieAttempts() {
    Map<Behavior, Long> counts = new EnumMap<>(Behavior.class);
    streamLastObservations()
        .flatMap(observation -> observation.lieAttempts().entrySet().stream())
        .forEach(entry -> counts.merge(entry.getKey(), entry.getValue(), Long::sum));
    return counts;
  }

  public synchronized ResourceUsage getResourceUsage() {
    Map<String, Long> eventCounts = new TreeMap<>();
    streamLastObservations()
        .flatMap(observation -> observation.eventCounts().entrySet().stream())
        .forEach(entry -> eventCounts.merge(entry.getKey(), entry.getValue(), Long::sum));
    return new ResourceUsage(
        processes.stream().mapToLong(ControlledProcess::getCpuNanos).sum() / 1e9,
        processes.stream().mapToLong(ControlledProcess::getMaxRssBytes).max().orElse(0),
        streamLastObservations().mapToLong(Observation::wanBytesSent).sum(),
        streamLastObservations().mapToLong(Observation::importedBytes).sum(),
        eventCounts,
        sumStages());
  }

  /** Leaves the durations observed so far out of {@link #getResourceUsage}. */
  public void endWarmUp() {
    var _ = requestObservation().thenRunAsync(this::recordWarmUpStages);
  }

  private synchronized void recordWarmUpStages() {
    warmUpStages.putAll(sumStages());
  }

  private Map<String, DurationTotal> sumStages() {
    Map<String, DurationTotal> totals = new TreeMap<>();
    streamLastObservations()
        .flatMap(observation -> observation.stages().entrySet().stream())
        .forEach(entry -> totals.merge(entry.getKey(), entry.getValue(), DurationTotal::add));
    warmUpStages.forEach((stage, total) -> totals.merge(stage, total, DurationTotal::subtract));
    return totals;
  }

  /** Moves the emulator's lateness since the previous call into {@code total}. */
  public void drainDelayErrors(Histogram total) {
    synchronized (delayErrorMicros) {
      total.add(delayErrorMicros);
      delayErrorMicros.reset();
    }
  }

  private void recordDelayErrors(Observation observation) {
    synchronized (delayErrorMicros) {
      delayErrorMicros.add(Histograms.decode(observation.delayErrors()));
    }
  }

  private boolean isRunning() {
    return current != null && current.getProcess().isAlive();
  }

  private Stream<Observation> streamLastObservations() {
    return processes.stream().map(ControlledProcess::getLastObservation).filter(Objects::nonNull);
  }

  /** Takes the current process out of service, so that its end does not count as a failure. */
  private @Nullable Process detachProcess() {
    failure = findFailure();
    ControlledProcess detached = current;
    current = null;
    if (detached == null) {
      return null;
    }
    detached.sampleResourceUsage();
    return detached.getProcess();
  }
}
