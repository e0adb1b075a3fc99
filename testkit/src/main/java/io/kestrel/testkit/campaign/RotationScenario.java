package io.kestrel.testkit.campaign;

import io.kestrel.client.BankClient;
import io.kestrel.client.Outcome;
import io.kestrel.client.Signer;
import io.kestrel.consensus.AgreementEngines;
import io.kestrel.core.replica.ReplicaStatus;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.MemberState;
import io.kestrel.protocol.command.MemberOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.testkit.disk.SimulatedDisk;
import io.kestrel.testkit.simulator.FastSignatureScheme;
import io.kestrel.testkit.simulator.SimulatedBanks;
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
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * One seed of a campaign on one cluster's membership: a random series of accidents, each within the
 * fault bound. After each, the cluster must commit again and regain all its voters. At the end, a
 * new client must pay at its first attempt.
 */
public final class RotationScenario implements Scenario {
  /** Covers a voter that has used up its budget for replacing keys. */
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private static final int[] REGION_COUNTS = {1, 1, 2, 3};
  private static final int[] VOTER_COUNTS = {4, 4, 4, 5, 6, 7};
  private static final int MAX_ACCIDENT_COUNT = 4;
  private static final int MAX_MISSED_CHANGE_COUNT = 36;

  private enum Accident {
    LEARNER_DIES_WHILE_WAITING,
    LEARNER_DIES_WHILE_JOINING,
    CANCELLATION_WHILE_JOINING,
    UNREACHABLE_JOINER,
    TEMPORARILY_EMPTY_DISKS,
    OUTAGE_THROUGH_CHANGES
  }

  private final RandomGenerator random;
  private final Simulation simulation;
  private final int clusterId;
  private final int faultTolerance;

  public RotationScenario(long seed) {
    random = new SplittableRandom(~seed);
    int[] voterCounts = new int[REGION_COUNTS[random.nextInt(REGION_COUNTS.length)]];
    Arrays.fill(voterCounts, Configuration.MIN_VOTER_COUNT);
    clusterId = random.nextInt(voterCounts.length);
    voterCounts[clusterId] = VOTER_COUNTS[random.nextInt(VOTER_COUNTS.length)];
    faultTolerance = Configuration.computeFaultTolerance(voterCounts[clusterId]);
    String engineName = AgreementEngines.NAMES.get(random.nextInt(AgreementEngines.NAMES.size()));
    simulation =
        new Simulation(SimulationSettings.create(seed, voterCounts).withEngineName(engineName));
    // Every request then needs attestations, which each change of epoch voids.
    simulation.setCheckCostFactor(seed % 2 == 0 ? 2_000 : 1);
  }

  @Override
  public Simulation getSimulation() {
    return simulation;
  }

  @Override
  public void run() {
    simulation.start().getBanks().startTraffic(1 << random.nextInt(3));
    if (random.nextInt(3) == 0) {
      simulation
          .getLinks()
          .setNoise(
              TimeUnit.MILLISECONDS.toNanos(random.nextInt(20)),
              random.nextDouble(0.05),
              random.nextDouble(0.05));
    }
    for (int count = random.nextInt(MAX_ACCIDENT_COUNT); count >= 0; count--) {
      Accident accident = Accident.values()[random.nextInt(Accident.values().length)];
      simulation
          .getLog()
          .createDiagnostics("scenario")
          .recordEvent(accident.name().toLowerCase(Locale.ROOT), "clusterId=%d", clusterId);
      switch (accident) {
        case LEARNER_DIES_WHILE_WAITING -> destroyWaitingLearner();
        case LEARNER_DIES_WHILE_JOINING -> interruptJoin(true);
        case CANCELLATION_WHILE_JOINING -> interruptJoin(false);
        case UNREACHABLE_JOINER -> admitUnreachableJoiner();
        case TEMPORARILY_EMPTY_DISKS -> startOnEmptyDisks();
        case OUTAGE_THROUGH_CHANGES -> stopVotersThroughChanges();
      }
      simulation.getBanks().awaitReceipts(List.of(clusterId), TIMEOUT);
      waitUntilRecovered();
    }
    payFromNewClient();
    simulation.finish(TIMEOUT);
  }

