package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.kestrel.core.command.ControlMessage;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.ledger.ClusterStatus;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegionOperation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.server.ServerHooks;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The expected values are those of the table of limits in docs/api-errors.md. */
final class ApiLimitTest extends ApiScenario {
  @Test
  void holdsReceiptsAndReadsForSlowConsumerThenPagesThem() {
    bank.setWritable(false);
    long[] calls =
        LongStream.range(0, 10).map(_ -> bank.submit(0, createTransfers(1_024))).toArray();
    long read = bank.startCall(Calls.getCheckpoint());
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(bank.listFrames(frame -> frame.hasReceipts() || frame.hasEntries())).isEmpty();

    bank.setWritable(true);

    for (long call : calls) {
      assertThat(bank.awaitReceipts(call, 1_024)).hasSize(1_024);
    }
    assertThat(bank.awaitAnswer(read).hasEntries()).isTrue();
    assertThat(bank.listFrames(ServerFrame::hasReceipts))
        .allMatch(frame -> frame.getSerializedSize() < 280 << 10);
  }

  @Test
  void closesSessionsThatNeverReadOrNeverAuthenticate() {
    FrameClient anonymous = connect(HOME, 1);
    FrameClient idle = connect(HOME, 1).authenticateBank(1);
    bank.setWritable(false);

    simulation.runFor(Duration.ofSeconds(31));
    assertThat(bank.isClosed()).isTrue();
    assertThat(anonymous.isClosed()).isFalse();
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(anonymous.isClosed()).isTrue();
    assertThat(idle.isClosed()).isFalse();
  }

  @Test
  void boundsQueuedReads() {
    bank.setWritable(false);
    IntStream.range(0, 1_024).forEach(_ -> bank.startCall(Calls.getCheckpoint()));

    assertThat(bank.getErrorCode(Calls.getCheckpoint())).isEqualTo(ErrorCode.OVERLOADED);
  }

  @Test
  void limitsSizeAndRateOfDryRuns() {
    FrameClient operator = connect(HOME, 1).authenticateOperator();

    assertThat(operator.getErrorCode(createDryRun(1_000))).isEqualTo(ErrorCode.MALFORMED);
    assertThat(operator.makeCall(createDryRun(900)).hasAcknowledgement()).isTrue();
    assertThat(operator.getErrorCode(createDryRun(1))).isEqualTo(ErrorCode.QUOTA_EXCEEDED);
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(operator.makeCall(createDryRun(1)).hasAcknowledgement()).isTrue();
  }

  /** Returns an unsigned command of 33 bytes per key. */
  private ClientFrame.Builder createDryRun(int keyCount) {
    List<Operation> operations =
        Stream.generate(() -> PrivateKey.generate(simulation.getRandom()))
            .limit(keyCount)
            .map(FastSignatureScheme.INSTANCE::derivePublicKey)
            .<Operation>map(RegistryOperation.AddAuditor::new)
            .toList();
    return Calls.submitCommand(
        SignedCommand.createUnsigned(new Command(Scope.NETWORK, 1, operations)), true);
  }

  @Test
  void readQuotaOfOneBankSparesTheOthers() {
    FrameClient otherBank = connect(HOME, 1).authenticateBank(1);
    IntStream.range(0, 2_000).forEach(_ -> bank.startCall(Calls.getBalance(0, 0)));

    assertThat(bank.getErrorCode(Calls.getBalance(0, 0))).isEqualTo(ErrorCode.QUOTA_EXCEEDED);
    assertThat(otherBank.makeCall(Calls.getBalance(1, 0)).hasStatement()).isTrue();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(bank.makeCall(Calls.getBalance(0, 0)).hasStatement()).isTrue();
  }

  @Test
  void closingSessionFreesItsShareOfTheSessionQuota() {
    // The simulation's own SDK clients hold sessions in their home regions only.
    bank.authenticateBank(REMOTE_BANK);
    IntStream.range(1, 32).forEach(_ -> connect(HOME, 1).authenticateBank(REMOTE_BANK));
    FrameClient extra = connect(HOME, 1);
    ClientFrame.Builder authenticate =
        ClientFrame.newBuilder().setAuthenticate(extra.createBankAuthentication(REMOTE_BANK));

    assertThat(extra.getErrorCode(authenticate)).isEqualTo(ErrorCode.QUOTA_EXCEEDED);
    bank.disconnect();
    assertThat(extra.makeCall(authenticate).hasAcknowledgement()).isTrue();
  }

  @Test
  void newSessionAtTheQuotaEvictsTheLongestSilentOne() {
    List<FrameClient> sessions = Stream.generate(() -> connect(HOME, 1)).limit(32).toList();
    sessions.forEach(session -> session.authenticateBank(REMOTE_BANK));
    simulation.runFor(Duration.ofSeconds(8));
    assertThat(sessions.getFirst().makeCall(Calls.getCheckpoint()).hasEntries()).isTrue();
    FrameClient extra = connect(HOME, 1);

    ServerFrame answer =
        extra.makeCall(
            ClientFrame.newBuilder().setAuthenticate(extra.createBankAuthentication(REMOTE_BANK)));

    assertThat(answer.hasAcknowledgement()).isTrue();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(sessions).filteredOn(FrameClient::isClosed).containsExactly(sessions.get(1));
  }

