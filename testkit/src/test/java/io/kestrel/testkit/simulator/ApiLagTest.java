package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.stage.StageId;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.ReplicaState;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.receipt.ProgressStatement;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A stage that lags or stalls delays the API's answers, and never makes one wrong. */
final class ApiLagTest extends ApiScenario {
  /** A certified transfer that has expired, and executes once {@code partition} is cancelled. */
  private record HeldTransfer(UUID id, long expiryMillis, long submitId, Cancellable partition) {
    ClientFrame.Builder createLookup() {
      return Calls.findTransfer(0, id, expiryMillis + 1);
    }
  }

  private final SimulatedReplica replica = simulation.getReplicas(HOME).get(1);

  @ParameterizedTest
  @EnumSource(StageId.class)
  void signsNoAbsenceOfATransferThatExecutesDuringTheLookup(StageId laggingStage) {
    HeldTransfer held = certifyTransferInAPartition();
    replica.setStageDelay(laggingStage, Duration.ofMillis(20));
    held.partition().cancel();

    for (int millis = 0; bank.listFrames(ServerFrame::hasReceipts).isEmpty(); millis++) {
      assertThat(millis).isLessThan(10_000);
      bank.startCall(held.createLookup());
      simulation.runFor(Duration.ofMillis(1));
    }

    assertNoAbsence(held);
  }

  /** The transfer executes between a look-up's read of the index and its next step. */
  @Test
  void asksOrderingBeforeTheIndex() {
    HeldTransfer held = certifyTransferInAPartition();
    long size = replica.getReplica().getLedger().getSize();
    IntStream.range(0, 8).forEach(_ -> bank.startCall(held.createLookup()));
    // Two queries take at most 400 µs, and a worker's task up to 4 ms.
    simulation.runFor(Duration.ofNanos(400_000));
    Cancellable stall = replica.stallStage(StageId.API);

    held.partition().cancel();
    simulation.runUntil(
        "the transfer's entry",
        () -> replica.getReplica().getLedger().getSize() > size,
        FrameClient.TIMEOUT);
    simulation.runFor(Duration.ofMillis(10));
    stall.cancel();

    assertNoAbsence(held);
  }

  @Test
  void confirmsNoProgressWhileOrderingIsStalled() {
    Cancellable stall = replica.stallStage(StageId.ORDERING);
    long position = settleElsewhere(createTransfer(1, 5));

    assertThat(bank.getErrorCode(Calls.confirmProgress())).isEqualTo(ErrorCode.BEHIND);

    stall.cancel();
    ServerFrame reply = bank.makeCall(Calls.confirmProgress());
    assertThat(bank.verifyStatement(reply.getStatement(), ProgressStatement::decode).ledgerSize())
        .isGreaterThan(position);
  }

  @Test
  void refusesWritesAndServesReadsWhileOrderingIsStalled() {
    long position = settleTransfer(createTransfer(1, 5));
    Cancellable stall = replica.stallStage(StageId.ORDERING);
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(getLastState().getWriteRefusal().getCode())
        .as("pushed refusal")
        .isEqualTo(ErrorCode.CATCHING_UP);
    assertThat(
            bank.awaitAnswer(bank.submit(0, List.of(createTransfer(1, 5)))).getFailure().getCode())
        .isEqualTo(ErrorCode.CATCHING_UP);
    assertThat(bank.makeCall(Calls.getBalance(0, position + 1)).hasStatement()).isTrue();

    stall.cancel();
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(getLastState().hasWriteRefusal()).isFalse();
    assertThat(settleTransfer(createTransfer(1, 5))).isEqualTo(position + 1);
  }

  @Test
  void failsQueriesAndServesTheViewWhileExecutionIsStalled() {
    settleTransfer(createTransfer(1, 5));
    Cancellable stall = replica.stallStage(StageId.EXECUTION);

    FrameClient newcomer = connect(HOME, 1).authenticateBank(1);
    assertThat(newcomer.makeCall(Calls.getCheckpoint()).hasEntries()).isTrue();
    assertThat(newcomer.makeCall(Calls.getBalance(1, 0)).getFailure().getMessage())
        .contains("stage=execution");

    stall.cancel();
    assertThat(newcomer.makeCall(Calls.getBalance(1, 0)).hasStatement()).isTrue();
  }

  @Test
  void commandThatExecutesDuringItsCheckGetsItsEntry() {
    FrameClient operator = connect(HOME, 1).authenticateOperator();
    FrameClient other = connect(HOME, 2).authenticateOperator();
    ClientFrame.Builder call =
        createCommandCall(
            List.of(new RegistryOperation.OpenAccounts(0, 1_000, 1, "EUR", 0)), false);
    Cancellable stall = replica.stallStage(StageId.API);

    long callId = operator.startCall(call);
    assertThat(other.makeCall(call).hasEntries()).isTrue();
    simulation.runFor(Duration.ofMillis(300));
    stall.cancel();

    ServerFrame answer = operator.awaitAnswer(callId);
    assertThat(answer.hasEntries()).as("answer with the entry: %s", answer).isTrue();
  }

  @Test
  void sharedSessionIsChargedToTheOwnerOfTheAccount() {
    bank.authenticateBank(1);

    IntStream.range(0, 3_000).forEach(_ -> bank.startCall(Calls.getBalance(0, 0)));
    ServerFrame answer = bank.makeCall(Calls.getBalance(1, 0));

    assertThat(answer.hasStatement()).isTrue();
    assertThat(bank.listFrames(ServerFrame::hasFailure))
        .anyMatch(frame -> frame.getFailure().getMessage().contains("the reads of bankId=0"))
        .noneMatch(frame -> frame.getFailure().getMessage().contains("bankId=1"));
  }

  private HeldTransfer certifyTransferInAPartition() {
    Transfer transfer = createTransfer(1, 5);
    Cancellable partition =
        simulation
            .getLinks()
            .cutLinks((sender, receiver) -> !sender.region().equals(receiver.region()));
    long expiryMillis = bank.getChainTimeMillis() + 500;
    long submitId = bank.startCall(bank.createSubmit(0, expiryMillis, List.of(transfer)));
    simulation.runUntil(
        "the expiry", () -> bank.getChainTimeMillis() > expiryMillis, FrameClient.TIMEOUT);
    return new HeldTransfer(transfer.id(), expiryMillis, submitId, partition);
  }

  private void assertNoAbsence(HeldTransfer held) {
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(bank.awaitReceipts(held.submitId(), 1)).hasSize(1);
    assertThat(bank.listFrames(ServerFrame::hasTransferStatuses))
        .isNotEmpty()
        .filteredOn(frame -> !frame.getTransferStatuses().getAbsence().isEmpty())
        .as("absences of a certified transfer")
        .isEmpty();
    ServerFrame control =
        bank.makeCall(Calls.findTransfer(0, new UUID(1, 1), held.expiryMillis() + 1));
    assertThat(control.getTransferStatuses().getAbsence()).isNotEmpty();
  }

  private long settleElsewhere(Transfer transfer) {
    FrameClient other = connect(HOME, 2).authenticateBank(0);
    return other.awaitReceipts(other.submit(0, List.of(transfer)), 1).keySet().iterator().next();
  }

  private ReplicaState getLastState() {
    return bank.listFrames(ServerFrame::hasState).getLast().getState();
  }
}
