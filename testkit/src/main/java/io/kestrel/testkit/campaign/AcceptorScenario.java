package io.kestrel.testkit.campaign;

import static java.util.Objects.requireNonNull;

import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.NetworkEpoch;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegionOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.protocol.genesis.Topology;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.testkit.simulator.SimulatedBanks;
import io.kestrel.testkit.simulator.SimulatedOperator;
import io.kestrel.testkit.simulator.SimulatedReplica;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.simulator.SimulationSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One seed of a campaign on acceptors. Under the faults and lies of {@link RandomScenario}, with
 * absent regions and slow backfills, operators change the acceptors, add and retire regions, move
 * banks and set archives. A quarter of the networks are recovered ones. At the end it destroys as
 * many regions as the bounds on losses allow, during a last change or just after its renewal. The
 * others must commit again, and restore the whole ledger on every voter.
 */
final class AcceptorScenario implements Scenario {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int[] REGION_COUNTS = {2, 3, 3, 4, 4, 5, 5, 6};
  private static final int[] VOTER_COUNTS = {4, 4, 4, 4, 4, 4, 4, 4, 5, 7};

  /** The log is retained for eight intervals. */
  private static final long SNAPSHOT_INTERVAL_MILLIS = 500;

  private static final Duration PHASE = Duration.ofSeconds(6);

  private final RandomGenerator random;
  private final Simulation simulation;
  private final SimulatedOperator operator;
  private final Diagnostics diagnostics;
  private final int regionCount;

  /** The command that is queued or open. A later one would be drawn from an outdated topology. */
  private CompletableFuture<ResultCode> change = CompletableFuture.completedFuture(ResultCode.OK);

  AcceptorScenario(long seed) {
    random = new SplittableRandom(~seed);
    SimulationSettings settings =
        new RandomSettings(random)
            .drawSettings(seed, REGION_COUNTS, VOTER_COUNTS)
            .withSnapshotInterval(
                new SnapshotInterval(
                    20L << random.nextInt(3), SNAPSHOT_INTERVAL_MILLIS << random.nextInt(3)));
    regionCount = settings.voterCounts().size();
    List<Integer> clusterIds = IntStream.range(0, regionCount).boxed().toList();
    Simulation previous = null;
    if (random.nextInt(4) == 0) {
      previous = new Simulation(settings, drawSubset(clusterIds), null).start();
      previous.getBanks().startTraffic(20);
      previous.runFor(Duration.ofSeconds(2));
      previous.finish(TIMEOUT);
    }
    simulation = new Simulation(settings, drawSubset(clusterIds), previous);
    if (random.nextInt(4) == 0) {
      simulation.getBanks().enableSettlementTraffic();
    }
    operator = simulation.getOperator();
    diagnostics = simulation.getLog().createDiagnostics("scenario");
  }

  @Override
  public Simulation getSimulation() {
    return simulation;
  }

  @Override
  public void run() {
    Set<FaultKind> kinds = EnumSet.complementOf(EnumSet.of(FaultKind.REGION_CHANGE));
    FaultMix faults = new FaultMix(simulation, random, kinds, /* minCallsPerSecond= */ 3);
    if (random.nextInt(4) == 0) {
      setArchives();
    }
    Cancellable slowBackfill =
        simulation
            .getBackfillFaults()
            .delayResponses(
                _ -> true, Duration.ofMillis(random.nextLong(4_000) >> random.nextInt(6)));
    for (int count = 2 + random.nextInt(2); count > 0; count--) {
      List<SimulatedReplica> absent =
          random.nextBoolean() ? simulation.getReplicas(random.nextInt(regionCount)) : List.of();
      absent.forEach(SimulatedReplica::losePower);
      faults.injectFaults(Duration.ofMillis(random.nextLong(2_000)), 500);
      if (change.isDone()
          && simulation.getReplicas().stream().anyMatch(SimulatedReplica::isRunning)) {
        change = requestChange();
      }
      faults.injectFaults(PHASE, 500L << random.nextInt(3));
      absent.forEach(SimulatedReplica::start);
    }
    faults.endFaults();
    simulation.getBootstrap().enableForwarding();
    simulation.runUntil(
        "every change is complete",
        faults.getChanges()::areChangesComplete,
        TIMEOUT.multipliedBy(2));

    List<Integer> destroyedIds = changeAcceptorsAndDestroyRegions();
    slowBackfill.cancel();
    recoverWithout(destroyedIds);
    faults.checkCompletion();
    simulation.auditLedger();
  }

  private void setArchives() {
    for (int clusterId : drawSubset(getTopology().clusterIds())) {
      diagnostics.recordEvent("archive_requested", "clusterId=%d", clusterId);
      var _ =
          simulation
              .getArchives()
              .setArchive(clusterId, simulation.getArchives().createStore(clusterId), 0);
    }
  }

  private CompletableFuture<ResultCode> requestChange() {
    List<Integer> clusterIds = getTopology().clusterIds();
    int kind = random.nextInt(6);
    if (kind == 0 && simulation.getRegions().size() == regionCount) {
      boolean isAcceptor = random.nextBoolean();
      diagnostics.recordEvent("region_added", "isAcceptor=%b", isAcceptor);
      return operator.addRegion("nairobi", Configuration.MIN_VOTER_COUNT, isAcceptor);
    }
    if (kind == 1 && clusterIds.size() > 2) {
      return retireRegion(drawElement(clusterIds), clusterIds, random.nextBoolean());
    }
    if (kind == 2) {
      diagnostics.countEvent("bank_move_requested");
      return operator.moveBank(
          SimulatedBanks.getFirstBankId(random.nextInt(regionCount)), drawElement(clusterIds));
    }
    return setAcceptors(drawSubset(clusterIds));
  }

