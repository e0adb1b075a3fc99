package io.kestrel.testkit.campaign;

import io.kestrel.client.admin.ChangeProgress;
import io.kestrel.consensus.AgreementEngines;
import io.kestrel.ledger.MemberRole;
import io.kestrel.ledger.MemberState;
import io.kestrel.protocol.command.MemberOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.testkit.simulator.SimulatedReplica;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.simulator.SimulationFailure;
import io.kestrel.testkit.simulator.SimulationSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * One seed of a campaign on handovers: a voter is replaced while backfills are blocked and other
 * members lack history. Its disk is wiped as soon as {@code kestrel member replace} or its own
 * status would release it. Once the backfills can finish, it must be released.
 */
public final class HandoverScenario implements Scenario {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  /** Longer than peers keep their log, with a snapshot every second. */
  private static final Duration LONG_OUTAGE = Duration.ofSeconds(24);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final int[] REGION_COUNTS = {1, 1, 2, 3};
  private static final int[] VOTER_COUNTS = {4, 5, 7, 7, 7};

  private enum LeaverFault {
    NONE,
    PAUSE,
    POWER_LOSS,
    /** Operators remove it from the retiring members, as they do with a compromised replica. */
    SECOND_REMOVAL
  }

  private final RandomGenerator random;
  private final Simulation simulation;
  private final Diagnostics diagnostics;
  private final int clusterId;

  public HandoverScenario(long seed) {
    random = new SplittableRandom(~seed);
    int[] voterCounts = new int[REGION_COUNTS[random.nextInt(REGION_COUNTS.length)]];
    Arrays.fill(voterCounts, Configuration.MIN_VOTER_COUNT);
    clusterId = random.nextInt(voterCounts.length);
    voterCounts[clusterId] = VOTER_COUNTS[random.nextInt(VOTER_COUNTS.length)];
    simulation =
        new Simulation(
            SimulationSettings.create(seed, voterCounts)
                .withEngineName(
                    AgreementEngines.NAMES.get(random.nextInt(AgreementEngines.NAMES.size())))
                .withSnapshotInterval(new SnapshotInterval(1_000, 1_000)));
    diagnostics = simulation.getLog().createDiagnostics("scenario");
  }

  @Override
  public Simulation getSimulation() {
    return simulation;
  }

  @Override
  public void run() {
    simulation.start().getBanks().startTraffic(1 << random.nextInt(3));
    List<SimulatedReplica> voters = new ArrayList<>(simulation.getVoters(clusterId));
    int faultTolerance = Configuration.computeFaultTolerance(voters.size());
    Collections.shuffle(voters, random);
    SimulatedReplica leaver = voters.removeLast();
    if (voters.size() >= Configuration.MIN_VOTER_COUNT && random.nextBoolean()) {
      removeAndReadmit(leaver);
    }
    SimulatedReplica learner = simulation.createLearner(clusterId);
    MemberOperation replacement =
        new MemberOperation.ReplaceMember(leaver.getName(), learner.getMember());
    boolean learnerFallsBehind = random.nextBoolean();
    if (learnerFallsBehind) {
      stopCompleteLearner(learner, replacement);
    }

    Cancellable blockedBackfill = simulation.getBackfillFaults().dropResponses(_ -> true);
    if (faultTolerance > 1 && random.nextInt(4) > 0) {
      createGap(voters.subList(0, faultTolerance));
      simulation.getBanks().stopTraffic();
      // The leaver is then one of two voters that hold the entries of the gap.
      voters.stream().skip(Configuration.MIN_VOTER_COUNT - 1).forEach(this::removeAndWipe);
    } else {
      // With the leaver, f + 1 voters keep the whole history; in a quarter of these seeds, one
      // more.
      voters.stream()
          .skip(faultTolerance + (random.nextInt(4) == 0 ? 1L : 0L))
          .forEach(voter -> createGap(List.of(voter)));
      simulation.getBanks().stopTraffic();
    }
    learner.start();
    if (learnerFallsBehind) {
      learner.setApiReachable(true);
    } else {
      executeChange(replacement);
    }
    waitUntil(
        learner.getName() + " is a voter", () -> simulation.getVoters(clusterId).contains(learner));
    checkListedCompleteness(learner);

    Cancellable leaverFault = injectFault(leaver);
    long endNanos =
        simulation.getEvents().getNowNanos() + TimeUnit.SECONDS.toNanos(random.nextInt(3, 12));
    while (simulation.getEvents().getNowNanos() < endNanos) {
      wipeIfReleased(leaver, replacement);
    }
    if (random.nextBoolean()) {
      leaverFault.cancel();
    }
    blockedBackfill.cancel();
    wipeOnceReleased(leaver, replacement);
    simulation.getBanks().startTraffic(1);
    simulation.getBanks().awaitReceipts(List.of(clusterId), TIMEOUT);
    simulation.finish(TIMEOUT);
  }

