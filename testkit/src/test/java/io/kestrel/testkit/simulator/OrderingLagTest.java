package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.TransferReceipt;
import io.kestrel.core.stage.StageId;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.Returns;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The lag of a replica's execution stage slows its admission, and counts against no peer. */
class OrderingLagTest extends MembershipScenario {
  /** Exceeds every timeout of the leader and of the coordinator. */
  private static final Duration STALL_DURATION = Duration.ofSeconds(4);

  private static final int BANK_ID = SimulatedBanks.getFirstBankId(FRANKFURT);

  enum Prohibition {
    REVOCATION,
    SUSPENSION
  }

  private final List<Cancellable> stalls = new ArrayList<>();
  private long initialSuspicionCount;

  @Test
  void stallOfEveryReplicaRefusesWritesAndReplacesNoRole() {
    startNetwork(4, 4, 4);
    simulation.runFor(DeadlineScenario.STARTUP_PERIOD);
    stallExecution(simulation.getReplicas());

    simulation.runFor(STALL_DURATION);

    assertThat(getEventCount("complaint_sent")).as("complaints").isZero();
    assertThat(simulation.getReplicas())
        .map(replica -> replica.getReplica().getStatus().writeRefusal())
        .as("write refusals")
        .allMatch(refusal -> refusal != null && refusal.detail().contains("lagMillis"));
    resumeExecution();
    assertThat(simulation.getLog().getCounts()).doesNotContainKeys("view_changed", "term_changed");
    simulation.finish(TIMEOUT);
  }

  @Test
  void followersWaitForTheKeyOfAProposedRequest() {
    startIdleNetwork();
    SimulatedReplica leader = getLeader(FRANKFURT);
    stallExecution(listFollowers(FRANKFURT));
    int newBankId = 99;
    PublicKey key =
        FastSignatureScheme.INSTANCE.derivePublicKey(simulation.getKeys().getBankKey(newBankId));
    runCommandInSingapore(new RegistryOperation.AdmitBank(newBankId, "new-bank", FRANKFURT, key));
    runUntil(
        "the leader knows the bank",
        () -> leader.getReplica().getLedger().findBank(newBankId) != null);
    simulation.runFor(Duration.ofMillis(20));
    FrameClient client = new FrameClient(simulation, leader).authenticateBank(newBankId);
    long callId =
        client.startCall(
            client.createSubmit(
                newBankId,
                client.getChainTimeMillis() + 60_000,
                List.of(Transfer.createMigration(new UUID(7, 1), KeyPolicy.UETR_ONLY))));

    simulation.runFor(STALL_DURATION);

    assertNoSuspicion();
    resumeExecution();
    assertThat(client.awaitReceipts(callId, 1)).hasSize(1);
    simulation.runFor(Duration.ofSeconds(1));
    assertNoSuspicion();
  }

  /** All followers lag, since only a request that f + 1 voters attest counts against a leader. */
  @ParameterizedTest
  @EnumSource
  void followerExpectsNoRequestThatAnUnexecutedCommandForbids(Prohibition prohibition) {
    startIdleNetwork();
    SimulatedReplica follower = listFollowers(FRANKFURT).getFirst();
    FrameClient client = new FrameClient(simulation, follower).authenticateBank(BANK_ID);
    stallExecution(listFollowers(FRANKFURT));
    runCommandInSingapore(
        switch (prohibition) {
          case REVOCATION -> new RegistryOperation.RevokeBankKey(BANK_ID, 0);
          case SUSPENSION -> new RegistryOperation.SuspendBank(BANK_ID);
        });
    // The leader's grace period has ended, and the followers still admit requests.
    simulation.runFor(Duration.ofMillis(2_100));
    long initialOverdueCount = getEventCount("bundle_overdue");
    client.submit(BANK_ID, List.of(simulation.getBanks().createTransfer(BANK_ID)));

    simulation.runFor(STALL_DURATION);

    assertThat(getEventCount("bundle_overdue"))
        .as("overdue bundles")
        .isGreaterThan(initialOverdueCount);
    assertNoSuspicion();
    assertThat(follower.getReplica().getStatus().queueDepths()).containsEntry("pool_requests", 1L);
    resumeExecution();
    simulation.runFor(Duration.ofSeconds(1));
    assertNoSuspicion();
  }

  @Test
  void leaderThatLagsAloneHandsOver() {
    startNetwork(4, 4);
    simulation.runFor(DeadlineScenario.STARTUP_PERIOD.plusSeconds(1));
    SimulatedReplica leader = getLeader(FRANKFURT);
    stallExecution(List.of(leader));

    simulation.runFor(Duration.ofMillis(700));

    assertThat(getLeader(FRANKFURT)).as("the leader").isNotEqualTo(leader);
    assertThat(measureTimeToReceipt(FRANKFURT)).isLessThan(Duration.ofSeconds(1));
    resumeExecution();
    simulation.finish(TIMEOUT);
  }

  @Test
  void returnOfAnUnexecutedPaymentIsRefusedOnlyTemporarily() {
    startIdleNetwork();
    SimulatedReplica follower = listFollowers(FRANKFURT).getFirst();
    int payerId = SimulatedBanks.getFirstBankId(SINGAPORE);
    FrameClient client = new FrameClient(simulation, follower).authenticateBank(BANK_ID);
    stallExecution(List.of(follower));
    TransferReceipt original =
        submitUntilSaved(
            payerId, new Transfer(new UUID(7, 1), payerId, BANK_ID, 10, "EUR", new byte[0]));
    Transfer transfer =
        Returns.createReturn(
            new UUID(7, 2), 1, new byte[0], original.getPosition(), original.getEntry(), null);

    ErrorCode code =
        client.getErrorCode(
            client.createSubmit(BANK_ID, client.getChainTimeMillis() + 60_000, List.of(transfer)));

    assertThat(code).as("the refusal").isEqualTo(ErrorCode.CATCHING_UP);
    assertThat(simulation.getLog().getCounts()).doesNotContainKey("invalid_return");
  }

  private void startIdleNetwork() {
    startNetwork(4, 4, 4);
    simulation.getOperator().selectRegion(SINGAPORE);
    measureTimeToReceipt(FRANKFURT);
    measureTimeToReceipt(SINGAPORE);
    simulation.getBanks().stopTraffic();
    simulation.runFor(Duration.ofSeconds(1));
    initialSuspicionCount = getEventCount("leader_suspected");
  }

  private void runCommandInSingapore(Operation operation) {
    var result = simulation.getOperator().submit(Scope.NETWORK, List.of(operation));
    assertThat(simulation.await("the command", result, TIMEOUT)).isEqualTo(ResultCode.OK);
  }

  private void stallExecution(List<SimulatedReplica> replicas) {
    replicas.forEach(replica -> stalls.add(replica.stallStage(StageId.EXECUTION)));
  }

  private void resumeExecution() {
    stalls.forEach(Cancellable::cancel);
  }

  private void assertNoSuspicion() {
    assertThat(getEventCount("leader_suspected"))
        .as("suspicions in %n%s", simulation.getLog().formatRecentLines())
        .isEqualTo(initialSuspicionCount);
  }
}
