package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.TransferReceipt;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.protocol.command.RegionOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.Topology;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Changes of the acceptors, the renewal of the bound on losses, and the release of disks. */
class AcceptorChangeTest extends ReviewScenario {
  private static final Duration POLL_PERIOD = Duration.ofSeconds(8);

  @Test
  void disjointAcceptorsTakeOverUnderLoadAndOutliveTheOldOnes() {
    genesisAcceptorIds = List.of(FRANKFURT, SINGAPORE);
    startNetwork(4, 4, 4, 4);
    TransferReceipt receipt = saveTransfer(FRANKFURT);

    CompletableFuture<ResultCode> change =
        simulation.getOperator().setAcceptors(List.of(SAO_PAULO, LAGOS));
    while (!change.isDone()) {
      assertThat(simulation.getBanks().awaitReceipts(List.of(FRANKFURT, LAGOS), TIMEOUT))
          .isLessThan(Duration.ofMillis(1_500));
    }
    assertThat(change).isCompletedWithValue(ResultCode.OK);
    assertThat(isRenewedWithin(POLL_PERIOD, 1)).isTrue();
    assertThat(getEventCount("view_changed") + getEventCount("outcome_refused")).isZero();

    simulation.getReplicas(FRANKFURT).forEach(SimulatedReplica::destroy);
    simulation.getReplicas(SINGAPORE).forEach(SimulatedReplica::destroy);
    assertThat(measureTimeToReceipt(LAGOS)).isLessThan(Duration.ofSeconds(2));
    awaitSuccess(simulation.getOperator().retireRegion(FRANKFURT, LAGOS));
    awaitSuccess(simulation.getOperator().retireRegion(SINGAPORE, LAGOS));
    assertRetryKeepsPosition(receipt);
    simulation.finish(TIMEOUT);
    simulation.auditLedger();
  }

  @Test
  void oneCommandReplacesALostAcceptor() {
    genesisAcceptorIds = List.of(FRANKFURT, SINGAPORE, SAO_PAULO);
    startNetwork(4, 4, 4, 4);
    simulation.getReplicas(FRANKFURT).forEach(SimulatedReplica::destroy);
    List<Integer> remainingIds = List.of(SINGAPORE, SAO_PAULO, LAGOS);

    awaitSuccess(
        simulation
            .getOperator()
            .submit(
                Scope.NETWORK,
                List.of(
                    new RegionOperation.RetireRegion(FRANKFURT, LAGOS),
                    simulation.getOperator().createAcceptorSelection(remainingIds))));

    assertThat(simulation.getNewestLedger().getTopology()).isEqualTo(new Topology(1, remainingIds));
    simulation.finish(TIMEOUT);
  }

  @Test
  void addedNonAcceptorSettlesAndCanBePromoted() {
    startNetwork(4, 4);
    awaitSuccess(simulation.getOperator().addRegion("nairobi", 4, /* isAcceptor= */ false));
    runUntil(
        "the activation", () -> simulation.getNewestLedger().getTopology().networkEpoch() == 1);
    assertThat(simulation.getNewestLedger().getTopology().acceptorIds()).containsExactly(0, 1);
    simulation.runUntilVotersAreCurrent(TIMEOUT);
    awaitSuccess(simulation.getOperator().moveBank(SimulatedBanks.getFirstBankId(FRANKFURT), 2));
    assertThat(saveTransfer(FRANKFURT).getCheckpoint().clusterId()).isEqualTo(2);

    awaitSuccess(simulation.getOperator().setAcceptors(List.of(2)));

    saveTransfer(SINGAPORE);
    simulation.finish(TIMEOUT);
    simulation.auditLedger();
  }

  @Test
  void regionWithAGapIsPromotedOnlyAfterItsBackfill() {
    genesisAcceptorIds = List.of(FRANKFURT, SINGAPORE);
    startNetwork(4, 4, 4);
    createGaps(simulation.getReplicas(SAO_PAULO));

    assertChangeWaitsForTheBackfill(List.of(FRANKFURT, SINGAPORE, SAO_PAULO));
  }