  private void removeAndReadmit(SimulatedReplica voter) {
    diagnostics.recordEvent("voter_readmitted", "%s", voter.getName());
    executeChange(new MemberOperation.RemoveMember(voter.getName(), true));
    waitUntil(voter.getName() + " has left", () -> findMember(voter).isEmpty());
    executeChange(new MemberOperation.AddMember(voter.getMember()));
    waitUntil(
        voter.getName() + " is a complete voter",
        () ->
            findMember(voter)
                .filter(member -> member.getRole() == MemberRole.VOTER && member.isComplete())
                .isPresent());
  }

  private void stopCompleteLearner(SimulatedReplica learner, MemberOperation replacement) {
    diagnostics.recordEvent("learner_falls_behind", "%s", learner.getName());
    learner.setApiReachable(false);
    learner.start();
    executeChange(replacement);
    waitUntil(
        learner.getName() + " is ready and complete",
        () ->
            findMember(learner)
                .filter(member -> member.isReady() && member.isComplete())
                .isPresent());
    // A decision keeps the flags that it was made with, so another change renews it.
    SimulatedReplica added = simulation.getOperator().addMember(clusterId);
    waitUntil(
        added.getName() + " is a voter", () -> simulation.getVoters(clusterId).contains(added));
    removeAndWipe(added);
    learner.kill();
  }

  private void removeAndWipe(SimulatedReplica voter) {
    MemberOperation removal = new MemberOperation.RemoveMember(voter.getName(), true);
    executeChange(removal);
    wipeOnceReleased(voter, removal);
  }

  private void createGap(List<SimulatedReplica> voters) {
    voters.forEach(SimulatedReplica::kill);
    simulation.runFor(LONG_OUTAGE);
    voters.forEach(SimulatedReplica::start);
    simulation.runUntilVotersAreCurrent(TIMEOUT);
  }

  private void checkListedCompleteness(SimulatedReplica promoted) {
    Voter listed =
        simulation
            .getNewestLedger()
            .getConfiguration(clusterId)
            .findVoter(promoted.getMember().identityKey());
    long missingCount = promoted.getReplica().getStatus().sync().missingEntryCount();
    SimulationFailure.check(
        listed != null && (!listed.complete() || missingCount == 0),
        "P5",
        "%s was promoted as complete with missingEntryCount=%d",
        promoted.getName(),
        missingCount);
  }

  private Cancellable injectFault(SimulatedReplica leaver) {
    LeaverFault fault = LeaverFault.values()[random.nextInt(LeaverFault.values().length)];
    diagnostics.recordEvent(
        "leaver_fault_" + fault.name().toLowerCase(Locale.ROOT), "%s", leaver.getName());
    return switch (fault) {
      case NONE -> () -> {};
      case PAUSE -> {
        leaver.setPaused(true);
        yield () -> leaver.setPaused(false);
      }
      case POWER_LOSS -> {
        leaver.losePower();
        yield leaver::start;
      }
      case SECOND_REMOVAL -> {
        var _ = simulation.getOperator().removeMember(leaver, false);
        yield () -> {};
      }
    };
  }

  private void wipeOnceReleased(SimulatedReplica leaver, MemberOperation change) {
    long deadlineNanos = simulation.getEvents().getNowNanos() + TIMEOUT.toNanos();
    while (!wipeIfReleased(leaver, change)) {
      SimulationFailure.check(
          simulation.getEvents().getNowNanos() < deadlineNanos,
          "P5",
          "%s is not released after timeout=%s",
          leaver.getName(),
          TIMEOUT);
    }
  }

  private boolean wipeIfReleased(SimulatedReplica leaver, MemberOperation change) {
    simulation.runFor(POLL_INTERVAL);
    // Mostly through the leaver's own region. No other may release it.
    int viaClusterId =
        random.nextInt(4) == 0 ? random.nextInt(simulation.getRegions().size()) : clusterId;
    ChangeProgress progress =
        simulation.await(
            "the progress",
            simulation.getOperator().readProgress(clusterId, change, viaClusterId),
            TIMEOUT);
    boolean isReleased =
        progress.state() == ChangeProgress.State.COMPLETED
            || (leaver.isRunning()
                && leaver.getReplica().getStatus().membership().canBeSwitchedOff());
    if (isReleased) {
      diagnostics.recordEvent(
          "member_destroyed", "%s: %s", leaver.getName(), progress.description());
      leaver.wipeDisk();
    }
    return isReleased;
  }

  private void executeChange(MemberOperation change) {
    simulation.runUntilVotersAreCurrent(TIMEOUT);
    ResultCode result =
        simulation.await(
            "the command",
            simulation.getOperator().submit(new Scope.RegionScope(clusterId), List.of(change)),
            TIMEOUT);
    SimulationFailure.check(result == ResultCode.OK, "P5", "%s has result=%s", change, result);
  }

  private Optional<MemberState> findMember(SimulatedReplica replica) {
    return Optional.ofNullable(
        simulation.getNewestLedger().findMember(clusterId, replica.getMember().identityKey()));
  }

  private void waitUntil(String description, BooleanSupplier condition) {
    simulation.runUntil(description, condition, TIMEOUT);
  }
}
