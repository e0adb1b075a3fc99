package io.kestrel.testkit.simulator;

import io.kestrel.core.api.SessionAcceptor;
import io.kestrel.core.compact.CompactProposalNetwork;
import io.kestrel.core.divergence.Repair;
import io.kestrel.core.divergence.RepairRequired;
import io.kestrel.core.execution.ExecutionListener;
import io.kestrel.core.health.HostProbe;
import io.kestrel.core.replica.Replica;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.PinnedConfiguration;
import io.kestrel.core.stage.StageId;
import io.kestrel.core.stage.StageRuntime;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.protocol.InvariantViolation;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.server.ServerHooks;
import io.kestrel.testkit.disk.SimulatedDisk;
import io.kestrel.testkit.disk.SimulatedStorage;
import io.kestrel.testkit.fixture.StateCorruption;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A replica's machine: its disk, and the process that currently runs on it, if any. */
public final class SimulatedReplica {
  private static final long MAX_DISK_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long STARVED_RUN_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final Simulation simulation;
  private final Host host;
  private final int clusterId;
  private final Member member;
  private final DurableState durableState;
  private SimulatedDisk disk = new SimulatedDisk();
  private @Nullable PinnedConfiguration pinnedConfiguration;
  private @Nullable Duration batchInterval;
  private ServerHooks hooks = ServerHooks.NONE;
  private OptionalLong maxHeapBytes = OptionalLong.empty();
  private long clockOffsetMillis;
  private int diskDelayFactor = 1;
  private long extraSyncNanos;
  private long meanTaskNanos;
  private boolean diskHung;
  private boolean diskFull;
  private boolean destroyed;
  private boolean corrupted;
  private boolean repairAllowed;
  private int repairCount;
  private @Nullable Repair pendingRepair;
  private boolean apiReachable = true;
  private @Nullable Running running;

  private record Running(
      SimulatedProcess process,
      SimulatedNetwork.Endpoint endpoint,
      ReplicaStorage storage,
      Replica replica,
      SessionAcceptor api) {}

  SimulatedReplica(Simulation simulation, Host host, int clusterId, Member member) {
    this.simulation = simulation;
    this.host = host;
    this.clusterId = clusterId;
    this.member = member;
    this.durableState =
        simulation.getDurabilityChecker().addReplica(clusterId, member.identityKey());
  }

  public String getName() {
    return host.name();
  }

  public Host getHost() {
    return host;
  }

  public int getClusterId() {
    return clusterId;
  }

