package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kestrel.client.AccountStatement;
import io.kestrel.client.BankClient;
import io.kestrel.client.Signer;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.stage.StageRuntime;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.FindTransfers;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.server.ServerHooks;
import io.kestrel.testkit.byzantine.RetainedSize;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The limits in bytes, with entries and calls that are far larger than usual. */
final class ApiMemoryTest extends ApiScenario {
  @Test
  void pagesOfLargeEntriesEndAtTheirByteLimits() {
    long firstPosition = settleTransfer(createTransfer(1, 1));
    for (int count = 0; count < 130; count++) {
      recordLargeEntry();
    }

    ServerFrame answer = bank.makeCall(Calls.scanFeed(0, firstPosition, 1_024));

    assertThat(answer.getSerializedSize()).isBetween(1 << 20, 1_400 << 10);
    assertThat(bank.verifyEntries(answer.getEntries())).containsKey(firstPosition);

    AccountStatement statement = readStatement(0);
    assertThat(statement.entries().size()).isBetween(100, 129);
    assertThat(statement.hasEarlierEntries()).isTrue();
    assertThat(statement.openingBalance()).isEqualTo(statement.entries().size() - 131);
  }

  @Test
  void statementRetainsNoLargeEntryBetweenItsOwn() throws IllegalAccessException {
    executeOperation(Scope.NETWORK, new RegistryOperation.OpenAccounts(0, 1_000, 1, "EUR", 0));
    for (int count = 0; count < 30; count++) {
      bank.awaitReceipts(bank.submit(0, List.of(createTransfer(1_000, 1))), 1);
      recordLargeEntry();
    }

    AccountStatement statement = readStatement(1_000);

    assertThat(statement.entries()).hasSize(30);
    assertThat(RetainedSize.estimateBytes(statement)).isLessThan(30 * 4_096);
    statement.entries().forEach(entry -> entry.getProof().range().verify(entry.getCheckpoint()));
  }

  @Test
  void provesADelayedReceiptOnAWorkerOnceLargeEntriesHaveEvictedIt() {
    FrameClient delayed = connect(HOME, 1).authenticateBank(0);
    delayed.setWritable(false);
    long callId = delayed.submit(0, List.of(createTransfer(1, 1)));
    IntStream.range(0, 16).forEach(_ -> recordLargeEntry());

    delayed.setWritable(true);

    assertThat(delayed.listFrames(ServerFrame::hasReceipts)).isEmpty();
    assertThat(delayed.awaitReceipts(callId, 1)).hasSize(1);
  }

  @Test
  void boundsTheBytesOfWaitingRequestsThatRepeatAnId() {
    List<FrameClient> sessions = IntStream.range(100, 112).mapToObj(this::admitBank).toList();
    for (int index = 0; index < 2 * sessions.size(); index++) {
      FrameClient session = sessions.get(index / 2);
      ClientFrame.Builder call =
          session.createSubmit(
              100 + index / 2,
              session.getChainTimeMillis() + 20_000,
              Collections.nCopies(1_024, createTransfer(1, 1)));
      IntStream.range(0, 64).forEach(_ -> session.startCall(call));
    }

    assertThat(sessions.subList(0, 11)).allMatch(session -> listFailureCodes(session).isEmpty());
    assertThat(sessions.getLast().listFrames(ServerFrame::hasFailure))
        .isNotEmpty()
        .allMatch(frame -> frame.getFailure().getMessage().contains("waitingBytes"));
  }

  @Test
  void readQuotaCountsTheParsedSizeOfACall() {
    bank.setWritable(false);
    IntStream.range(0, 5).forEach(_ -> bank.startCall(createLargeLookup(0)));

    assertThat(listFailureCodes(bank)).containsExactly(ErrorCode.QUOTA_EXCEEDED);
  }

  @Test
  void boundsTheUnansweredReadsOfAllPrincipalsAndStillServesASmallOne() {
    List<FrameClient> sessions = new ArrayList<>();
    for (int bankId = 100; bankId < 111; bankId++) {
      FrameClient session = admitBank(bankId);
      session.setWritable(false);
      for (int count = 0; count < 4; count++) {
        session.startCall(createLargeLookup(bankId));
      }
      sessions.add(session);
    }

    assertThat(listFailureCodes(sessions.getFirst())).isEmpty();
    assertThat(listFailureCodes(sessions.getLast())).hasSize(4).containsOnly(ErrorCode.OVERLOADED);
    assertThat(bank.makeCall(Calls.getBalance(0, 0)).hasStatement()).isTrue();
    sessions.getFirst().disconnect();
    sessions.getLast().startCall(createLargeLookup(110));
    assertThat(listFailureCodes(sessions.getLast())).hasSize(4);
  }

