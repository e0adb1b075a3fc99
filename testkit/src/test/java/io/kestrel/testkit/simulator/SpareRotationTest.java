package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.membership.RotationStatus;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.protocol.command.OperationType;
import io.kestrel.protocol.command.RotationOperation;
import io.kestrel.protocol.command.RotationPolicy;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.server.ServerHooks;
import io.kestrel.testkit.byzantine.RotationLiar;
import io.kestrel.testkit.campaign.Campaign;
import io.kestrel.testkit.campaign.ScenarioKind;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Replacements without operators, and the ways in which such automation fails in other stores. */
class SpareRotationTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final Duration UNREACHABLE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration SPARE_TIMEOUT = Duration.ofSeconds(20);

  private Simulation simulation;
  private SimulatedRotation rotation;
  private List<SimulatedReplica> voters;
  private @Nullable SyncInterceptor interceptor;

  private void startNetwork(int... voterCounts) {
    simulation =
        new Simulation(SimulationSettings.create(Long.getLong("kestrel.seed", 3), voterCounts));
    rotation = new SimulatedRotation(simulation, 0);
    if (interceptor != null) {
      for (SimulatedReplica replica : simulation.getReplicas()) {
        installInterceptor(replica, interceptor);
      }
    }
    simulation.start().getBanks().startTraffic(2);
    voters = simulation.getVoters(0);
    setPolicy(RotationPolicy.MAX_CHANGES_PER_HOUR, RotationPolicy.NO_MAX_AGE);
  }

  @Test
  void retiresEveryVoterInUnderTenSecondsEachWithWarmSpares() {
    startNetwork(4, 4, 4);
    List<SimulatedReplica> spares = rotation.addSpares(4);
    for (int index = 0; index < voters.size(); index++) {
      rotation.waitUntilWarm(spares.get(index));
      SimulatedReplica voter = voters.get(index);
      rotation.startRetirement(voter);
      assertThat(rotation.waitUntil("the release", () -> !voter.isRunning()))
          .isLessThan(Duration.ofSeconds(10));
    }
    assertThat(simulation.getVoters(0)).isEqualTo(spares);
    finishSimulation();
  }

  /** Dead voters must not accumulate, and their clean-up must not shrink the quorum. */
  @Test
  void replacesAndCleansUpOneDeadVoterAfterAnother() {
    startNetwork(4);
    List<SimulatedReplica> spares = rotation.addSpares(4);
    for (SimulatedReplica voter : voters) {
      rotation.destroyMachine(voter);
      rotation.waitUntil("the clean-up", () -> !rotation.isListed(voter));
    }
    assertThat(simulation.getVoters(0)).isEqualTo(spares);
    assertThat(getStatus(spares.getFirst()).departures())
        .filteredOn(row -> row.disk() == RotationStatus.DiskState.MAY_BE_WIPED)
        .hasSizeGreaterThanOrEqualTo(3)
        .allMatch(row -> row.reason().equals("unreachable"));
    finishSimulation();
  }

  @Test
  void keepsADeadVoterWithoutASpareAndForgetsThatOnItsReturn() {
    startNetwork(4);
    SimulatedReplica voter = voters.getLast();
    rotation.recordFault(voter);
    voter.losePower();
    rotation.waitUntil("the report", () -> !getStatus(voters.getFirst()).changes().isEmpty());
    assertThat(getStatus(voters.getFirst()).changes().getFirst().waitsFor())
        .contains("no spare is left");
    voter.start();
    rotation.waitUntil("its return", () -> getStatus(voters.getFirst()).changes().isEmpty());
    rotation.waitUntilWarm(rotation.addSpares(1).getFirst());
    rotation.runFor(UNREACHABLE_TIMEOUT);
    assertThat(simulation.getVoters(0)).isEqualTo(voters);
  }

  @Test
  void countsNoTimeOfACorrelatedFailure() {
    startNetwork(4, 4, 4);
    rotation.waitUntilWarm(rotation.addSpares(1).getFirst());
    Set<Host> hosts = Set.of(voters.get(2).getHost(), voters.get(3).getHost());
    Cancellable outage = simulation.getLinks().cutLinks((from, _) -> hosts.contains(from));
    rotation.runFor(UNREACHABLE_TIMEOUT.multipliedBy(2));
    // One of the two returns later, but within the timeout.
    Cancellable delay =
        simulation.getLinks().cutLinks((from, _) -> from.equals(voters.get(3).getHost()));
    outage.cancel();
    rotation.runFor(Duration.ofMillis(3500));
    delay.cancel();
    rotation.runFor(UNREACHABLE_TIMEOUT);
    assertThat(simulation.getVoters(0)).isEqualTo(voters);
  }

  @Test
  void liarAndOneDisconnectedVoterEvictNobody() {
    startNetwork(4);
    rotation.waitUntilWarm(rotation.addSpares(2).getFirst());
    rotation.startLie(voters.get(1), RotationLiar.Lie.ACCUSE);
    Set<Host> hosts = Set.of(voters.get(2).getHost(), voters.get(3).getHost());
    simulation.getLinks().cutLinks((from, to) -> hosts.contains(from) && hosts.contains(to));
    rotation.runFor(UNREACHABLE_TIMEOUT.multipliedBy(3));
    assertThat(simulation.getLog().getCount("lie_weak_certificate")).isPositive();
    assertThat(simulation.getVoters(0)).isEqualTo(voters);
    assertThat(rotation.listSpares()).hasSize(2);
  }

  @ParameterizedTest
  @EnumSource(names = {"WITHHOLD_PROOFS", "CLAIM_PROGRESS"})
  void dropsALyingSpareForTheNext(RotationLiar.Lie lie) {
    startNetwork(4);
    simulation.getBanks().stopTraffic();
    SimulatedReplica liar = rotation.createSpare();
    rotation.startLie(liar, lie);
    liar.start();
    rotation.approveSpares(List.of(liar));
    SimulatedReplica next = rotation.addSpares(1).getFirst();
    rotation.retireVoter(voters.getLast());
    assertThat(rotation.isVoter(next)).isTrue();
    assertThat(rotation.isListed(liar)).isFalse();
  }

  /** The timeout is on the lack of progress: a joiner with a long backfill stays. */
  @Test
  void keepsASpareWhoseBackfillOutlastsTheTimeout() {
    interceptor = new SyncInterceptor();
    startNetwork(4);
    createHistory();
    SimulatedReplica slow = rotation.createSpare();
    AtomicLong nextResponseNanos = new AtomicLong();
    interceptor.setRule(
        transmission -> {
          long nowNanos = simulation.getEvents().getNowNanos();
          if (!transmission.receiver().equals(slow.getMember().identityKey())
              || !(transmission.getMessage() instanceof SyncResponse.Entries)) {
            transmission.deliver();
          } else if (nowNanos >= nextResponseNanos.get()) {
            nextResponseNanos.set(nowNanos + TimeUnit.SECONDS.toNanos(8));
            transmission.deliver();
          }
        });
    slow.start();
    SimulatedReplica fast = rotation.createSpare();
    installInterceptor(fast, interceptor);
    fast.start();
    rotation.approveSpares(List.of(slow, fast));
    rotation.waitUntilWarm(fast);
    rotation.runFor(SPARE_TIMEOUT.plusSeconds(15));
    assertThat(slow.getReplica().getStatus().sync().missingEntryCount()).isPositive();
    assertThat(rotation.isListed(slow)).isTrue();

    rotation.recordFault(slow);
    simulation.getBackfillFaults().dropResponses(_ -> true);
    rotation.waitUntil("the drop", () -> !rotation.isListed(slow));
  }

  /** The dead voter may hold the last copy of what the others skipped. */
  @Test
  void releasesNoDiskWhileFewerThanFPlusOneVotersStoreTheHistory() {
    startNetwork(4);
    Cancellable blockedBackfill = simulation.getBackfillFaults().dropResponses(_ -> true);
    for (SimulatedReplica voter : voters.subList(1, 3)) {
      rotation.recordFault(voter);
      voter.kill();
      rotation.runFor(MembershipScenario.LONG_OUTAGE);
      simulation.getBanks().stopTraffic();
      voter.start();
      rotation.waitUntil(
          "a gap", () -> voter.getReplica().getStatus().sync().missingEntryCount() > 0);
      rotation.waitUntil("its return", () -> getStatus(voters.getFirst()).changes().isEmpty());
    }
    rotation.addSpares(1);
    SimulatedReplica dead = voters.getLast();
    rotation.recordFault(dead);
    dead.losePower();
    rotation.waitUntil("the replacement", () -> !rotation.isVoter(dead));
    rotation.runFor(UNREACHABLE_TIMEOUT.multipliedBy(4));
    assertThat(getStatus(voters.getFirst()).departures().getFirst().disk())
        .as("disk of the dead voter")
        .isEqualTo(RotationStatus.DiskState.KEEP);
    blockedBackfill.cancel();
    rotation.waitUntil("the clean-up", () -> !rotation.isListed(dead));
  }

  @Test
  void usesUpNoPoolWhoseMachinesHaveNotStarted() {
    startNetwork(4);
    List<SimulatedReplica> spares = Stream.generate(rotation::createSpare).limit(4).toList();
    spares.forEach(rotation::recordFault);
    rotation.approveSpares(spares);
    rotation.startRetirement(voters.getFirst());
    rotation.runFor(SPARE_TIMEOUT.multipliedBy(3));
    assertThat(rotation.listSpares()).isEqualTo(spares);

    spares.getLast().start();
    rotation.waitUntilRetired();
    assertThat(rotation.isVoter(spares.getLast())).isTrue();
  }

  @Test
  void keepsASpareThatStartsLongAfterItsAdmission() {
    startNetwork(4);
    simulation.getBanks().stopTraffic();
    List<SimulatedReplica> spares = Stream.generate(rotation::createSpare).limit(2).toList();
    rotation.approveSpares(spares);
    rotation.runFor(SPARE_TIMEOUT.multipliedBy(11));
    Cancellable delay = simulation.getBackfillFaults().dropResponses(_ -> true);
    spares.getFirst().start();
    rotation.runFor(Duration.ofSeconds(3));
    spares.getFirst().setPaused(true);
    delay.cancel();
    spares.getLast().start();
    rotation.waitUntilWarm(spares.getLast());
    rotation.runFor(Duration.ofSeconds(3));
    spares.getFirst().setPaused(false);
    rotation.waitUntilWarm(spares.getFirst());
  }

  @Test
  void retiresAVoterThatRestartsDuringItsRetirement() {
    startNetwork(4);
    SimulatedReplica spare = rotation.createSpare();
    rotation.approveSpares(List.of(spare));
    SimulatedReplica voter = voters.getFirst();
    rotation.recordFault(voter);
    voter.kill();
    rotation.startRetirement(voter);
    voter.start();
    rotation.waitUntil("the request", () -> !getStatus(voters.getLast()).changes().isEmpty());
    voter.kill();
    spare.start();
    rotation.waitUntil("the replacement", () -> rotation.isVoter(spare));
    voter.start();
    rotation.waitUntilRetired();
    finishSimulation();
  }

  /** The last spare waits through more epochs than it has keys, and outlasts every first voter. */
  @Test
  void replacesByAgeWithASpareThatStartsAfterEveryKnownVoterHasLeft() {
    startNetwork(4);
    rotation.addSpares(10);
    SimulatedReplica late = rotation.createSpare();
    rotation.approveSpares(List.of(late));
    setPolicy(RotationPolicy.MAX_CHANGES_PER_HOUR, 4_000);
    rotation.waitUntil("ten changes", () -> rotation.getChangeCount() == 10);
    assertThat(simulation.getVoters(0)).doesNotContainAnyElementsOf(voters);
    late.start();
    rotation.waitUntil("the last change", () -> rotation.isVoter(late));
    finishSimulation();
  }

  @Test
  void exceedsNoRate() {
    startNetwork(4);
    setPolicy(1, RotationPolicy.NO_MAX_AGE);
    rotation.addSpares(2);
    rotation.retireVoter(voters.get(0));
    rotation.startRetirement(voters.get(1));
    rotation.runFor(Duration.ofSeconds(8));
    assertThat(getStatus(voters.getLast()).changes().getFirst().waitsFor())
        .contains("max_changes_per_hour");
  }

  /** The spare's address is blocked until the command has executed, so its change is decided. */
  @ParameterizedTest
  @EnumSource(names = {"PAUSE_ROTATION", "REVOKE_SPARE"})
  void withdrawsADecidedChange(OperationType type) {
    startNetwork(4);
    SimulatedReplica spare = rotation.addSpares(1).getFirst();
    spare.setApiReachable(false);
    rotation.startRetirement(voters.getLast());
    rotation.waitUntil("the decision", () -> !rotation.getCluster().getDecisions().isEmpty());
    rotation.runCommand(
        type == OperationType.PAUSE_ROTATION
            ? new RotationOperation.PauseRotation()
            : new RotationOperation.RevokeSpare(spare.getMember().identityKey()));
    spare.setApiReachable(true);
    rotation.runFor(Duration.ofSeconds(5));
    assertThat(simulation.getVoters(0)).isEqualTo(voters);
  }

  @Test
  void passesCampaignSeeds() {
    assertThat(Campaign.runSeeds(ScenarioKind.SPARES, 0, 12, _ -> {}).failureBySeed()).isEmpty();
  }

  private void createHistory() {
    simulation.getBanks().startTraffic(750);
    rotation.waitUntil("history", () -> simulation.getNewestLedger().getSize() >= 1_500);
    simulation.getBanks().startTraffic(2);
    rotation.runFor(MembershipScenario.LONG_OUTAGE);
  }

  private static void installInterceptor(SimulatedReplica replica, SyncInterceptor interceptor) {
    replica.setHooks(
        new ServerHooks() {
          @Override
          public Environment decorateEnvironment(Environment environment, ReplicaStorage storage) {
            return interceptor.decorateEnvironment(replica, environment);
          }
        });
  }

  private void setPolicy(int maxChangesPerHour, long maxAgeMillis) {
    rotation.runCommand(
        new RotationOperation.SetRotationPolicy(
            new RotationPolicy(
                maxChangesPerHour, UNREACHABLE_TIMEOUT.toMillis(), maxAgeMillis, 2)));
  }

  private static RotationStatus getStatus(SimulatedReplica replica) {
    return replica.getReplica().getStatus().membership().rotation();
  }

  private void finishSimulation() {
    simulation.finish(TIMEOUT);
    simulation.auditLedger();
  }
}
