package io.kestrel.testkit.campaign;

import io.kestrel.consensus.AgreementEngines;
import io.kestrel.core.runtime.WideAreaPayloads;
import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.testkit.simulator.SimulatedReplica;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.simulator.SimulationSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * One seed of a campaign: a random topology under traffic and a random mix of faults and changes.
 * After the faults end, and while colluding voters still lie, every region must commit again within
 * a bound and every change must complete. Then every member must catch up.
 */
public final class RandomScenario implements Scenario {
  private static final Duration FAULT_PERIOD = Duration.ofSeconds(14);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(40);
  private static final Duration COMPLETION_TIMEOUT = Duration.ofMinutes(2);
  private static final int[] REGION_COUNTS = {1, 2, 3, 3, 3, 3, 3, 4, 4, 5};
  private static final int[] VOTER_COUNTS = {4, 4, 4, 4, 4, 4, 4, 5, 6, 7};

  private final RandomGenerator random;
  private final Simulation simulation;

  public RandomScenario(long seed) {
    random = new SplittableRandom(~seed);
    int[] voterCounts = new int[REGION_COUNTS[random.nextInt(REGION_COUNTS.length)]];
    Arrays.setAll(voterCounts, _ -> VOTER_COUNTS[random.nextInt(VOTER_COUNTS.length)]);
    simulation =
        new Simulation(
            SimulationSettings.create(seed, voterCounts)
                .withEngineNames(drawEngineNames(voterCounts.length))
                .withPayloads(drawPayloads(voterCounts.length))
                .withEveryVoterChecks(random.nextInt(8) == 0)
                .withBatchInterval(Duration.ofMillis(10L << random.nextInt(4)))
                .withSnapshotInterval(
                    new SnapshotInterval(20L << random.nextInt(5), 1_000L << random.nextInt(4))));
  }

  @Override
  public Simulation getSimulation() {
    return simulation;
  }

  @Override
  public void run() {
    List<SimulatedReplica> faultyReplicas = selectFaultyReplicas();
    FaultTimeline timeline = new FaultTimeline(simulation);
    LieInjector lies = new LieInjector(simulation, timeline, faultyReplicas);
    ChangeInjector changes = new ChangeInjector(simulation);
    simulation.start();
    simulation.getBanks().startTraffic(4 << random.nextInt(3));
    injectFaults(new FaultInjector(simulation, timeline, faultyReplicas), lies, changes);

    timeline.undoAll();
    simulation.getReplicas().forEach(SimulatedReplica::start);
    simulation.getBanks().stopTraffic();
    simulation
        .getBanks()
        .awaitReceipts(simulation.getGenesis().getTopology().clusterIds(), RECOVERY_TIMEOUT);
    simulation.runUntil(
        "every change is complete", changes::areChangesComplete, COMPLETION_TIMEOUT);
    simulation.runUntil(
        "every submission has an outcome",
        () -> simulation.getBanks().getOpenSubmissionCount() == 0,
        COMPLETION_TIMEOUT);
    lies.stopLies();
    simulation.finish(COMPLETION_TIMEOUT);
  }

  private List<String> drawEngineNames(int clusterCount) {
    return random
        .ints(clusterCount, 0, AgreementEngines.NAMES.size())
        .mapToObj(AgreementEngines.NAMES::get)
        .toList();
  }

  /** Half of the seeds have the default, and some have regions with different settings. */
  private List<WideAreaPayloads> drawPayloads(int clusterCount) {
    WideAreaPayloads[] settings = WideAreaPayloads.values();
    return switch (random.nextInt(8)) {
      case 0 ->
          random.ints(clusterCount, 0, settings.length).mapToObj(index -> settings[index]).toList();
      case 1 -> List.of(WideAreaPayloads.REDUNDANT_COPIES);
      case 2, 3 -> List.of(WideAreaPayloads.ERASURE_CODED);
      default -> List.of(WideAreaPayloads.ONE_COPY);
    };
  }

  /** Selects up to f first voters of each cluster, which may lie and lose their state. */
  private List<SimulatedReplica> selectFaultyReplicas() {
    List<SimulatedReplica> faulty = new ArrayList<>();
    for (Configuration configuration : simulation.getGenesis().getConfigurations()) {
      List<SimulatedReplica> voters =
          new ArrayList<>(simulation.getReplicas(configuration.clusterId()));
      // In half of the clusters the first leader is among them.
      Collections.shuffle(voters.subList(random.nextInt(2), voters.size()), random);
      faulty.addAll(voters.subList(0, configuration.getFaultTolerance()));
    }
    return faulty;
  }

  private void injectFaults(FaultInjector faults, LieInjector lies, ChangeInjector changes) {
    List<FaultKind> kinds = new ArrayList<>(List.of(FaultKind.values()));
    Collections.shuffle(kinds, random);
    int kindCount = 1 + random.nextInt(kinds.size());
    long meanGapMillis = 250L << random.nextInt(4);
    for (long elapsedMillis = 0; elapsedMillis < FAULT_PERIOD.toMillis(); ) {
      long gapMillis = random.nextLong(2 * meanGapMillis);
      simulation.runFor(Duration.ofMillis(gapMillis));
      elapsedMillis += gapMillis;
      FaultKind kind = kinds.get(random.nextInt(kindCount));
      switch (kind) {
        case LIE -> lies.startLie();
        case COLLUSION -> lies.startCollusion();
        case TWINS -> lies.startTwins();
        case LYING_BANK -> lies.sendConflictingRequests();
        case MEMBER_CHANGE -> changes.changeMember();
        case REGION_CHANGE -> changes.changeRegion();
        default -> faults.inject(kind);
      }
    }
  }
}