  /** The learner's change is decided, and stays pending while f voters fail. */
  private void destroyWaitingLearner() {
    List<SimulatedReplica> voters = shuffleVoters();
    SimulatedReplica learner = startBlockedReplacement(voters.removeLast());
    learner.destroy();
    failVoters(voters.subList(0, faultTolerance));
    cancelBlockedChange(learner);
  }

  /** The cancellation races with the activation, and its result must say which came first. */
  private void interruptJoin(boolean destroysLearner) {
    SimulatedReplica voter = shuffleVoters().getFirst();
    SimulatedReplica learner = requestReplacement(voter);
    waitUntil("the admission", simulation.getOperator()::isIdle);
    runForUpTo(Duration.ofMillis(1L << random.nextInt(8, 13)));
    if (destroysLearner) {
      learner.destroy();
    }
    if (cancelChange(learner) == ResultCode.OK) {
      runForUpTo(Duration.ofSeconds(4));
      SimulationFailure.check(
          !isVoter(learner), "P5", "%s votes after its cancellation", learner.getName());
      learner.destroy();
      return;
    }
    waitUntil(learner.getName() + " is a voter", () -> isVoter(learner));
    switchOff(voter);
    if (destroysLearner) {
      replaceVoter(learner);
    }
  }

  private void admitUnreachableJoiner() {
    SimulatedReplica voter = shuffleVoters().getFirst();
    SimulatedReplica learner = startBlockedReplacement(voter);
    runForUpTo(Duration.ofSeconds(10));
    if (random.nextBoolean()) {
      learner.setApiReachable(true);
      switchOff(voter);
    } else {
      cancelBlockedChange(learner);
      learner.destroy();
    }
  }

  /**
   * With f + 1 empty disks the cluster has no quorum, so at most f of them can get a key listed.
   */
  private void startOnEmptyDisks() {
    List<SimulatedReplica> voters =
        shuffleVoters().subList(0, 1 + random.nextInt(faultTolerance + 1));
    List<Cancellable> faults =
        voters.stream().map(SimulatedReplica::restartOnTemporaryDisk).toList();
    for (Cancellable fault : faults) {
      runForUpTo(Duration.ofMillis(1L << random.nextInt(6, 14)));
      fault.cancel();
    }
  }

  /** The returning voters are needed for the quorum at once, because f others fail. */
  private void stopVotersThroughChanges() {
    List<SimulatedReplica> stopped = shuffleVoters().subList(0, faultTolerance);
    stopped.forEach(random.nextBoolean() ? SimulatedReplica::kill : SimulatedReplica::losePower);
    for (int count = random.nextInt(MAX_MISSED_CHANGE_COUNT); count >= 0; count--) {
      replaceVoter(shuffleVoters().getFirst());
    }
    List<SimulatedReplica> failing = shuffleVoters().subList(0, faultTolerance);
    stopped.forEach(SimulatedReplica::start);
    failVoters(failing);
  }

  /** Each of {@code voters} either returns with an empty disk, or is destroyed and replaced. */
  private void failVoters(List<SimulatedReplica> voters) {
    int destroyedCount = random.nextInt(voters.size() + 1);
    voters
        .subList(destroyedCount, voters.size())
        .forEach(voter -> voter.restartOnDisk(new SimulatedDisk()));
    voters.subList(0, destroyedCount).forEach(SimulatedReplica::destroy);
    voters.subList(0, destroyedCount).forEach(this::replaceVoter);
  }

