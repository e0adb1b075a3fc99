package io.kestrel.testkit.campaign;

import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.testkit.simulator.SimulatedReplica;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.simulator.SimulationSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * One seed of a campaign on saved data: outages of whole regions follow each other, most of them
 * longer than the log's retention. Meanwhile backfills are slow or blocked, clusters are replaced,
 * and the faults of {@link RandomScenario} occur. Half of the seeds then destroy a minority of the
 * regions. The others must commit again, and restore the whole ledger on every voter.
 */
public final class OutageScenario implements Scenario {
  /**
   * Covers a sync request that was sent, with the longest timeout, while backfills were blocked.
   */
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(90);

  /** About how long the regions of the previous outage take to complete a majority again. */
  private static final Duration RESUMPTION_TIME = Duration.ofSeconds(4);

  private static final int[] FEW_REGION_COUNTS = {2, 3, 3, 3, 3, 3, 4, 5, 5, 5};
  private static final int[] MANY_REGION_COUNTS = {6, 7, 8};
  private static final int[] SMALL_VOTER_COUNTS = {4, 4, 4, 4, 4, 4, 4, 4, 5, 7};
  private static final int[] LARGE_VOTER_COUNTS = {4, 4, 7, 10, 13};
  private static final int MAX_OUTAGE_COUNT = 4;
  private static final int MAX_REPLACED_CLUSTER_COUNT = 2;
  private static final int CALLS_PER_SECOND = 1;

  /** Enough that several cuts with entries are accepted and not committed when an outage begins. */
  private static final int BURST_CALLS_PER_SECOND = 80;

  private final RandomGenerator random;
  private final Simulation simulation;
  private final Diagnostics diagnostics;
  private final List<Integer> clusterIds;
  private Outage outage = new Outage(List.of(), List.of());
  private int replacedClusterCount;

  private enum OutageKind {
    CRASH,
    POWER_LOSS,
    PAUSE,
    PARTITION,
    INBOUND_PARTITION
  }

  private record Outage(List<Integer> clusterIds, List<Cancellable> faults) {
    void endFaults() {
      faults.forEach(Cancellable::cancel);
    }
  }

  public OutageScenario(long seed) {
    random = new SplittableRandom(~seed);
    RandomSettings settings = new RandomSettings(random);
    SimulationSettings drawn =
        switch (random.nextInt(10)) {
          case 0 -> settings.drawSettings(seed, MANY_REGION_COUNTS, SMALL_VOTER_COUNTS);
          case 1 -> settings.drawSettings(seed, FEW_REGION_COUNTS, LARGE_VOTER_COUNTS);
          default -> settings.drawSettings(seed, FEW_REGION_COUNTS, SMALL_VOTER_COUNTS);
        };
    SnapshotInterval interval =
        random.nextInt(32) == 0
            ? SnapshotInterval.DEFAULT
            : new SnapshotInterval(8L << random.nextInt(4), 500L << random.nextInt(3));
    simulation = new Simulation(drawn.withSnapshotInterval(interval));
    simulation.setCheckCostFactor(seed % 4 == 3 ? 2_000 : 1);
    diagnostics = simulation.getLog().createDiagnostics("scenario");
    clusterIds = simulation.getGenesis().getTopology().clusterIds();
  }

  @Override
  public Simulation getSimulation() {
    return simulation;
  }

  @Override
  public void run() {
    int destroyedCount = random.nextBoolean() ? getMinoritySize() : 0;
    Set<FaultKind> kinds = EnumSet.allOf(FaultKind.class);
    if (destroyedCount > 0) {
      // A retired region counts toward the same minority.
      kinds.remove(FaultKind.REGION_CHANGE);
    }
    FaultMix faults = new FaultMix(simulation, random, kinds, CALLS_PER_SECOND);
    long meanGapMillis = 1_000L << random.nextInt(3);
    Cancellable backfillFault = impairBackfills();
    for (int count = 2 + random.nextInt(MAX_OUTAGE_COUNT - 1); count > 0; count--) {
      replaceOutage();
      if (random.nextInt(8) == 0 && replacedClusterCount++ < MAX_REPLACED_CLUSTER_COUNT) {
        faults.getChanges().replaceCluster(random.nextInt(clusterIds.size()));
      }
      faults.injectFaults(drawOutageDuration(), meanGapMillis);
    }
    List<Integer> destroyedIds = selectRegions(destroyedCount);
    runBurst();
    destroyedIds.forEach(this::destroyRegion);
    backfillFault.cancel();
    outage.endFaults();
    faults.endFaults();
    simulation.getBootstrap().enableForwarding();
    recoverWithout(destroyedIds);
    faults.checkCompletion();
  }

