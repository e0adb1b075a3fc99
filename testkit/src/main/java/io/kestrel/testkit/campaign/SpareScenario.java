package io.kestrel.testkit.campaign;

import io.kestrel.ledger.MemberRole;
import io.kestrel.ledger.RotationPlan;
import io.kestrel.protocol.command.RotationOperation;
import io.kestrel.protocol.command.RotationPolicy;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.testkit.byzantine.RotationLiar;
import io.kestrel.testkit.simulator.Host;
import io.kestrel.testkit.simulator.SimulatedReplica;
import io.kestrel.testkit.simulator.SimulatedRotation;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.simulator.SimulationFailure;
import io.kestrel.testkit.simulator.SimulationSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * One seed of a campaign on rotation: a random series of events in one cluster with a policy, in
 * which up to f voters accuse every member. After each event, the cluster must have its full count
 * of live voters again, and have released every former one.
 */
public final class SpareScenario implements Scenario {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final int[] REGION_COUNTS = {1, 1, 1, 3};
  private static final int[] VOTER_COUNTS = {4, 4, 5, 7};
  private static final int MAX_EVENT_COUNT = 3;
  private static final int POOL_SIZE = 3;
  private static final Duration UNREACHABLE_TIMEOUT = Duration.ofSeconds(6);

  private enum Event {
    DEATHS,
    REPEATED_RETIREMENTS,
    STALLING_SPARE,
    RACING_PAUSE,
    RACING_REVOCATION,
    RACING_PARTITION,
    BROKEN_LINK,
    EXHAUSTED_RATE,
    MAXIMUM_AGE
  }

  private final RandomGenerator random;
  private final Simulation simulation;
  private final SimulatedRotation rotation;
  private final int clusterId;
  private final int faultTolerance;
  private final int liarCount;

  public SpareScenario(long seed) {
    random = new SplittableRandom(~seed);
    int[] voterCounts = new int[REGION_COUNTS[random.nextInt(REGION_COUNTS.length)]];
    Arrays.fill(voterCounts, Configuration.MIN_VOTER_COUNT);
    clusterId = random.nextInt(voterCounts.length);
    voterCounts[clusterId] = VOTER_COUNTS[random.nextInt(VOTER_COUNTS.length)];
    faultTolerance = Configuration.computeFaultTolerance(voterCounts[clusterId]);
    liarCount = random.nextInt(faultTolerance + 1);
    simulation = new Simulation(SimulationSettings.create(seed, voterCounts));
    rotation = new SimulatedRotation(simulation, clusterId);
  }

  @Override
  public Simulation getSimulation() {
    return simulation;
  }

  @Override
  public void run() {
    simulation.start().getBanks().startTraffic(1 << random.nextInt(3));
    setPolicy(RotationPolicy.MAX_CHANGES_PER_HOUR, RotationPolicy.NO_MAX_AGE);
    for (int count = random.nextInt(MAX_EVENT_COUNT); count >= 0; count--) {
      refillPool();
      while (listLiars().size() < liarCount) {
        rotation.startLie(listCorrectVoters().getFirst(), RotationLiar.Lie.ACCUSE);
      }
      Event event = Event.values()[random.nextInt(Event.values().length)];
      simulation
          .getLog()
          .createDiagnostics("scenario")
          .recordEvent(event.name().toLowerCase(Locale.ROOT), "clusterId=%d", clusterId);
      switch (event) {
        case DEATHS -> destroyVoters();
        case REPEATED_RETIREMENTS -> retireLiarRepeatedly();
        case STALLING_SPARE -> stallFirstSpare();
        case RACING_PAUSE -> pauseDuringChange();
        case RACING_REVOCATION -> revokeDuringChange();
        case RACING_PARTITION -> partitionDuringChange();
        case BROKEN_LINK -> cutOneLink();
        case EXHAUSTED_RATE -> exhaustRate();
        case MAXIMUM_AGE -> replaceByAge();
      }
      waitUntilSettled();
      simulation.getBanks().awaitReceipts(List.of(clusterId), TIMEOUT);
    }
    simulation.finish(TIMEOUT);
    simulation.auditLedger();
  }

  /** The liars and the dead voters are at most f together. */
  private void destroyVoters() {
    List<SimulatedReplica> victims =
        liarCount == faultTolerance
            ? listLiars().subList(0, 1)
            : listCorrectVoters().subList(0, 1 + random.nextInt(faultTolerance - liarCount));
    victims.forEach(rotation::destroyMachine);
  }

  private void retireLiarRepeatedly() {
    SimulatedReplica liar = liarCount > 0 ? listLiars().getFirst() : listCorrectVoters().getFirst();
    for (int count = 2 + random.nextInt(2); count > 0; count--) {
      SimulatedReplica successor = rotation.listSpares().getFirst();
      rotation.retireVoter(liar);
      liar = successor;
      if (liarCount > 0) {
        rotation.startLie(liar, RotationLiar.Lie.ACCUSE);
      }
    }
  }

  private void stallFirstSpare() {
    SimulatedReplica spare = rotation.listSpares().getFirst();
    if (random.nextBoolean()) {
      rotation.destroyMachine(spare);
    } else {
      rotation.startLie(spare, RotationLiar.Lie.WITHHOLD_PROOFS);
    }
    rotation.retireVoter(listCorrectVoters().getFirst());
    SimulationFailure.check(!rotation.isListed(spare), "P5", "%s is still listed", spare.getName());
    spare.destroy();
  }

