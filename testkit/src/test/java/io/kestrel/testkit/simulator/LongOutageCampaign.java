package io.kestrel.testkit.simulator;

import io.kestrel.core.divergence.DivergenceStatus;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.WideAreaPayloads;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.ClusterStatus;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.server.ServerHooks;
import io.kestrel.testkit.byzantine.KeptEpochKeys;
import io.kestrel.testkit.byzantine.Liar;
import io.kestrel.testkit.disk.SimulatedDisk;
import io.kestrel.testkit.fixture.StateCorruption;
import io.kestrel.testkit.workload.Action.Behavior;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Random crashes, pauses and partitions that outlast the log retention, during many changes of
 * members and regions.
 */
final class LongOutageCampaign {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(150);

  /** What a run adds to the outages. */
  enum Variant {
    NOTHING,
    /** One voter of each cluster lies or loses its disk. */
    FAULTY_VOTERS,
    /** The memory of one voter of each cluster is corrupted now and then. */
    CORRUPTIONS,
    /** The network starts under rules version 1, and activates version 2 during the outages. */
    ACTIVATION
  }

  private final Variant variant;
  private final SplittableRandom random;
  private final Simulation simulation;
  private final SyncInterceptor interceptor = new SyncInterceptor();
  private final List<Runnable> undoActions = new ArrayList<>();
  private final Map<SimulatedReplica, Liar> liarsByReplica = new LinkedHashMap<>();
  private final Map<SimulatedReplica, SimulatedDisk> oldDisksByReplica = new LinkedHashMap<>();
  private int addedRegionCount;
  private int retirementCount;

  LongOutageCampaign(Variant variant, long seed) {
    this.variant = variant;
    random = new SplittableRandom(seed);
    int[] voterCounts = new int[2 + random.nextInt(4)];
    Arrays.setAll(voterCounts, _ -> random.nextInt(5) == 0 ? 5 + random.nextInt(3) : 4);
    simulation =
        new Simulation(
            SimulationSettings.create(seed, voterCounts)
                .withEngineName(random.nextInt(4) == 0 ? "pbft" : "linear")
                .withPayloads(
                    List.of(WideAreaPayloads.values()[Math.max(0, random.nextInt(6) - 3)]))
                .withSnapshotInterval(new SnapshotInterval(200, 500L << random.nextInt(5))),
            variant == Variant.ACTIVATION ? Rules.V1 : Rules.LATEST);
  }

  void runScenario() {
    for (SimulatedReplica replica : simulation.getReplicas()) {
      replica.setHooks(
          new ServerHooks() {
            @Override
            public Environment decorateEnvironment(Environment original, ReplicaStorage storage) {
              return interceptor.decorateEnvironment(replica, original);
            }
          });
    }
    if (variant == Variant.FAULTY_VOTERS) {
      installLiars();
    }
    simulation.start().getBanks().startTraffic(1 + random.nextInt(3));
    for (int step = 20 + random.nextInt(40); step > 0; step--) {
      if (simulation.getReplicas().stream().anyMatch(SimulatedReplica::isRunning)) {
        injectEvent();
      }
      simulation.runFor(Duration.ofMillis(random.nextLong(12_000) >> random.nextInt(5)));
      destroyReleasedReplicas();
    }
    List.copyOf(undoActions).forEach(this::undoFault);
    logEvent("faults_ended");
    simulation.runUntil("all changes are complete", this::areChangesComplete, RECOVERY_TIMEOUT);
    simulation.getBanks().stopTraffic();
    simulation.runUntil("every voter has recovered", this::areVotersRecovered, RECOVERY_TIMEOUT);
    if (variant == Variant.CORRUPTIONS) {
      simulation.runFor(Duration.ofSeconds(30));
      simulation.runUntil("every voter is repaired", this::areVotersRecovered, RECOVERY_TIMEOUT);
    }
    streamVoters().forEach(voter -> DivergenceTest.checkStoredLedger(simulation, voter));
  }

  private Stream<SimulatedReplica> streamVoters() {
    return simulation.getNewestLedger().getTopology().clusterIds().stream()
        .flatMap(clusterId -> simulation.getVoters(clusterId).stream());
  }