  private SimulatedReplica startBlockedReplacement(SimulatedReplica voter) {
    SimulatedReplica learner = requestReplacement(voter);
    learner.setApiReachable(false);
    waitUntil(
        "a decision that adds " + learner.getName(),
        () ->
            getCluster().getPendingChanges().stream()
                .anyMatch(
                    change ->
                        change.involvesMember(learner.getName())
                            && getCluster().findDecision(change) != null));
    return learner;
  }

  private void cancelBlockedChange(SimulatedReplica learner) {
    ResultCode result = cancelChange(learner);
    SimulationFailure.check(
        result == ResultCode.OK, "P5", "cancelling %s has result=%s", learner.getName(), result);
  }

  private ResultCode cancelChange(SimulatedReplica learner) {
    simulation.runUntilVotersAreCurrent(TIMEOUT);
    var operations = List.of(new MemberOperation.CancelChange(learner.getName()));
    return simulation.await(
        "the cancellation",
        simulation.getOperator().submit(new Scope.RegionScope(clusterId), operations),
        TIMEOUT);
  }

  private SimulatedReplica requestReplacement(SimulatedReplica voter) {
    simulation.runUntilVotersAreCurrent(TIMEOUT);
    return simulation.getOperator().replaceMember(voter);
  }

  private void replaceVoter(SimulatedReplica voter) {
    SimulatedReplica learner = requestReplacement(voter);
    waitUntil(
        learner.getName() + " replaces " + voter.getName(),
        () -> isVoter(learner) && isRecovered(learner));
    if (voter.isRunning()) {
      switchOff(voter);
    }
  }

  private void switchOff(SimulatedReplica replica) {
    waitUntil(
        replica.getName() + " can be switched off",
        () -> replica.getReplica().getStatus().membership().canBeSwitchedOff());
    replica.destroy();
  }

  private void waitUntilRecovered() {
    waitUntil(
        "every voter votes",
        () ->
            getCluster().getDecisions().isEmpty()
                && simulation.getVoters(clusterId).stream().allMatch(this::isRecovered));
  }

  private boolean isRecovered(SimulatedReplica voter) {
    ReplicaStatus status = voter.getReplica().getStatus();
    MemberState member = getCluster().findMember(voter.getMember().identityKey());
    return status.ordering() != null
        && status.ordering().voting()
        && status.sync().historyComplete()
        && member != null
        && member.isComplete()
        && voter
            .getStorage()
            .epochKeys()
            .listPublicKeys()
            .containsAll(getCluster().listKeys(member));
  }

  private void payFromNewClient() {
    int bankId = SimulatedBanks.getFirstBankId(clusterId);
    Transfer transfer = simulation.getBanks().createTransfer(bankId);
    simulation.getBanks().recordSigned(transfer);
    Signer signer =
        Signer.create(FastSignatureScheme.INSTANCE, simulation.getKeys().getBankKey(bankId));
    BankClient client =
        simulation.openConnection("new-client", clusterId).openBank(bankId, 0, signer);
    Outcome outcome =
        simulation.await("the new client's outcome", client.submit(transfer), TIMEOUT);
    SimulationFailure.check(
        outcome instanceof Outcome.Saved, "P8", "a new client has outcome=%s", outcome);
  }

  private List<SimulatedReplica> shuffleVoters() {
    List<SimulatedReplica> voters = new ArrayList<>(simulation.getVoters(clusterId));
    voters.removeIf(voter -> !voter.isRunning());
    Collections.shuffle(voters, random);
    return voters;
  }

  private boolean isVoter(SimulatedReplica replica) {
    return simulation.getVoters(replica.getClusterId()).contains(replica);
  }

  private ClusterState getCluster() {
    return simulation.getNewestLedger().getClusters().get(clusterId);
  }

  private void runForUpTo(Duration maxDuration) {
    simulation.runFor(Duration.ofNanos(random.nextLong(maxDuration.toNanos())));
  }

  private void waitUntil(String description, BooleanSupplier condition) {
    simulation.runUntil(description, condition, TIMEOUT);
  }
}