  public Member getMember() {
    return member;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  public boolean isRunning() {
    return running != null;
  }

  public Replica getReplica() {
    return getRunning().replica();
  }

  public ReplicaStorage getStorage() {
    return getRunning().storage();
  }

  /** Sets the decorators of the next start, which is how a replica is made to lie. */
  public void setHooks(ServerHooks hooks) {
    this.hooks = hooks;
  }

  /** Replaces the simulation's batch interval from this replica's next start on. */
  public void setBatchInterval(Duration interval) {
    batchInterval = interval;
  }

  /** Sets the heap that the next process reports. */
  public void setMaxHeapBytes(long heapBytes) {
    maxHeapBytes = OptionalLong.of(heapBytes);
  }

  public boolean isApiReachable() {
    return apiReachable;
  }

  /** With false, new connections to its advertised API address fail, as if that were mistyped. */
  public void setApiReachable(boolean reachable) {
    apiReachable = reachable;
  }

  /** Sets the pin of the next start. */
  public void setPinnedConfiguration(PinnedConfiguration pin) {
    pinnedConfiguration = pin;
  }

  /** Replaces the disk of a stopped replica, with an earlier copy or an empty one. */
  public void replaceDisk(SimulatedDisk replacement) {
    InvariantViolation.check(running == null, "%s is running", getName());
    durableState.recordDiskFault();
    disk = replacement;
  }

  /** Ends the process, and starts another on {@code replacement}. */
  public void restartOnDisk(SimulatedDisk replacement) {
    kill();
    replaceDisk(replacement);
    start();
  }

  /** Restarts on an empty disk, as after a failed mount. The cancellation restarts on its own. */
  public Cancellable restartOnTemporaryDisk() {
    SimulatedDisk ownDisk = disk;
    Cancellable detachment =
        simulation
            .getDurabilityChecker()
            .recordDetachedDisk(clusterId, member.identityKey(), durableState);
    restartOnDisk(new SimulatedDisk());
    return () -> {
      restartOnDisk(ownDisk);
      detachment.cancel();
    };
  }

  /** While the disk is full, a failed write stops the process, as it stops a server. */
  public void setDiskFull(boolean full) {
    diskFull = full;
    disk.setFull(full);
    disk.setPoolFull(false);
  }

  /** Fails each sync that has bytes to write, until {@link #setDiskFull} is called. */
  public void fillDiskPool() {
    diskFull = true;
    disk.setPoolFull(true);
  }

  /** Makes each disk operation take {@code factor} times as long as usual. */
  public void setDiskDelayFactor(int factor) {
    diskDelayFactor = factor;
  }

  /** Makes each commit of the log, which is two disk operations, take this much longer. */
  public void setSyncDuration(Duration duration) {
    extraSyncNanos = duration.toNanos();
  }

  /** Loses this share of the packets from and to the machine. */
  public void setPacketLossRate(double lossRate) {
    simulation.getLinks().getHostLoss().setRate(host, lossRate);
  }

  /** While the disk is hung, no background write or sync completes. */
  public void setDiskHung(boolean hung) {
    diskHung = hung;
  }

  public void setClockOffsetMillis(long offsetMillis) {
    clockOffsetMillis = offsetMillis;
    if (running != null) {
      running.process().setClockOffsetMillis(offsetMillis);
    }
  }

  public void setPaused(boolean paused) {
    if (running != null) {
      running.process().setPaused(paused);
    }
  }

  /**
   * Makes each message, timer and worker task take {@code meanDuration} of the machine's one core.
   */
  public void setTaskDuration(Duration meanDuration) {
    meanTaskNanos = meanDuration.toNanos();
    if (running != null) {
      running.process().setMeanTaskNanos(meanTaskNanos);
    }
  }

  /**
   * Delays the other stages' messages to {@code stage} of the running process, by up to so much.
   */
  public void setStageDelay(StageId stage, Duration maxDelay) {
    if (running != null) {
      running.process().getStage(stage).setExtraInboxDelayNanos(maxDelay.toNanos());
    }
  }

  /** Makes each task of {@code stage} of the running process take {@code meanDuration}. */
  public void setStageTaskDuration(StageId stage, Duration meanDuration) {
    if (running != null) {
      running.process().getStage(stage).setMeanTaskNanos(meanDuration.toNanos());
    }
  }

  /** Stops the thread of {@code stage} of the running process, until it is cancelled. */
  public Cancellable stallStage(StageId stage) {
    if (running == null) {
      return () -> {};
    }
    SimulatedStage stalled = running.process().getStage(stage);
    stalled.setStalled(true);
    return () -> stalled.setStalled(false);
  }

  /** Lets the machine run for only 5 ms after each random pause, until it is cancelled. */
  public Cancellable starveCpu(Duration maxPause) {
    return startPauses(
        () -> simulation.getRandom().nextLong(maxPause.toNanos()), STARVED_RUN_NANOS);
  }

  /** Sets what the running process measures. It delays no task. */
  public void setCpuPressurePercent(long percent) {
    if (running != null) {
      running.process().setCpuPressurePercent(percent);
    }
  }

  /** Pauses the machine at the start of every {@code period}, until it is cancelled. */
  public Cancellable pausePeriodically(Duration pause, Duration period) {
    return startPauses(pause::toNanos, period.minus(pause).toNanos());
  }

  private Cancellable startPauses(LongSupplier pauseNanos, long runNanos) {
    AtomicBoolean cancelled = new AtomicBoolean();
    repeatPause(pauseNanos, runNanos, cancelled);
    return () -> {
      cancelled.set(true);
      setPaused(false);
    };
  }

  private void repeatPause(LongSupplier pauseNanos, long runNanos, AtomicBoolean cancelled) {
    EventQueue events = simulation.getEvents();
    if (!cancelled.get()) {
      setPaused(true);
      events.schedule(
          pauseNanos.getAsLong(),
          () -> {
            setPaused(false);
            events.schedule(runNanos, () -> repeatPause(pauseNanos, runNanos, cancelled));
          });
    }
  }

  /** Corrupts the memory, and exempts the ledger from the checkers until {@link #resumeChecks}. */
  public void corruptState(StateCorruption corruption) {
    corrupted = true;
    allowRepair();
    corruption.applyTo(getReplica().getLedger(), getStorage().entries());
  }

  public void resumeChecks() {
    corrupted = false;
  }

  /** Without this call, a repair fails the simulation: the replica had no reason for one. */
  public void allowRepair() {
    repairAllowed = true;
  }

  public int getRepairCount() {
    return repairCount;
  }

  /** Starts the process, unless it is running or the machine is destroyed. */
  public void start() {
    if (running != null || destroyed) {
      return;
    }
    SimulatedProcess process =
        new SimulatedProcess(simulation.getEvents(), simulation.splitRandom(), this::onFailure);
    process.setClockOffsetMillis(clockOffsetMillis);
    maxHeapBytes.ifPresent(process::setMaxHeapBytes);
    process.setMeanTaskNanos(meanTaskNanos);
    process.setArchiveDelayNanos(() -> simulation.getArchives().getDelay(clusterId).toNanos());
    process.setCheckCostFactor(simulation::getCheckCostFactor);
    process.runTask(() -> startReplica(process));
    if (running == null) {
      process.kill();
    }
  }

  /** Ends the process. Its connections reset, and its writes stay in the page cache. */
  public void kill() {
    stop(true);
  }

  /** Ends the process silently, and loses or tears the writes that were not synced. */
  public void losePower() {
    stop(false);
    disk.losePower(simulation.splitRandom());
  }

  /** Ends the process silently and deletes the disk. The machine never starts again. */
  public void destroy() {
    stop(false);
    disk = new SimulatedDisk();
    destroyed = true;
  }

  /**
   * Destroys a replica that a command has released. That is no fault, so enough copies must remain.
   */
  public void wipeDisk() {
    simulation.getDurabilityChecker().recordRelease(member.identityKey());
    destroy();
  }

  /** Stores the epoch keys, and for a cluster's first voter also its first vote state. */
  void format(List<PrivateKey> epochKeys, boolean firstVoter) {
    writeOffline(
        storage -> {
          simulation.getActivationChecker().recordDisk(this, storage.epochKeys());
          storage.epochKeys().add(epochKeys);
          if (firstVoter) {
            Replica.formatFirstVoter(storage, () -> {});
          }
        });
  }

  /** Passes the storage of this stopped replica to {@code writer}, and completes its writes. */
  void writeOffline(Consumer<ReplicaStorage> writer) {
    Deque<Runnable> tasks = new ArrayDeque<>();
    writer.accept(
        SimulatedStorage.open(
            disk, tasks::add, tasks::add, FastSignatureScheme.INSTANCE, simulation.splitRandom()));
    while (!tasks.isEmpty()) {
      tasks.removeFirst().run();
    }
  }

  @Nullable SimulatedProcess findProcess() {
    return running == null ? null : running.process();
  }

  SessionAcceptor getApi() {
    return getRunning().api();
  }

  private void startReplica(SimulatedProcess process) {
    RandomGenerator random = simulation.splitRandom();
    if (disk.isCorrupted()) {
      durableState.recordDiskFault();
    }
    ReplicaStorage storage =
        hooks.decorateStorage(
            durableState.observeStorage(
                SimulatedStorage.open(
                    simulation.getRunLayout(),
                    simulation.getArchives()::getStore,
                    disk,
                    task ->
                        process.scheduleInBackground(
                            extraSyncNanos / 2
                                + random.nextLong(MAX_DISK_DELAY_NANOS * diskDelayFactor),
                            () -> runDiskTask(process, task)),
                    process.getStage(StageId.ORDERING)::queueTask,
                    process.getStage(StageId.EXECUTION)::queueTask,
                    FastSignatureScheme.INSTANCE,
                    random)));
    Diagnostics diagnostics = simulation.getLog().createDiagnostics(getName());
    SimulatedNetwork.Endpoint endpoint =
        simulation.getNetwork().createEndpoint(host, member, process, diagnostics);
    Map<StageId, StageRuntime> runtimes = new EnumMap<>(StageId.class);
    for (StageId stage : StageId.values()) {
      runtimes.put(stage, hooks.decorateStage(process.getStage(stage).createRuntime()));
    }
    StageRuntime ordering = Objects.requireNonNull(runtimes.get(StageId.ORDERING));
    Environment environment =
        new Environment(
            ordering.scheduler(),
            ordering.workers(),
            endpoint,
            random,
            FastSignatureScheme.INSTANCE,
            diagnostics);
    Replica replica =
        new Replica(
            simulation.getGenesis(),
            simulation.getKeys().getIdentityKey(member.name()),
            simulation.createReplicaSettings(clusterId, pinnedConfiguration, batchInterval),
            hooks.decorateEnvironment(CompactProposalNetwork.wrapNetwork(environment), storage),
            stage -> Objects.requireNonNull(runtimes.get(stage)),
            storage,
            new SimulatedAddressProber(simulation, host, process),
            hooks.getMergeProtocol());
    replica.setHostProbe(
        new HostProbe(() -> 0, process::getPausedNanos, endpoint::takePacketCounts, Set::of));
    OrderChecker checker = simulation.getOrderChecker();
    replica.addChainListener((_, batch, _) -> checker.checkBatch(getName(), batch.batch()));
    replica.addExecutionListener(
        new ExecutionListener() {
          private boolean wasIndexComplete = true;

          @Override
          public void onCutExecuted(BatchHeader cut, boolean endsNetworkEpoch) {
            checkLedger(storage);
            if (!corrupted) {
              simulation.getDurabilityChecker().checkCut(cut, replica.getLedger());
              boolean isIndexComplete =
                  replica.getStateSync().getIndexCoverage().areAllBanksComplete();
              if (endsNetworkEpoch || (isIndexComplete && !wasIndexComplete)) {
                IndexChecker.checkIndex(getName(), replica, clusterId, checker.getEntries());
              }
              wasIndexComplete = isIndexComplete;
            }
          }

          @Override
          public void onRestored() {
            checkLedger(storage);
            if (!corrupted) {
              IndexChecker.checkIndex(getName(), replica, clusterId, checker.getEntries());
            }
          }
        });
    simulation.getActivationChecker().recordDisk(this, storage.epochKeys());
    replica.addChainListener((chain, _, _) -> simulation.getActivationChecker().checkTip(chain));
    hooks.onReplicaCreated(replica);
    running = new Running(process, endpoint, storage, replica, hooks.decorateApi(replica.getApi()));
    if (pendingRepair != null) {
      replica.applyRepair(pendingRepair);
    }
    replica.start();
    process.enableConfinementCheck();
  }

  private void runDiskTask(SimulatedProcess process, Runnable task) {
    if (diskHung) {
      process.scheduleInBackground(Scheduler.TICK_NANOS, () -> runDiskTask(process, task));
    } else {
      task.run();
    }
  }

  private void checkLedger(ReplicaStorage storage) {
    if (!corrupted) {
      simulation.getOrderChecker().checkLedger(getName(), storage.entries());
    }
  }

  private void stop(boolean resetsConnections) {
    if (running != null) {
      simulation.getActivationChecker().recordKeys(this);
      running.process().kill();
      running.endpoint().close(resetsConnections);
      running = null;
    }
  }

  private void onFailure(RuntimeException exception) {
    if (repairAllowed && exception instanceof RepairRequired required) {
      kill();
      repairCount++;
      durableState.recordDiskFault();
      pendingRepair = required.getRepair();
      start();
      pendingRepair = null;
      return;
    }
    // A worker's failed write can reach its stage after the disk has free space again.
    if (!(exception instanceof UncheckedIOException
        && (diskFull || SimulatedDisk.isCausedByFullDisk(exception)))) {
      throw new SimulationFailure(getName() + " stopped: " + exception, exception);
    }
    simulation
        .getLog()
        .createDiagnostics(getName())
        .recordEvent("stopped_on_full_disk", "%s", exception);
    kill();
    if (!diskFull) {
      start();
    }
  }

  private Running getRunning() {
    return Objects.requireNonNull(running, () -> getName() + " is not running");
  }
}
