package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.GetBalances;
import io.kestrel.protocol.api.GetMembership;
import io.kestrel.protocol.api.ProvenEntries;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.api.TransferStatuses;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.receipt.BalanceList;
import io.kestrel.protocol.receipt.BalanceStatement;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever one principal holds of a replica, the others are served. */
final class ApiIsolationTest extends ApiScenario {
  private static final long UNREACHED_SIZE = 1L << 40;

  @Test
  void waitingReadsOfOneBankDelayNoOtherBankOfTheSession() {
    bank.authenticateBank(1);
    IntStream.range(0, 1_500).forEach(_ -> bank.startCall(Calls.getBalance(0, UNREACHED_SIZE)));

    long balance = bank.startCall(Calls.getBalance(1, 0));
    List<Long> checkpoints =
        List.of(bank.startCall(Calls.getCheckpoint()), bank.startCall(Calls.getCheckpoint()));
    simulation.runFor(Duration.ofMillis(500));

    assertThat(bank.listFrames(ServerFrame::hasStatement))
        .extracting(ServerFrame::getCallId)
        .containsExactly(balance);
    assertThat(bank.listFrames(ServerFrame::hasEntries))
        .extracting(ServerFrame::getCallId)
        .hasSameElementsAs(checkpoints);
  }

  @Test
  void bankOverItsReadQuotaIsRefusedAtOnceAndStillPays() {
    IntStream.range(0, 2_000).forEach(_ -> bank.startCall(Calls.getBalance(0, UNREACHED_SIZE)));

    long refused = bank.startCall(Calls.getBalance(0, 0));

    assertThat(
            bank.listFrames(frame -> frame.getCallId() == refused)
                .getFirst()
                .getFailure()
                .getMessage())
        .contains("the reads of bankId=0 have reached their limit of 2000 per second");
    assertThat(bank.makeCall(Calls.getCheckpoint()).hasEntries()).isTrue();
    assertThat(settleTransfer(createTransfer(1, 5))).isPositive();
  }