  /** The next outage begins before the last one ends, so each may leave a bare majority. */
  private void replaceOutage() {
    Outage previous = outage;
    int count =
        random.nextInt(8) == 0
            ? getMinoritySize() + 1
            : Math.max(1, getMinoritySize() - random.nextInt(4) / 3);
    List<Integer> stoppedIds = selectRegions(count);
    runBurst();
    outage = new Outage(stoppedIds, stoppedIds.stream().map(this::stopRegion).toList());
    simulation.runFor(Duration.ofMillis(random.nextLong(2_000)));
    diagnostics.recordEvent("outage_ended", "clusterIds=%s", previous.clusterIds());
    previous.endFaults();
  }

  private Cancellable stopRegion(int clusterId) {
    List<SimulatedReplica> replicas = simulation.getReplicas(clusterId);
    String region = simulation.getRegions().get(clusterId);
    OutageKind kind = OutageKind.values()[random.nextInt(OutageKind.values().length)];
    diagnostics.recordEvent("outage_started", "%s %s", region, kind);
    return switch (kind) {
      case CRASH, POWER_LOSS -> {
        replicas.forEach(
            kind == OutageKind.CRASH ? SimulatedReplica::kill : SimulatedReplica::losePower);
        yield () -> replicas.forEach(this::startAfterRandomDelay);
      }
      case PAUSE -> {
        replicas.forEach(replica -> replica.setPaused(true));
        yield () -> replicas.forEach(replica -> replica.setPaused(false));
      }
      case PARTITION ->
          simulation
              .getLinks()
              .cutLinks((from, to) -> from.region().equals(region) != to.region().equals(region));
      case INBOUND_PARTITION ->
          simulation
              .getLinks()
              .cutLinks((from, to) -> !from.region().equals(region) && to.region().equals(region));
    };
  }

  private void startAfterRandomDelay(SimulatedReplica replica) {
    simulation
        .getEvents()
        .schedule(
            TimeUnit.MILLISECONDS.toNanos(random.nextLong(4_000) >> random.nextInt(4)),
            replica::start);
  }

  private Cancellable impairBackfills() {
    if (random.nextBoolean()) {
      diagnostics.recordEvent("fault_blocked_backfill", "all sources");
      return simulation.getBackfillFaults().dropResponses(_ -> true);
    }
    int divisor = 1 + random.nextInt(3);
    Duration delay = Duration.ofMillis(random.nextLong(8_000) >> random.nextInt(6));
    diagnostics.recordEvent("fault_slow_backfill", "one source in %d, delay=%s", divisor, delay);
    return simulation
        .getBackfillFaults()
        .delayResponses(sender -> sender.name().hashCode() % divisor == 0, delay);
  }

  /** Returns between half and twice the time for which a replica keeps its log. */
  private Duration drawOutageDuration() {
    long intervalMillis = simulation.getSettings().snapshotInterval().durationMillis();
    long retentionMillis = Math.min(8 * intervalMillis, Math.max(2 * intervalMillis, 20_000));
    return Duration.ofMillis(random.nextLong(retentionMillis / 2, 2 * retentionMillis))
        .plus(RESUMPTION_TIME);
  }

  private void runBurst() {
    simulation.getBanks().startTraffic(BURST_CALLS_PER_SECOND);
    simulation.runFor(Duration.ofMillis(random.nextLong(100, 700)));
    simulation.getBanks().startTraffic(CALLS_PER_SECOND);
  }

  /** Prefers the regions outside the current outage, since they hold the newest entries. */
  private List<Integer> selectRegions(int count) {
    List<Integer> shuffled = new ArrayList<>(clusterIds);
    Collections.shuffle(shuffled, random);
    shuffled.sort(Comparator.comparing(outage.clusterIds()::contains));
    return List.copyOf(shuffled.subList(0, count));
  }

  private void destroyRegion(int clusterId) {
    diagnostics.recordEvent("region_destroyed", "clusterId=%d", clusterId);
    simulation.getReplicas(clusterId).forEach(SimulatedReplica::destroy);
  }

  /** The survivors commit without an operator. The retirements then move the other banks. */
  private void recoverWithout(List<Integer> destroyedIds) {
    List<Integer> survivorIds =
        clusterIds.stream().filter(clusterId -> !destroyedIds.contains(clusterId)).toList();
    simulation.getBanks().awaitReceipts(survivorIds, RECOVERY_TIMEOUT);
    for (int clusterId : destroyedIds) {
      int successorId = survivorIds.get(random.nextInt(survivorIds.size()));
      simulation.await(
          "the retirement of clusterId=" + clusterId,
          simulation.getOperator().retireRegion(clusterId, successorId),
          RECOVERY_TIMEOUT);
    }
  }

  private int getMinoritySize() {
    return (clusterIds.size() - 1) / 2;
  }
}