  /** Such a change promotes nobody. */
  @Test
  void demotionWaitsUntilAMajorityOfTheRemainingAcceptorsHasNoGap() {
    startNetwork(4, 4, 4);
    createGaps(simulation.getReplicas(SAO_PAULO));

    assertChangeWaitsForTheBackfill(List.of(SINGAPORE, SAO_PAULO));
  }

  /** A retirement needs only one complete acceptor, so it can leave a majority with a gap. */
  @Test
  void boundRenewsOnlyOnceAMajorityOfTheAcceptorsHasNoGap() {
    genesisAcceptorIds = List.of(FRANKFURT, SINGAPORE, SAO_PAULO);
    startNetwork(4, 4, 4, 4, 4);
    createGaps(simulation.getReplicas(SAO_PAULO));
    SimulatedReplica retired = getLeader(SINGAPORE);
    awaitSuccess(simulation.getOperator().retireRegion(SINGAPORE, FRANKFURT));

    assertThat(isRenewedWithin(POLL_PERIOD, 1)).as("renewed despite the gap").isFalse();
    assertThat(canBeSwitchedOff(retired)).as("released despite the gap").isFalse();

    interceptor.clearRule();
    assertThat(isRenewedWithin(TIMEOUT, 1)).isTrue();
    switchOff(retired);
  }

  /**
   * Its ledger ends with acceptors that no longer exist. One liar names the region with the gap.
   */
  @Test
  void retiredReplicaLearnsTheLaterAcceptorsFromAWeakQuorum() {
    genesisAcceptorIds = List.of(FRANKFURT, SINGAPORE, SAO_PAULO);
    startNetwork(4, 4, 4, 4, 4);
    simulation.getReplicas(SAO_PAULO).forEach(SimulatedReplica::destroy);
    SimulatedReplica retired = getLeader(SYDNEY);
    SimulatedReplica liar = getLeader(LAGOS);
    Topology forged = new Topology(9, List.of(LAGOS));
    interceptor.setRule(
        transmission -> {
          boolean isFromSingapore = transmission.sender().getClusterId() == SINGAPORE;
          if (transmission.sender().equals(liar)
              && transmission.getMessage() instanceof SyncResponse.ExecutedTopology) {
            transmission.deliverInstead(new SyncResponse.ExecutedTopology(forged));
          } else if (!isFromSingapore
              || !transmission.receiver().equals(retired.getMember().identityKey())) {
            transmission.deliver();
          }
        });
    awaitSuccess(simulation.getOperator().retireRegion(SYDNEY, FRANKFURT));
    simulation.runFor(Duration.ofSeconds(25));
    assertThat(canBeSwitchedOff(retired)).as("released by one acceptor of three").isFalse();

    // The retired replica reaches no majority of the acceptors that its ledger names.
    retired.kill();
    awaitSuccess(simulation.getOperator().setAcceptors(List.of(FRANKFURT, SINGAPORE, LAGOS)));
    simulation.runFor(LONG_OUTAGE);
    retired.start();

    switchOff(retired);
    assertThat(retired.isRunning()).isFalse();
  }

  private void assertChangeWaitsForTheBackfill(List<Integer> acceptorIds) {
    CompletableFuture<ResultCode> change = simulation.getOperator().setAcceptors(acceptorIds);
    simulation.runFor(POLL_PERIOD);
    assertThat(change).as("changed despite the gap").isNotDone();

    interceptor.clearRule();
    awaitSuccess(change);
    assertThat(simulation.getNewestLedger().getTopology().acceptorIds()).isEqualTo(acceptorIds);
    simulation.finish(TIMEOUT);
  }

  private boolean isRenewedWithin(Duration timeout, int networkEpoch) {
    long endNanos = simulation.getEvents().getNowNanos() + timeout.toNanos();
    while (simulation.getEvents().getNowNanos() < endNanos) {
      if (simulation.await(
          "the membership",
          simulation.getOperator().readLossBoundRenewed(networkEpoch, FRANKFURT),
          TIMEOUT)) {
        return true;
      }
    }
    return false;
  }

  private void awaitSuccess(CompletableFuture<ResultCode> command) {
    assertThat(simulation.await("the command", command, TIMEOUT)).isEqualTo(ResultCode.OK);
  }

  private static boolean canBeSwitchedOff(SimulatedReplica replica) {
    return replica.getReplica().getStatus().membership().canBeSwitchedOff();
  }
}