  @Test
  void boundsOpenSubmissionsOfOneIdAndAnswersTheAdmittedOnes() {
    List<Transfer> transfers = createTransfers(1);
    long[] calls = LongStream.range(0, 64).map(_ -> bank.submit(0, transfers)).toArray();

    assertThat(bank.awaitAnswer(bank.submit(0, transfers)).getFailure().getCode())
        .isEqualTo(ErrorCode.QUOTA_EXCEEDED);
    for (long call : calls) {
      assertThat(bank.awaitReceipts(call, 1)).hasSize(1);
    }
  }

  @Test
  void refusesARegionWithAnUnknownEngine() {
    Operation addition = createMisspelledAddition(simulation.createRegion("lagos", 4));

    ServerFrame answer =
        bank.authenticateOperator().makeCall(createCommandCall(List.of(addition), false));

    assertThat(answer.getFailure().getMessage())
        .isEqualTo("engineName=PBFT, expected one of [linear, pbft]");
  }

  @Test
  void regionWithAnUnknownEngineStaysPending() {
    List<SimulatedReplica> voters = simulation.createRegion("lagos", 4);
    AtomicReference<Network> network = new AtomicReference<>();
    SimulatedReplica sender = simulation.getReplicas(HOME).getLast();
    sender.setHooks(
        new ServerHooks() {
          @Override
          public Environment decorateEnvironment(Environment environment, ReplicaStorage storage) {
            network.set(environment.network());
            return environment;
          }
        });
    sender.kill();
    sender.start();
    voters.forEach(SimulatedReplica::start);
    simulation.runFor(Duration.ofSeconds(2));
    byte[] command =
        createCommandCall(List.of(createMisspelledAddition(voters)), false)
            .getSubmitCommand()
            .getCommand()
            .toByteArray();
    byte[] message =
        new ControlMessage(List.of(new EncodedCommand(command)), List.of(), List.of()).toBytes();

    // A replica of release 0.2.0 passes the command on.
    for (SimulatedReplica voter : simulation.getReplicas(HOME).subList(0, 4)) {
      sender
          .findProcess()
          .runTask(
              () ->
                  network
                      .get()
                      .send(voter.getMember().identityKey(), Topic.CONTROL_RECORDS, message));
    }
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(simulation.getNewestLedger().findCluster(3).getStatus())
        .isEqualTo(ClusterStatus.PENDING);
    assertThat(settleTransfer(createTransfer(1, 1))).isPositive();
  }

  @Test
  void refusesARegionWhoseMembersShareAnAddress() {
    List<Member> members =
        simulation.createRegion("lagos", 4).stream()
            .map(
                voter ->
                    new Member(
                        voter.getName(),
                        voter.getMember().identityKey(),
                        "lagos:7100",
                        "lagos:7200"))
            .toList();
    Operation addition =
        new RegionOperation.AddRegion(
            "lagos",
            "pbft",
            simulation.getKeys().createOperators(new Scope.RegionScope(3)),
            members);

    ServerFrame answer =
        bank.authenticateOperator().makeCall(createCommandCall(List.of(addition), true));

    assertThat(answer.getFailure().getMessage()).contains("both have address=lagos:7100");
  }

  private Operation createMisspelledAddition(List<SimulatedReplica> voters) {
    return new RegionOperation.AddRegion(
        "lagos",
        "PBFT",
        simulation.getKeys().createOperators(new Scope.RegionScope(3)),
        voters.stream().map(SimulatedReplica::getMember).toList());
  }

  @Test
  void answersOrIgnoresArbitraryFieldValuesAndKeepsServing() {
    settleTransfer(createTransfer(1, 5));
    bank.authenticateOperator();
    RandomGenerator random = simulation.splitRandom();
    List<FieldDescriptor> calls = ClientFrame.getDescriptor().getOneofs().getFirst().getFields();
    List<Long> answeredCalls = new ArrayList<>();

    for (int count = 0; count < 3_000; count++) {
      FieldDescriptor call = calls.get(random.nextInt(calls.size()));
      ClientFrame.Builder frame =
          ClientFrame.newBuilder().setConsistencySize(random.nextInt(-1, 3));
      frame.setField(call, fillFields(frame.newBuilderForField(call), random));
      long callId = bank.startCall(frame);
      if (!frame.hasSubscribe()) {
        answeredCalls.add(callId);
      }
      simulation.runFor(Duration.ofMillis(10));
    }
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(bank.listFrames(frame -> frame.getCallId() != 0))
        .extracting(ServerFrame::getCallId)
        .doesNotHaveDuplicates()
        .containsAll(answeredCalls);
    assertThat(settleTransfer(createTransfer(1, 5))).isPositive();
  }

  private static Message fillFields(Message.Builder message, RandomGenerator random) {
    long[] numbers = {0, 0, 0, 1, 1, 2, -1, Integer.MAX_VALUE, Long.MAX_VALUE, Long.MIN_VALUE};
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      long number = numbers[random.nextInt(numbers.length)];
      byte[] bytes = new byte[16 * random.nextInt(5)];
      random.nextBytes(bytes);
      Object value =
          switch (field.getJavaType()) {
            case INT -> (int) number;
            case LONG -> number;
            case BOOLEAN -> random.nextBoolean();
            case ENUM -> field.getEnumType().findValueByNumberCreatingIfUnknown((int) number);
            case STRING -> new String(bytes, StandardCharsets.ISO_8859_1);
            default -> ByteString.copyFrom(bytes);
          };
      if (random.nextInt(4) > 0) {
        message.setField(field, field.isRepeated() ? List.of(value) : value);
      }
    }
    return message.build();
  }

  private List<Transfer> createTransfers(int count) {
    return Stream.generate(() -> createTransfer(1, 1)).limit(count).toList();
  }
}
