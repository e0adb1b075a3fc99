package io.kestrel.testkit.campaign;

import io.kestrel.protocol.membership.Configuration;
import io.kestrel.testkit.simulator.SimulatedReplica;
import io.kestrel.testkit.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** One seed's random subset of the faults, lies and changes, and the checks after they end. */
final class FaultMix {
  private static final Duration COMPLETION_TIMEOUT = Duration.ofMinutes(2);

  private final Simulation simulation;
  private final RandomGenerator random;
  private final FaultTimeline timeline;
  private final LieInjector lies;
  private final ChangeInjector changes;
  private final FaultInjector faults;
  private final List<FaultKind> kinds;
  private final List<SimulatedReplica> faultyReplicas;

  /**
   * Installs the liars, and starts {@code simulation} with 1, 2 or 4 times {@code
   * minCallsPerSecond}.
   */
  FaultMix(
      Simulation simulation,
      RandomGenerator random,
      Set<FaultKind> allowedKinds,
      int minCallsPerSecond) {
    this.simulation = simulation;
    this.random = random;
    faultyReplicas = selectFaultyReplicas();
    timeline = new FaultTimeline(simulation);
    lies = new LieInjector(simulation, timeline, faultyReplicas);
    changes = new ChangeInjector(simulation);
    simulation.start().getBanks().startTraffic(minCallsPerSecond << random.nextInt(3));
    simulation.getBanks().startRestartingClients();
    faults = new FaultInjector(simulation, timeline, faultyReplicas);
    List<FaultKind> shuffled = new ArrayList<>(allowedKinds);
    Collections.shuffle(shuffled, random);
    kinds = shuffled.subList(0, 1 + random.nextInt(shuffled.size()));
  }

  LieInjector getLies() {
    return lies;
  }

  /** Returns the voters that count toward f. */
  List<SimulatedReplica> getFaultyReplicas() {
    return faultyReplicas;
  }

  ChangeInjector getChanges() {
    return changes;
  }

  /** Runs the simulation for about {@code duration}, with a fault after each random gap. */
  void injectFaults(Duration duration, long meanGapMillis) {
    for (long elapsedMillis = 0; elapsedMillis < duration.toMillis(); ) {
      long gapMillis = random.nextLong(2 * meanGapMillis);
      simulation.runFor(Duration.ofMillis(gapMillis));
      elapsedMillis += gapMillis;
      FaultKind kind = kinds.get(random.nextInt(kinds.size()));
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

  /** Stops the traffic and undoes the faults. Colluding voters continue to lie. */
  void endFaults() {
    timeline.undoAll();
    simulation.getReplicas().forEach(SimulatedReplica::start);
    simulation.getBanks().stopTraffic();
  }

  /** Checks that every change and submission completes, and then that every member catches up. */
  void checkCompletion() {
    simulation.runUntil(
        "every change is complete", changes::areChangesComplete, COMPLETION_TIMEOUT);
    simulation.runUntil(
        "every submission has an outcome",
        () -> simulation.getBanks().getOpenSubmissionCount() == 0,
        COMPLETION_TIMEOUT);
    lies.stopLies();
    simulation.finish(COMPLETION_TIMEOUT);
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
}