  @Test
  void refusesConcurrentCommandsBeyondTheStateThatTheHeapHolds() {
    FrameClient operator = connect(HOME, 1).authenticateOperator();
    List<Long> callIds = new ArrayList<>();
    for (long index = 1; index <= 9; index++) {
      callIds.add(
          operator.startCall(
              createCommandCall(
                  List.of(new RegistryOperation.OpenAccounts(0, 1_000 + index, 1 << 18, "EUR", 0)),
                  false)));
    }

    // The accounts overlap, so only the first command takes memory when it executes.
    assertThat(callIds.stream().map(operator::awaitAnswer).filter(ServerFrame::hasFailure))
        .hasSize(2)
        .allMatch(answer -> answer.getFailure().getMessage().contains("stateBytes"));
  }

  @Test
  void votersWithUnequalHeapsOrderACommandThatOneOfThemAdmitted() {
    simulation.getReplicas(REMOTE).subList(0, 2).forEach(this::restartWithoutHeap);
    long suspicionCount = simulation.getLog().getCount("leader_suspected");

    connect(REMOTE, 3)
        .authenticateOperator()
        .startCall(
            createCommandCall(
                List.of(new RegistryOperation.OpenAccounts(0, 1_000, 100, "EUR", 0)), false));
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(simulation.getLog().getCount("leader_suspected")).isEqualTo(suspicionCount);
    assertThat(simulation.getNewestLedger().findAccount(1_000)).isNotNull();
  }

  @Test
  void smallHeapKeepsAQuarterOfTheSessions() {
    restartWithoutHeap(simulation.getReplicas(REMOTE).get(1));
    List<FrameClient> sessions = Stream.generate(() -> connect(REMOTE, 1)).limit(5_010).toList();
    simulation.runFor(Duration.ofSeconds(1));

    // The scenario already has one session at this replica.
    assertThat(sessions.stream().filter(session -> !session.isClosed()).count()).isEqualTo(4_999);
  }

  private void restartWithoutHeap(SimulatedReplica voter) {
    voter.setHooks(
        new ServerHooks() {
          @Override
          public StageRuntime decorateStage(StageRuntime runtime) {
            return withoutHeap(runtime);
          }
        });
    voter.kill();
    voter.start();
    simulation.runFor(Duration.ofSeconds(5));
  }

  private static StageRuntime withoutHeap(StageRuntime runtime) {
    Workers workers =
        (Workers)
            Proxy.newProxyInstance(
                Workers.class.getClassLoader(),
                new Class<?>[] {Workers.class},
                (_, method, arguments) ->
                    method.getName().equals("getMaxHeapBytes")
                        ? (Object) 0L
                        : method.invoke(runtime.workers(), arguments));
    return runtime.withWorkers(workers);
  }

  @Test
  void commandOfAClosedSessionReleasesItsQuota() {
    List<Operation> operations =
        Collections.nCopies(2_048, new RegistryOperation.SetCreditLimit(0, Long.MAX_VALUE));
    ClientFrame.Builder call = createCommandCall(operations, false);
    for (int count = 0; count < 130; count++) {
      FrameClient operator = connect(HOME, 1).authenticateOperator();
      operator.startCall(call);
      simulation.runFor(Duration.ofNanos(1));
      operator.disconnect();
    }

    assertThat(connect(HOME, 1).authenticateOperator().getErrorCode(call))
        .isEqualTo(ErrorCode.ERROR_CODE_UNSPECIFIED);
  }

  private FrameClient admitBank(int bankId) {
    PublicKey key =
        FastSignatureScheme.INSTANCE.derivePublicKey(simulation.getKeys().getBankKey(bankId));
    executeOperation(Scope.NETWORK, new RegistryOperation.AdmitBank(bankId, "bank", HOME, key));
    return connect(HOME, 1).authenticateBank(bankId);
  }

  private void recordLargeEntry() {
    bank.awaitReceipts(bank.submit(0, Collections.nCopies(1_024, createTransfer(1, 1))), 1);
  }

  private AccountStatement readStatement(long accountId) {
    PrivateKey key = simulation.getKeys().getBankKey(0);
    Signer signer = Signer.create(FastSignatureScheme.INSTANCE, key);
    BankClient client = simulation.openConnection("reader", HOME).openBank(0, 0, signer);
    return simulation
        .await(
            "the statement",
            client.getStatement(accountId, Long.MAX_VALUE, 200),
            FrameClient.TIMEOUT)
        .value();
  }

  private static List<ErrorCode> listFailureCodes(FrameClient session) {
    return session.listFrames(ServerFrame::hasFailure).stream()
        .map(frame -> frame.getFailure().getCode())
        .toList();
  }

  /** Returns a call of 48 KB, which takes 880 KB once parsed. */
  private static ClientFrame.Builder createLargeLookup(int bankId) {
    return ClientFrame.newBuilder()
        .setFindTransfers(
            FindTransfers.newBuilder()
                .setBankId(bankId)
                .addAllTransferIds(Collections.nCopies(16_000, ByteString.copyFromUtf8("x"))));
  }
}