  /**
   * A feed names its bank, and is charged on arrival. A balance first needs its account's owner.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicaAtItsReadLimitServesOperatorsAndBanksThatReadLittle(boolean readsBalances) {
    FrameClient shared = connect(HOME, 1);
    IntStream.rangeClosed(1, 5).forEach(shared::authenticateBank);
    FrameClient operator = connect(HOME, 1).authenticateOperator();
    Predicate<ServerFrame> isReadLimitRefusal =
        frame -> frame.getFailure().getMessage().contains("8000 reads per second");

    IntStream.range(0, 9_000)
        .map(index -> 1 + index % 5)
        .mapToObj(id -> readsBalances ? Calls.getBalance(id, 0) : Calls.scanFeed(id, 0, 1))
        .forEach(shared::startCall);
    if (readsBalances) {
      simulation.runUntil(
          "a refusal at the read limit",
          () -> !shared.listFrames(isReadLimitRefusal).isEmpty(),
          Duration.ofMillis(100));
    }
    long status =
        operator.startCall(
            ClientFrame.newBuilder().setGetMembership(GetMembership.getDefaultInstance()));
    long balance = bank.startCall(Calls.getBalance(0, 0));

    assertThat(shared.listFrames(ServerFrame::hasFailure).getLast()).matches(isReadLimitRefusal);
    assertThat(operator.awaitAnswer(status).hasMembership()).isTrue();
    assertThat(bank.awaitAnswer(balance).hasStatement()).isTrue();
  }

  @Test
  void fullSessionTableEvictsAnAnonymousSessionForAnOperator() {
    List<FrameClient> anonymous = Stream.generate(() -> connect(HOME, 1)).limit(20_000).toList();

    FrameClient operator = connect(HOME, 1).authenticateOperator();

    assertThat(anonymous.getFirst().isClosed()).isTrue();
    assertThat(List.of(operator, bank, anonymous.getLast())).noneMatch(FrameClient::isClosed);
  }

  @Test
  void waitingReadsAreBoundedOverAllSessionsOfABankAndReleasedWithThem() {
    List<FrameClient> sessions =
        Stream.generate(() -> connect(HOME, 1).authenticateBank(0)).limit(8).toList();
    for (FrameClient session : sessions) {
      session.setWritable(false);
      IntStream.range(0, 1_024).forEach(_ -> session.startCall(Calls.getBalance(0, 0)));
      simulation.runFor(Duration.ofSeconds(1));
    }
    assertThat(
            sessions
                .getLast()
                .listFrames(ServerFrame::hasFailure)
                .getLast()
                .getFailure()
                .getMessage())
        .contains("waiting bytes");

    sessions.forEach(FrameClient::disconnect);

    IntStream.range(0, 1_000).forEach(_ -> bank.startCall(Calls.getBalance(0, 0)));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(bank.listFrames(ServerFrame::hasStatement)).hasSize(1_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void suspensionOrRevocationClosesTheSessionsWithABacklog(boolean isRevocation) {
    FrameClient reading = connect(HOME, 1).authenticateBank(0);
    FrameClient otherBank = connect(HOME, 1).authenticateBank(1);
    bank.setWritable(false);
    otherBank.setWritable(false);

    executeOperation(
        Scope.NETWORK,
        isRevocation
            ? new RegistryOperation.RevokeBankKey(0, 0)
            : new RegistryOperation.SuspendBank(0));
    simulation.runFor(Duration.ofSeconds(4));

    assertThat(bank.isClosed()).isTrue();
    assertThat(List.of(reading, otherBank)).noneMatch(FrameClient::isClosed);
  }

  @Test
  void failingCallsPauseAllSessionsOfTheirBankAlone() {
    FrameClient secondSession = connect(HOME, 1).authenticateBank(0);
    FrameClient otherBank = connect(HOME, 1).authenticateBank(1);

    IntStream.range(0, 11_000).forEach(_ -> bank.startCall(ClientFrame.newBuilder()));

    assertThat(secondSession.getPauseNanos()).isPositive();
    assertThat(otherBank.getPauseNanos()).isZero();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(bank.getPauseNanos()).isZero();
  }

  @Test
  void balanceListHasThePastBalancesOfPermittedAccountsOnly() {
    bank.authenticateBank(1);
    long position = settleTransfer(createTransfer(1, 5));
    GetBalances.Builder read =
        GetBalances.newBuilder()
            .setLedgerSize(position)
            .addAllAccountIds(List.of(0L, (long) REMOTE_BANK, 999_999L, 1L));

    ServerFrame answer = bank.makeCall(ClientFrame.newBuilder().setGetBalances(read));

    assertThat(bank.verifyStatement(answer.getStatement(), BalanceList::decode).balances())
        .isEqualTo(
            Stream.of(0, 1)
                .map(
                    account ->
                        bank.verifyStatement(
                            bank.makeCall(Calls.getBalance(account, position)).getStatement(),
                            BalanceStatement::decode))
                .toList());
  }

  @Test
  void provesUnderTheClientsCheckpointAndShowsNothingLater() {
    long position = settleTransfer(createTransfer(1, 5));
    ProvenEntries head = bank.makeCall(Calls.getCheckpoint()).getEntries();
    long size = bank.verifyCheckpoint(head).size();
    Transfer later = createTransfer(1, 5);
    long laterPosition = settleTransfer(later);

    ProvenEntries answer =
        bank.makeCall(Calls.getEntries(position, 10).setCheckpointSize(size)).getEntries();

    assertThat(answer.getCheckpoint()).isEmpty();
    assertThat(bank.verifyEntries(head.toBuilder().mergeFrom(answer).build()))
        .containsOnlyKeys(position);
    assertThat(bank.getErrorCode(Calls.getEntries(laterPosition, 1).setCheckpointSize(size)))
        .isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(
            bank.getErrorCode(
                Calls.getLinkedEntries(read -> read.setAccountId(0)).setCheckpointSize(size)))
        .isEqualTo(ErrorCode.NOT_FOUND);
    TransferStatuses statuses =
        bank.makeCall(Calls.findTransfer(0, later.id(), 1).setCheckpointSize(size))
            .getTransferStatuses();
    assertThat(statuses.getRecorded().getRangesList()).isEmpty();
    assertThat(statuses.getAbsence()).isEmpty();
  }
}