  private void pauseDuringChange() {
    startRacingRetirement();
    rotation.runCommand(new RotationOperation.PauseRotation());
    runForUpTo(Duration.ofSeconds(5));
    rotation.runCommand(new RotationOperation.ResumeRotation());
  }

  /** The result of the revocation must say whether it came first. */
  private void revokeDuringChange() {
    SimulatedReplica spare = rotation.listSpares().getFirst();
    startRacingRetirement();
    ResultCode result =
        rotation.tryCommand(new RotationOperation.RevokeSpare(spare.getMember().identityKey()));
    rotation.waitUntilRetired();
    SimulationFailure.check(
        rotation.isVoter(spare) == (result == ResultCode.UNKNOWN_SPARE),
        "P5",
        "the revocation of %s has result=%s",
        spare.getName(),
        result);
  }

  /** Cuts off the region, or splits it so that no side has a quorum. Neither evicts a voter. */
  private void partitionDuringChange() {
    startRacingRetirement();
    List<SimulatedReplica> side = new ArrayList<>(simulation.getReplicas(clusterId));
    if (simulation.getRegions().size() == 1 || random.nextBoolean()) {
      side = shuffleVoters().subList(0, faultTolerance + 1);
      // The retiring voter may be among them, and its successor completes the others' quorum.
      side.forEach(rotation::recordFault);
    }
    Set<Host> hosts = side.stream().map(SimulatedReplica::getHost).collect(Collectors.toSet());
    Cancellable partition =
        simulation.getLinks().cutLinks((from, to) -> hosts.contains(from) != hosts.contains(to));
    runForUpTo(UNREACHABLE_TIMEOUT.multipliedBy(3));
    partition.cancel();
  }

  /** Each of two correct voters then accuses the other, and the liars join both. */
  private void cutOneLink() {
    Set<Host> hosts =
        listCorrectVoters().stream()
            .limit(2)
            .map(SimulatedReplica::getHost)
            .collect(Collectors.toSet());
    Cancellable cut =
        simulation.getLinks().cutLinks((from, to) -> hosts.contains(from) && hosts.contains(to));
    rotation.runFor(UNREACHABLE_TIMEOUT.multipliedBy(2));
    cut.cancel();
  }

  private void exhaustRate() {
    setPolicy(rotation.getChangeCount() + 1, RotationPolicy.NO_MAX_AGE);
    int expectedCount = rotation.getChangeCount() + 1;
    shuffleVoters().subList(0, 2).forEach(rotation::startRetirement);
    rotation.waitUntil("one more change", () -> rotation.getChangeCount() == expectedCount);
    rotation.runFor(Duration.ofSeconds(5));
    setPolicy(RotationPolicy.MAX_CHANGES_PER_HOUR, RotationPolicy.NO_MAX_AGE);
  }

  /** The pause withdraws a change for age that would otherwise outlast the policy. */
  private void replaceByAge() {
    int expectedCount = rotation.getChangeCount() + 2;
    setPolicy(RotationPolicy.MAX_CHANGES_PER_HOUR, TimeUnit.SECONDS.toMillis(8));
    rotation.waitUntil("two changes for age", () -> rotation.getChangeCount() >= expectedCount);
    rotation.runCommand(new RotationOperation.PauseRotation());
    setPolicy(RotationPolicy.MAX_CHANGES_PER_HOUR, RotationPolicy.NO_MAX_AGE);
    rotation.runCommand(new RotationOperation.ResumeRotation());
  }

  private void startRacingRetirement() {
    rotation.waitUntilWarm(rotation.listSpares().getFirst());
    rotation.startRetirement(shuffleVoters().getFirst());
    runForUpTo(Duration.ofMillis(1L << random.nextInt(6, 12)));
  }

  private void waitUntilSettled() {
    rotation.waitUntilRetired();
    rotation.waitUntil(
        "every voter runs and is complete, and every former one is released",
        () ->
            simulation.getVoters(clusterId).stream().allMatch(SimulatedReplica::isRunning)
                && new RotationPlan(rotation.getCluster(), 0).listReplacements().isEmpty()
                && rotation.getCluster().getMembers().stream()
                    .allMatch(
                        member ->
                            member.getRole() == MemberRole.LEARNER
                                || (member.getRole() == MemberRole.VOTER && member.isComplete())));
  }

  private void refillPool() {
    int missingCount = POOL_SIZE + faultTolerance - rotation.listSpares().size();
    if (missingCount > 0) {
      rotation.addSpares(missingCount);
    }
  }

  private void setPolicy(int maxChangesPerHour, long maxAgeMillis) {
    rotation.runCommand(
        new RotationOperation.SetRotationPolicy(
            new RotationPolicy(
                maxChangesPerHour,
                UNREACHABLE_TIMEOUT.toMillis(),
                maxAgeMillis,
                1 + random.nextInt(2))));
  }

  private List<SimulatedReplica> listLiars() {
    return shuffleVoters().stream().filter(rotation::isLying).toList();
  }

  private List<SimulatedReplica> listCorrectVoters() {
    return shuffleVoters().stream().filter(voter -> !rotation.isLying(voter)).toList();
  }

  private List<SimulatedReplica> shuffleVoters() {
    List<SimulatedReplica> voters = new ArrayList<>(simulation.getVoters(clusterId));
    Collections.shuffle(voters, random);
    return voters;
  }

  private void runForUpTo(Duration maxDuration) {
    rotation.runFor(Duration.ofNanos(random.nextLong(maxDuration.toNanos())));
  }
}