  /** Checks replicas only, because the simulated clients' seed lists are never updated. */
  private boolean areVotersRecovered() {
    Ledger ledger = simulation.getNewestLedger();
    return streamVoters()
        .map(voter -> voter.getReplica().getStatus())
        .allMatch(
            status ->
                status.ledgerSize() == ledger.getSize()
                    && status.writeRefusal() == null
                    && status.divergence() == DivergenceStatus.NONE
                    && status.sync().historyComplete()
                    && status.ordering() != null
                    && status.ordering().voting());
  }

  /** Makes one genesis voter of each cluster faulty: it may lie, and lose or roll back its disk. */
  private void installLiars() {
    KeptEpochKeys keptKeys = new KeptEpochKeys();
    for (int clusterId : simulation.getGenesis().getTopology().clusterIds()) {
      SimulatedReplica voter = selectRandom(simulation.getReplicas(clusterId));
      liarsByReplica.put(voter, new Liar(simulation.getGenesis(), clusterId, keptKeys));
      voter.setHooks(liarsByReplica.get(voter));
    }
  }

  private void corruptState(SimulatedReplica replica) {
    if (replica.isRunning() && replica.getReplica().getLedger().getAccountCount() > 1) {
      StateCorruption corruption = selectRandom(List.of(StateCorruption.values()));
      logEvent("corrupt " + replica.getName() + " " + corruption);
      replica.corruptState(corruption);
      simulation.runFor(Duration.ofMillis(random.nextLong(1_500)));
    }
  }

  private void activateRules(Ledger ledger) {
    if (ledger.getRulesVersion() == Rules.V1) {
      logEvent("activate_rules");
      SimulatedOperator operator = simulation.getOperator();
      var _ =
          operator.submit(
              Scope.NETWORK, List.of(operator.createActivation(ledger.getTopology().clusterIds())));
    }
  }

  private void injectByzantineFault() {
    SimulatedReplica voter = selectRandom(List.copyOf(liarsByReplica.keySet()));
    if (random.nextBoolean()) {
      Liar liar = liarsByReplica.get(voter);
      Behavior behavior = selectRandom(List.of(Behavior.values()));
      liar.setBehaviors(Set.of(behavior));
      addFault(voter.getName() + " " + behavior, () -> liar.setBehaviors(Set.of()));
    } else {
      voter.losePower();
      SimulatedDisk oldDisk = oldDisksByReplica.put(voter, voter.getDisk().copy());
      voter.replaceDisk(oldDisk == null || random.nextBoolean() ? new SimulatedDisk() : oldDisk);
      addFault("disk replaced " + voter.getName(), voter::start);
    }
  }

  private void injectEvent() {
    if (variant == Variant.FAULTY_VOTERS && random.nextInt(3) == 0) {
      injectByzantineFault();
      return;
    }
    Ledger ledger = simulation.getNewestLedger();
    int clusterId = selectRandom(ledger.getTopology().clusterIds());
    List<SimulatedReplica> replicas = simulation.getReplicas(clusterId);
    if (variant == Variant.CORRUPTIONS) {
      corruptState(replicas.get(1));
    } else if (variant == Variant.ACTIVATION && random.nextInt(12) == 0) {
      activateRules(ledger);
    }
    String region = simulation.getRegions().get(clusterId);
    switch (random.nextInt(16)) {
      case 0, 1 -> stopReplicas(replicas, SimulatedReplica::losePower);
      case 2 -> stopReplicas(selectSubset(replicas), SimulatedReplica::losePower);
      case 3 -> stopReplicas(List.of(selectRandom(replicas)), SimulatedReplica::kill);
      case 4 -> {
        int direction = random.nextInt(4);
        var partition =
            simulation
                .getLinks()
                .cutLinks(
                    (sender, receiver) ->
                        sender.region().equals(region) != receiver.region().equals(region)
                            && (direction > 1
                                || sender.region().equals(region) == (direction == 0)));
        addFault("partition " + region + " direction=" + direction, partition::cancel);
      }
      case 5 -> {
        List<SimulatedReplica> paused = random.nextBoolean() ? replicas : selectSubset(replicas);
        paused.forEach(replica -> replica.setPaused(true));
        addFault(
            "pause " + listNames(paused),
            () -> paused.forEach(replica -> replica.setPaused(false)));
      }
      case 6 -> {
        if (random.nextBoolean()) {
          List<SimulatedReplica> running =
              simulation.getReplicas().stream().filter(SimulatedReplica::isRunning).toList();
          logEvent("total_power_loss");
          running.forEach(SimulatedReplica::losePower);
          running.forEach(SimulatedReplica::start);
        } else {
          interceptor.blockBackfill();
          addFault("blocked backfill", interceptor::clearRule);
        }
      }
      case 7 -> changeRegions(ledger, clusterId);
      default -> {
        if (simulation.getOperator().isIdle()) {
          List<SimulatedReplica> voters = simulation.getVoters(clusterId);
          for (SimulatedReplica voter :
              random.nextInt(4) == 0 ? voters : List.of(selectRandom(voters))) {
            SimulatedReplica joiner = simulation.getOperator().replaceMember(voter);
            logEvent("replace " + voter.getName() + " by " + joiner.getName());
          }
        }
      }
    }
  }

