package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.core.sync.SyncResponse;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.server.ServerHooks;
import io.kestrel.testkit.disk.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The quorum needs voters that have jumped to a snapshot, and whose backfill does not end. */
class ReturningVoterTest extends MembershipScenario {
  private static final int BANK_ID = SimulatedBanks.getFirstBankId(FRANKFURT);

  private final Map<TransferKey, Long> falsePositions = new HashMap<>();

  @ParameterizedTest
  @CsvSource({"4, 1", "4, 100", "7, 1", "7, 100"})
  void quorumCommitsUnderEveryLeaderWhileVotersHaveAnIndexGap(int voterCount, int checkCostFactor) {
    startNetwork(voterCount);
    simulation.setCheckCostFactor(checkCostFactor);
    int faultTolerance = voterCount / 3;
    List<SimulatedReplica> followers = listFollowers(FRANKFURT);
    List<SimulatedReplica> returning = followers.subList(0, faultTolerance);
    returning.forEach(SimulatedReplica::kill);
    var original = saveTransfer(FRANKFURT);
    simulation.runFor(LONG_OUTAGE);
    simulation.getBanks().stopTraffic();
    var backfillFault = simulation.getBackfillFaults().dropResponses(_ -> true);

    followers.subList(faultTolerance, 2 * faultTolerance).forEach(SimulatedReplica::kill);
    returning.forEach(SimulatedReplica::start);
    returning.forEach(this::waitUntilVoting);

    for (int count = 0; count < voterCount; count++) {
      assertThat(measureTimeToReceipt(FRANKFURT)).isLessThan(Duration.ofSeconds(3));
      assertRetryKeepsPosition(original);
      simulation.runFor(Duration.ofSeconds(4));
      SimulatedReplica leader = getLeader(FRANKFURT);
      restartReplica(leader);
      waitUntilVoting(leader);
    }
    assertThat(returning).noneMatch(voter -> getSyncStatus(voter).historyComplete());
    backfillFault.cancel();
    simulation.finish(TIMEOUT);
  }

  @Test
  void quorumAcceptsWritesWhileTwoOfItsThreeVotersHaveAnIndexGap() {
    startNetwork(4);
    List<SimulatedReplica> followers = listFollowers(FRANKFURT);
    simulation.getBackfillFaults().dropResponses(_ -> true);
    for (SimulatedReplica returning : followers.subList(0, 2)) {
      returning.kill();
      simulation.runFor(LONG_OUTAGE.multipliedBy(2));
      returning.start();
      waitUntilVoting(returning);
    }
    simulation.getBanks().stopTraffic();
    followers.getLast().kill();
    simulation.runFor(Duration.ofSeconds(10));

    Outcome outcome = simulation.await("an outcome", simulation.getBanks().submitNew(0), TIMEOUT);

    assertThat(outcome).isInstanceOf(Outcome.Saved.class);
  }

