package io.kestrel.testkit.runner;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.ClientSettings;
import io.kestrel.server.local.Polling;
import io.kestrel.server.local.RunFailure;
import io.kestrel.support.InputException;
import io.kestrel.support.OpenFileLimit;
import io.kestrel.testkit.baseline.MergeProtocols;
import io.kestrel.testkit.emulation.Histograms;
import io.kestrel.testkit.fixture.CommandSigner;
import io.kestrel.testkit.history.EventRecord;
import io.kestrel.testkit.history.SubmissionTable;
import io.kestrel.testkit.load.HostBanks;
import io.kestrel.testkit.load.LoadRecord;
import io.kestrel.testkit.load.RunClock;
import io.kestrel.testkit.network.ClientPool;
import io.kestrel.testkit.network.LocalNetwork;
import io.kestrel.testkit.network.LocalReplica;
import io.kestrel.testkit.network.NetworkPlan;
import io.kestrel.testkit.network.Operators;
import io.kestrel.testkit.network.Provisioner;
import io.kestrel.testkit.network.ReplicaPlan;
import io.kestrel.testkit.network.Tasks;
import io.kestrel.testkit.profile.MachineProfile;
import io.kestrel.testkit.profile.MachineProfiler;
import io.kestrel.testkit.workload.Topology;
import io.kestrel.testkit.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** One machine's part of a run, from starting its replicas to their last observation. */
final class HostRun implements AutoCloseable {
  /** How far ahead a split run's start may be. Its preloaded history ends that long before it. */
  static final Duration MAX_START_DELAY = Duration.ofHours(1);

  /** How long open submissions, pending changes and lagging replicas get after the traffic. */
  private static final double DRAIN_SECONDS = 60;

  private final RunPlan plan;
  private final Workload workload;
  private final HostRole role;
  private final RunOptions options;
  private final boolean isResumed;
  private final HostBanks banks;
  private final MachineProfiler profiler;
  private final ClientPool operatorClients;
  private final Operators operators;
  private final LocalNetwork network;
  private final NetworkSetup setup;
  private final @Nullable ArchiveSetup archives;
  private final NetworkState state;
  private final ImpairmentPlanner impairments;
  private @Nullable ReplicaCollector collector;

  /** {@code directory} holds the replicas, and is deleted in the end. */
  HostRun(RunPlan plan, HostRole role, RunOptions options, Path directory) throws IOException {
    this.plan = plan;
    this.workload = plan.workload();
    this.role = role;
    this.options = options;
    isResumed = Files.exists(directory);
    NetworkPlan networkPlan = plan.network();
    MergeProtocols.requireSupported(options.mergeName(), workload);
    networkPlan.setMergeName(options.mergeName());
    if (role.isSplit() && workload.topology().retainedEntryCount() > 0) {
      throw new InputException(
          "topology.retained_entries needs one shared directory, expected 0 with several hosts or"
              + " topology.packets");
    }
    Path logDirectory = Files.createDirectories(options.outputDirectory().resolve("logs"));
    profiler = new MachineProfiler(role.host());
    banks =
        new HostBanks(
            plan.createBankPlan(),
            role.bankIds(),
            plan.countBankSockets(role.bankIds()),
            OpenFileLimit.readMaxFileCount());
    operatorClients =
        new ClientPool(networkPlan.getGenesis(), networkPlan.getKeys(), ClientSettings.DEFAULT);
    CommandSigner signer = networkPlan.getKeys().createCommandSigner(networkPlan.getGenesis());
    operators = new Operators(networkPlan, operatorClients, role.actsAsOperator() ? signer : null);
    Provisioner provisioner =
        new Provisioner(plan.traffic().getBanks(), networkPlan.getKeys(), signer);
    state = new NetworkState(networkPlan);
    Topology topology = workload.topology();
    impairments =
        role.emulatesDelay()
            ? new ImpairmentPlanner(
                networkPlan, topology.siteCounts(), topology.delayScale(), topology.jitterMillis())
            : new ImpairmentPlanner(networkPlan, topology.siteCounts(), 0, 0);
    network = new LocalNetwork(networkPlan, directory, logDirectory);
    setup = new NetworkSetup(plan, network, provisioner);
    archives =
        topology.retainedEntryCount() > 0
            ? new ArchiveSetup(plan, network, options.progress())
            : null;
  }