  /** Keeps one region of the genesis, as docs/disaster-recovery.md requires. */
  private void changeRegions(Ledger ledger, int clusterId) {
    if (!simulation.getOperator().isIdle()) {
      return;
    }
    int successorId = selectRandom(ledger.getTopology().clusterIds());
    if (addedRegionCount < 2 && random.nextBoolean()) {
      logEvent("add_region");
      var _ = simulation.getOperator().addRegion("added" + addedRegionCount++, 4);
    } else if (successorId != clusterId
        && ++retirementCount < simulation.getGenesis().getClusters().size()) {
      logEvent("retire_region " + clusterId + " successorId=" + successorId);
      var _ = simulation.getOperator().retireRegion(clusterId, successorId);
    }
  }

  /** Destroys each removed voter that reports {@code canBeSwitchedOff}. */
  private void destroyReleasedReplicas() {
    for (SimulatedReplica replica : simulation.getReplicas()) {
      // The simulated clients' seed lists hold genesis voters only, so the first one stays.
      if (replica.isRunning()
          && !replica.equals(simulation.getReplicas(replica.getClusterId()).getFirst())
          && replica.getReplica().getStatus().membership().canBeSwitchedOff()) {
        logEvent("destroy " + replica.getName());
        replica.destroy();
      }
    }
  }

  private void stopReplicas(List<SimulatedReplica> replicas, Consumer<SimulatedReplica> stop) {
    replicas.forEach(stop);
    addFault("stop " + listNames(replicas), () -> replicas.forEach(SimulatedReplica::start));
  }

  private void addFault(String description, Runnable undoAction) {
    Duration duration = Duration.ofMillis(random.nextLong(70_000) >> (2 * random.nextInt(3)));
    logEvent(description + " for " + duration);
    undoActions.add(undoAction);
    simulation.getEvents().schedule(duration.toNanos(), () -> undoFault(undoAction));
  }

  private void undoFault(Runnable undoAction) {
    if (undoActions.remove(undoAction)) {
      undoAction.run();
    }
  }

  private boolean areChangesComplete() {
    return simulation.getNewestLedger().getClusters().stream()
        .filter(ClusterState::isListed)
        .allMatch(
            cluster ->
                cluster.getStatus() == ClusterStatus.ACTIVE
                    && cluster.getPendingChanges().isEmpty()
                    && cluster.findDecidedConfiguration() == null);
  }

  private void logEvent(String description) {
    simulation.getLog().createDiagnostics("campaign").recordEvent("event", "%s", description);
  }

  private <T> T selectRandom(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private <T> List<T> selectSubset(List<T> values) {
    return values.stream().filter(_ -> random.nextBoolean()).toList();
  }

  private static List<String> listNames(List<SimulatedReplica> replicas) {
    return replicas.stream().map(SimulatedReplica::getName).toList();
  }
}