  @Test
  @ExpectedToFail(
      value = "Only f running voters have the IDs of the shared gap.",
      withExceptions = AssertionError.class)
  void quorumAcceptsWritesWhileTwoOfItsThreeVotersHaveOverlappingGaps() {
    startNetwork(4);
    List<SimulatedReplica> followers = listFollowers(FRANKFURT);
    List<SimulatedDisk> oldDisks = followers.stream().map(voter -> voter.getDisk().copy()).toList();
    simulation.runFor(LONG_OUTAGE);
    interceptor.blockBackfill();
    for (int index = 0; index < 2; index++) {
      followers.get(index).restartOnDisk(oldDisks.get(index));
      waitUntilVoting(followers.get(index));
    }
    followers.getLast().kill();
    simulation.runFor(Duration.ofSeconds(10));

    Outcome outcome =
        simulation.await("an outcome", simulation.getBanks().submitNew(BANK_ID), TIMEOUT);

    assertThat(outcome).isInstanceOf(Outcome.Saved.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 7})
  void votersWithDisjointGapsSaveNewTransfersBesideARetryFromEitherGap(int voterCount) {
    startNetwork(voterCount);
    List<TransferReceipt> missed = createDisjointGaps();

    for (TransferReceipt original : missed) {
      var retry = simulation.getBanks().submit(original.getBankId(), original.getTransfer());
      assertThat(measureTimeToReceipt(FRANKFURT)).isLessThan(Duration.ofSeconds(2));
      assertThat(simulation.await("the retry's outcome", retry, TIMEOUT))
          .isInstanceOfSatisfying(
              Outcome.Saved.class,
              saved -> assertThat(saved.receipt().getPosition()).isEqualTo(original.getPosition()));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void onlyCompleteVoterCannotRecordAnIdOfEitherGapAgain(int gapIndex) {
    startNetworkWithFaultyIndex();
    TransferReceipt original = createDisjointGaps().get(gapIndex);
    long ledgerSize = simulation.getNewestLedger().getSize();
    falsePositions.put(createKey(original.getTransfer()), TransferIdIndex.ABSENT);

    var _ = simulation.getBanks().submit(original.getBankId(), original.getTransfer());
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(getEventCount("agreement_proposal_rejected")).isPositive();
    assertThat(simulation.getNewestLedger().getSize()).isEqualTo(ledgerSize);
  }

  @Test
  void onlyCompleteVoterCannotMarkANewIdAsADuplicate() {
    startNetworkWithFaultyIndex();
    createDisjointGaps();
    long ledgerSize = simulation.getNewestLedger().getSize();
    long viewChangeCount = getEventCount("view_changed");
    Transfer marked = simulation.getBanks().createTransfer(BANK_ID);
    falsePositions.put(createKey(marked), TransferIdIndex.UNKNOWN_POSITION);

    var _ = simulation.getBanks().submit(BANK_ID, marked);
    var _ = simulation.getBanks().submitNew(BANK_ID);
    runUntil("the leader is replaced", () -> getEventCount("view_changed") > viewChangeCount);

    assertThat(simulation.getNewestLedger().getSize()).isEqualTo(ledgerSize);
  }

  @Test
  void movedBankDelaysNoOtherBankWhileOneVoterHasItsIds() {
    startNetwork(4, 4, 4);
    List<SimulatedReplica> voters = simulation.getReplicas(SINGAPORE);
    PublicKey completeVoter = voters.getLast().getMember().identityKey();
    interceptor.setRule(
        transmission -> {
          if (!(transmission.getMessage() instanceof SyncResponse.Entries)
              || transmission.receiver().equals(completeVoter)) {
            transmission.deliver();
          }
        });
    voters.forEach(SimulatedReplica::losePower);
    simulation.runFor(LONG_OUTAGE.multipliedBy(2));
    voters.forEach(SimulatedReplica::start);
    saveTransfer(SINGAPORE);
    waitUntilComplete(voters.getLast());
    assertThat(voters.subList(0, 3))
        .allMatch(voter -> getSyncStatus(voter).unindexedEntryCount() > 0);
    simulation.getReplicas(SAO_PAULO).forEach(SimulatedReplica::destroy);
    simulation.await(
        "the retirement", simulation.getOperator().retireRegion(SAO_PAULO, SINGAPORE), TIMEOUT);
    long viewChangeCount = getEventCount("view_changed");

    simulation.runFor(Duration.ofSeconds(20));

    assertThat(getEventCount("view_changed")).isEqualTo(viewChangeCount);
    assertThat(measureTimeToReceipt(SINGAPORE)).isLessThan(Duration.ofSeconds(1));
    interceptor.clearRule();
    assertThat(measureTimeToReceipt(SAO_PAULO)).isLessThan(Duration.ofSeconds(60));
  }

  /** Starts a network whose first leader answers look-ups from {@link #falsePositions}. */
  private void startNetworkWithFaultyIndex() {
    createNetwork(UnaryOperator.identity(), 4);
    simulation
        .getReplicas()
        .getFirst()
        .setHooks(
            new ServerHooks() {
              @Override
              public ReplicaStorage decorateStorage(ReplicaStorage storage) {
                return storage.withIdIndex(new FaultyIdIndex(storage.idIndex(), falsePositions));
              }
            });
    simulation.start();
    simulation.getBanks().startTraffic(5);
  }

  /**
   * Leaves a quorum of one complete voter and two groups of f with a gap each, and returns a
   * transfer of each gap.
   */
  private List<TransferReceipt> createDisjointGaps() {
    List<SimulatedReplica> voters = simulation.getReplicas();
    int groupSize = voters.size() / 3;
    List<TransferReceipt> missed = new ArrayList<>();
    simulation.getBackfillFaults().dropResponses(_ -> true);
    for (int firstIndex : List.of(1, 1 + groupSize)) {
      List<SimulatedReplica> group = voters.subList(firstIndex, firstIndex + groupSize);
      group.forEach(SimulatedReplica::kill);
      missed.add(saveTransfer(FRANKFURT));
      simulation.runFor(LONG_OUTAGE);
      group.forEach(SimulatedReplica::start);
      group.forEach(this::waitUntilVoting);
      assertThat(group).allMatch(voter -> getSyncStatus(voter).unindexedEntryCount() > 0);
    }
    simulation.getBanks().stopTraffic();
    voters.subList(1 + 2 * groupSize, voters.size()).forEach(SimulatedReplica::kill);
    simulation.runFor(Duration.ofSeconds(5));
    saveTransfer(FRANKFURT);
    return missed;
  }

  private static TransferKey createKey(Transfer transfer) {
    return TransferKey.create(BANK_ID, transfer.id());
  }
}