  HostRecord execute() throws IOException, InterruptedException {
    banks.startProcesses(network.createScratchDirectory());
    long setupSize = startNetwork();
    connectOperators();
    if (archives != null) {
      archives.archiveHistory(operators);
    }
    connectBanks(setupSize);
    RunClock clock = startClock();
    StateTracker tracker = new StateTracker(state, network, impairments, clock);
    EventRunner events = createEventRunner(tracker, clock);
    reportProgress("Warming up for %.0f s".formatted(workload.warmupSeconds()));
    banks.startTraffic(clock);
    clock.sleepUntil(0);
    FutureTask<Optional<MachineProfile>> profile =
        new FutureTask<>(
            () ->
                profiler.profileMachine(
                    clock.getTimeUntil(workload.durationSeconds()), this::listProcesses));
    Thread.ofPlatform().name("profiler").daemon().start(profile);
    var _ = drainDelayErrors();
    network.getReplicas().forEach(LocalReplica::endWarmUp);
    reportProgress("Measuring for %.0f s".formatted(workload.durationSeconds()));
    events.fireEvents();
    clock.sleepUntil(workload.durationSeconds());
    Histogram delayErrorMicros = drainDelayErrors();
    Optional<MachineProfile> machine =
        Tasks.callWithin("profiling", NetworkSetup.STEP_TIMEOUT, profile::get);

    reportProgress("Waiting for open submissions and lagging replicas");
    double deadlineSeconds = workload.durationSeconds() + DRAIN_SECONDS;
    // In a split run, no machine knows when the others' submissions have ended.
    Polling.waitUntil(
        () -> !role.isSplit() && events.areEventsOver(), clock.getTimeUntil(deadlineSeconds));
    banks.awaitCompletion(clock, deadlineSeconds);
    List<LoadRecord> loads = banks.stopTraffic();
    Map<Integer, EventRecord> eventRecords = events.stopEvents();
    collector = new ReplicaCollector(network, tracker.queryState(NetworkState::getAllVoters));
    long requiredSize = collector.awaitCatchUp(clock.getTimeUntil(deadlineSeconds));
    return new HostRecord(
        setupSize,
        requiredSize,
        collector.collectRecords(),
        eventRecords,
        tracker.finishIntervals(),
        loads,
        Histograms.encode(delayErrorMicros),
        machine.stream().toList());
  }

  List<SubmissionTable> getSubmissions() {
    return banks.getSubmissions();
  }

  /** Returns the longest whole ledger of a correct member, which lasts until {@link #close}. */
  Optional<StoppedLedger> stopReplicas() throws InterruptedException {
    operatorClients.close();
    return requireNonNull(collector).stopReplicas();
  }

  @Override
  public void close() {
    banks.close();
    operatorClients.close();
    network.close();
  }

  /** Returns the ledger's size after the set-up, or 0 if this machine does not know it. */
  private long startNetwork() throws IOException, InterruptedException {
    network.createReplicas(
        plan.network().getReplicas().stream().filter(role.runsReplica()).toList());
    List<ReplicaPlan> voters =
        plan.network().getGenesisVoters().stream().filter(role.runsReplica()).toList();
    long setupSize = 0;
    long preloadedCount = workload.topology().preloadedEntryCount();
    if (preloadedCount > 0 && !isResumed && (role.actsAsOperator() || !voters.isEmpty())) {
      reportProgress("Preloading %,d entries".formatted(preloadedCount));
      Instant start = role.warmupStart();
      setupSize = setup.preloadLedger(start == null ? Instant.now() : start.minus(MAX_START_DELAY));
    }
    reportProgress("Starting %d replicas".formatted(voters.size()));
    impairments.impairReplicas(network, state);
    network.startReplicas(voters);
    if (isResumed) {
      return setupSize;
    }
    network.awaitReadiness(voters, NetworkSetup.STEP_TIMEOUT);
    if (preloadedCount == 0 && role.actsAsOperator()) {
      reportProgress(
          "Registering and funding %,d banks".formatted(workload.population().bankCount()));
      setupSize = setup.provisionBanks(operatorClients, banks::getOrPlanSubmissions);
    }
    setup.saveOldDisks();
    return setupSize;
  }