  private CompletableFuture<ResultCode> setAcceptors(List<Integer> acceptorIds) {
    diagnostics.recordEvent("acceptors_requested", "%s", acceptorIds);
    return operator.setAcceptors(acceptorIds);
  }

  private CompletableFuture<ResultCode> retireRegion(
      int clusterId, List<Integer> candidateIds, boolean setsAcceptors) {
    List<Integer> otherIds = candidateIds.stream().filter(id -> id != clusterId).toList();
    List<Operation> operations =
        new ArrayList<>(
            List.of(new RegionOperation.RetireRegion(clusterId, drawElement(otherIds))));
    if (setsAcceptors) {
      operations.add(operator.createAcceptorSelection(drawSubset(otherIds)));
    }
    diagnostics.recordEvent("region_retired", "%s", operations);
    return operator.submit(Scope.NETWORK, operations);
  }

  private List<Integer> changeAcceptorsAndDestroyRegions() {
    Topology current = getTopology();
    Topology requested = current.withAcceptors(drawSubset(current.clusterIds()));
    List<Topology> bounds = new ArrayList<>(List.of(requested));
    List<Integer> candidateIds = new ArrayList<>(current.clusterIds());
    simulation.getBanks().startTraffic(20);
    change = setAcceptors(requested.acceptorIds());
    if (random.nextBoolean()) {
      simulation.await("the change of acceptors", change, TIMEOUT);
      bounds = List.of(getTopology());
      awaitRenewal(getTopology());
    } else {
      simulation.getNewestLedger().getNetworkEpochs().stream()
          .map(NetworkEpoch::topology)
          .forEach(bounds::add);
      // Without a region that it promotes, the command would wait for ever.
      candidateIds.removeIf(id -> requested.isAcceptor(id) && !current.isAcceptor(id));
      simulation.runFor(Duration.ofMillis(random.nextLong(4_000)));
    }
    simulation.getBanks().stopTraffic();

    // A retired region may have been switched off.
    List<Integer> lostIds = new ArrayList<>();
    simulation.getNewestLedger().getClusters().stream()
        .filter(cluster -> !cluster.isListed())
        .map(ClusterState::getClusterId)
        .forEach(lostIds::add);
    int retiredCount = lostIds.size();
    Collections.shuffle(candidateIds, random);
    for (int clusterId : candidateIds) {
      // The operator connects only to the regions of the genesis.
      boolean leavesGenesisRegion =
          IntStream.range(0, regionCount).anyMatch(id -> id != clusterId && !lostIds.contains(id));
      if (leavesGenesisRegion
          && bounds.stream()
              .allMatch(
                  bound -> bound.hasMajority(id -> id != clusterId && !lostIds.contains(id)))) {
        lostIds.add(clusterId);
        diagnostics.recordEvent(
            current.isAcceptor(clusterId) ? "acceptor_destroyed" : "non_acceptor_destroyed",
            "clusterId=%d",
            clusterId);
        simulation.getReplicas(clusterId).forEach(SimulatedReplica::destroy);
      }
    }
    return lostIds.subList(retiredCount, lostIds.size());
  }

  private void awaitRenewal(Topology topology) {
    int viaClusterId = topology.clusterIds().getFirst();
    List<CompletableFuture<Boolean>> reads =
        new ArrayList<>(List.of(CompletableFuture.completedFuture(false)));
    simulation.runUntil(
        "the renewal of " + topology,
        () -> {
          if (reads.getLast().isDone() && !reads.getLast().join()) {
            reads.add(operator.readLossBoundRenewed(topology.networkEpoch(), viaClusterId));
          }
          return reads.getLast().getNow(false);
        },
        TIMEOUT);
    diagnostics.countEvent("loss_bound_renewed");
  }

  /** The survivors commit without an operator. The retirements then move the other banks. */
  private void recoverWithout(List<Integer> destroyedIds) {
    List<Integer> survivorIds =
        getTopology().clusterIds().stream().filter(id -> !destroyedIds.contains(id)).toList();
    List<Integer> servedIds =
        IntStream.range(0, regionCount)
            .filter(
                id ->
                    survivorIds.contains(
                        requireNonNull(
                                simulation
                                    .getNewestLedger()
                                    .findBank(SimulatedBanks.getFirstBankId(id)))
                            .homeClusterId()))
            .filter(survivorIds::contains)
            .boxed()
            .toList();
    simulation.getBanks().awaitReceipts(servedIds, TIMEOUT);
    simulation.await("the change of acceptors", change, TIMEOUT);
    for (int clusterId : destroyedIds) {
      simulation.await(
          "the retirement of clusterId=" + clusterId,
          retireRegion(clusterId, survivorIds, /* setsAcceptors= */ false),
          TIMEOUT);
    }
  }

  private Topology getTopology() {
    return simulation.getNewestLedger().getTopology();
  }

  private int drawElement(List<Integer> clusterIds) {
    return clusterIds.get(random.nextInt(clusterIds.size()));
  }

  /** Returns a non-empty subset in ascending order. */
  private List<Integer> drawSubset(List<Integer> clusterIds) {
    List<Integer> shuffled = new ArrayList<>(clusterIds);
    Collections.shuffle(shuffled, random);
    return shuffled.stream().limit(1L + random.nextInt(clusterIds.size())).sorted().toList();
  }
}