  /**
   * Every machine of a region follows its changes through the SDK. Starting the SDK on all of them
   * at the moment of a change would take the cores of the replicas that are being measured.
   */
  private void connectOperators() throws IOException, InterruptedException {
    for (EventExecution execution : plan.listEvents(role)) {
      String region = execution.getEvent().findRegion();
      if (role.isSplit()
          && region != null
          && workload.topology().replicaCounts().containsKey(region)
          && execution.getEvent().changesVoters()) {
        Tasks.runWithin(
            "connecting the operator",
            NetworkSetup.STEP_TIMEOUT,
            () -> operatorClients.awaitWritable(region));
      }
    }
  }

  private void connectBanks(long setupSize) throws IOException, InterruptedException {
    Instant warmupStart = role.warmupStart();
    if (warmupStart != null && !isResumed) {
      Duration slack =
          Duration.between(Instant.now(), warmupStart).minus(plan.computeConnectLead());
      if (slack.isNegative()) {
        throw new RunFailure(
            "the set-up took %.1f s too long; choose a later --start-at"
                .formatted(slack.negated().toMillis() / 1000.0));
      }
      reportProgress("Ready %d s early".formatted(slack.toSeconds()));
      Thread.sleep(slack);
    }
    if (role.bankIds().isEmpty()) {
      return;
    }
    Instant start = Instant.now();
    banks.connectBanks(setupSize);
    reportProgress(
        "Connected %,d banks in %d s; processes: %d"
            .formatted(
                role.bankIds().cardinality(),
                Duration.between(start, Instant.now()).toSeconds(),
                banks.listProcessIds().size()));
    if (warmupStart != null && Instant.now().isAfter(warmupStart)) {
      reportProgress(
          "That ended %d s into the warm-up; spread the banks over more hosts"
              .formatted(Duration.between(warmupStart, Instant.now()).toSeconds()));
    }
  }

  private RunClock startClock() {
    Instant now = Instant.now();
    Duration delay = Duration.between(now, Objects.requireNonNullElse(role.warmupStart(), now));
    return RunClock.createWithOriginIn(delay.plusNanos((long) (workload.warmupSeconds() * 1e9)));
  }

  private EventRunner createEventRunner(StateTracker tracker, RunClock clock) {
    List<EventExecution> events = plan.listEvents(role);
    LeaderLocator leaderLocator =
        role.isSplit()
            ? new RemoteLeaderLocator(events, operatorClients, clock)
            : (_, voters) -> LeaderLocator.findLocalLeaderName(network.findReplicas(voters));
    TargetSelector selector = new TargetSelector(tracker, leaderLocator);
    return new EventRunner(
        events,
        new FaultActions(network, tracker, selector, clock),
        new ChangeActions(network, tracker, selector, operators, archives, clock),
        clock);
  }

  /** Returns the emulator's lateness since the previous call. */
  private Histogram drainDelayErrors() {
    Histogram delayErrorMicros = Histograms.createEmpty();
    network.getReplicas().forEach(replica -> replica.drainDelayErrors(delayErrorMicros));
    return delayErrorMicros;
  }

  private List<MachineProfiler.Target> listProcesses() {
    List<MachineProfiler.Target> targets = new ArrayList<>();
    for (long processId : banks.listProcessIds()) {
      String name = "%s/banks-%d".formatted(role.host(), targets.size());
      targets.add(new MachineProfiler.Target(name, MachineProfile.Role.BANKS, processId));
    }
    for (LocalReplica replica : network.getReplicas()) {
      Long processId = replica.findProcessId();
      if (processId != null) {
        targets.add(
            new MachineProfiler.Target(
                replica.getPlan().getName(), MachineProfile.Role.REPLICA, processId));
      }
    }
    return targets;
  }

  private void reportProgress(String message) {
    options.progress().accept(message);
  }
}
