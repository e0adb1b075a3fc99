package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ClientFrame.CallCase;
import io.kestrel.protocol.api.ProvenEntries;
import io.kestrel.protocol.api.Role;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.directory.AgentId;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.receipt.ProvenRange;
import io.kestrel.protocol.receipt.SettlementQuery;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.protocol.transfer.Transfer;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Combines the optional fields of every call, with values at the edges of a ledger that grows and
 * changes its epoch meanwhile. {@link SimulationLog} fails the test at an exception in a call.
 */
final class ApiFieldFuzzTest extends ApiScenario {
  private static final int CALL_COUNT = Integer.getInteger("fuzz.frameCount", 10_000);
  private static final int CALLS_PER_SESSION = 250;
  private static final long SEED = Long.getLong("kestrel.seed", 1);
  private static final long[] EXTREME_NUMBERS = {
    -1, 1_024, Integer.MAX_VALUE, Integer.MIN_VALUE, Long.MAX_VALUE, Long.MIN_VALUE
  };

  private final RandomGenerator random = new SplittableRandom(SEED);
  private final PrivateKey auditorKey = PrivateKey.generate(random);

  /** Each call once per field, since more fields have more combinations. */
  private final List<FieldDescriptor> weightedCalls =
      ClientFrame.getDescriptor().getRealOneofs().getFirst().getFields().stream()
          .flatMap(
              call ->
                  Collections.nCopies(1 + call.getMessageType().getFields().size(), call).stream())
          .toList();

  /** The bank of each session that has no auditor. */
  private final Map<FrameClient, Integer> bankIdBySession = new HashMap<>();

  @Test
  void everyCombinationOfFieldsGetsOneAnswerWithinItsCheckpoint() {
    var _ = runSessions();
  }

  @Test
  void everyReadSucceedsOnSettlementEntriesAndShowsABankOnlyItsOwn() {
    simulation.getBanks().enableSettlementTraffic();
    simulation.getBanks().startTraffic(100);
    executeOperation(
        Scope.NETWORK,
        new RegistryOperation.SetDirectoryEntry(
            0, List.of(AgentId.parse("DEUTDEFF")), List.of(0L)));

    List<ClientFrame> servedCalls = runSessions();

    // ClientFrameFuzzTest makes the signed calls, and no day closes during the run.
    assertThat(EnumSet.copyOf(servedCalls.stream().map(ClientFrame::getCallCase).toList()))
        .containsAll(
            EnumSet.complementOf(
                EnumSet.of(
                    CallCase.CALL_NOT_SET,
                    CallCase.AUTHENTICATE,
                    CallCase.SUBMIT,
                    CallCase.SUBMIT_COMMAND,
                    CallCase.SUBSCRIBE,
                    CallCase.GET_CLOSED_DAY)));
    assertThat(servedCalls)
        .filteredOn(ClientFrame::hasFindSettlement)
        .map(
            call -> FrameBytes.decode(call.getFindSettlement().getQuery(), SettlementQuery::decode))
        .<Class<?>>map(Object::getClass)
        .contains(SettlementQuery.class.getPermittedSubclasses());
  }

  /** Checks the answers of all sessions, and returns the calls that succeeded. */
  private List<ClientFrame> runSessions() {
    executeOperation(
        Scope.NETWORK,
        new RegistryOperation.AddAuditor(FastSignatureScheme.INSTANCE.derivePublicKey(auditorKey)));
    Map<FrameClient, List<ClientFrame>> callsBySession = new LinkedHashMap<>();
    for (int index = 0; index < CALL_COUNT / CALLS_PER_SESSION; index++) {
      if (index == 10) {
        simulation.getOperator().addMember(HOME);
      }
      FrameClient session = openRandomSession();
      callsBySession.put(session, sendRandomCalls(session));
    }
    simulation.getBanks().stopTraffic();
    simulation.runFor(Duration.ofSeconds(20));

    bankIdBySession.forEach(
        (session, bankId) -> assertOwnEntries(session, bankId, callsBySession.get(session)));
    return callsBySession.entrySet().stream()
        .flatMap(session -> assertAnswers(session.getKey(), session.getValue()).stream())
        .toList();
  }

  private FrameClient openRandomSession() {
    FrameClient session = connect(random.nextInt(3), random.nextInt(4));
    return switch (random.nextInt(3)) {
      case 0 -> authenticateBank(session, random.nextInt(2));
      case 1 -> authenticateBank(session, 0).authenticateOperator();
      default ->
          session.authenticate(session.createAuthentication(Role.ROLE_AUDITOR, 0, auditorKey));
    };
  }

  private FrameClient authenticateBank(FrameClient session, int bankId) {
    bankIdBySession.put(session, bankId);
    return session.authenticateBank(bankId);
  }

  private List<ClientFrame> sendRandomCalls(FrameClient session) {
    List<ClientFrame> calls = new ArrayList<>();
    while (calls.size() < CALLS_PER_SESSION) {
      if (calls.size() % 50 == 0) {
        bank.submit(0, List.of(createTransfer(random.nextInt(4), 1)));
      }
      ClientFrame.Builder frame = ClientFrame.newBuilder();
      for (FieldDescriptor field : ClientFrame.getDescriptor().getFields()) {
        if (field.getContainingOneof() == null && random.nextInt(3) == 0) {
          frame.setField(field, createValue(field));
        }
      }
      FieldDescriptor call = weightedCalls.get(random.nextInt(weightedCalls.size()));
      session.startCall(frame.setField(call, fillFields(frame.newBuilderForField(call))));
      calls.add(frame.build());
      simulation.runFor(Duration.ofNanos(500_000));
    }
    return calls;
  }

  private Message fillFields(Message.Builder message) {
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (field.isRepeated()) {
        message.setField(
            field, Stream.generate(() -> createValue(field)).limit(random.nextInt(4)).toList());
      } else if (field.getName().equals("query") && random.nextInt(4) > 0) {
        // The other queries are absent or malformed.
        message.setField(field, FrameBytes.encode(createQuery()));
      } else if (random.nextBoolean()) {
        message.setField(field, createValue(field));
      }
    }
    return message.build();
  }

  private Object createValue(FieldDescriptor field) {
    long number = createNumber(field.getName());
    return switch (field.getJavaType()) {
      case INT -> (int) number;
      case LONG -> number;
      case BOOLEAN -> true;
      case ENUM -> field.getEnumType().findValueByNumberCreatingIfUnknown((int) number);
      case STRING -> simulation.getReplicas(HOME).get(random.nextInt(4)).getName();
      // A transfer ID that may be recorded, or a nonce.
      default ->
          ByteString.copyFrom(
              ByteBuffer.allocate(random.nextInt(4) == 0 ? 32 : 16)
                  .putLong(8, random.nextInt(500))
                  .array());
    };
  }

  /** Returns a query about a random entry, which is mostly of the entry's own kind. */
  private SettlementQuery createQuery() {
    List<Entry> entries = simulation.getOrderChecker().getEntries();
    int position = random.nextInt(entries.size());
    if (!(entries.get(position) instanceof TransferEntry entry)) {
      return new SettlementQuery.LastReturn(position);
    }
    Transfer transfer = entry.transfer();
    if (transfer.action() instanceof Group group) {
      return new SettlementQuery.GroupEntry(
          entry.bankId(),
          transfer.id(),
          group.createSignedMessage(entry.bankId(), transfer.id()),
          group.expiryMillis());
    }
    return switch (entry.result() == ResultCode.RESERVED ? random.nextInt(2) : random.nextInt(4)) {
      case 0 -> new SettlementQuery.ReservationEnd(position);
      case 1 ->
          random.nextBoolean()
              ? new SettlementQuery.IncomingPayment(
                  entry.bankId(), transfer.id(), random.nextInt(2))
              : new SettlementQuery.NextIncomingPayment(
                  entry.bankId(), transfer.id(), random.nextInt(2));
      case 2 -> new SettlementQuery.GroupEntry(entry.bankId(), transfer.id(), Hash.ZERO, 0);
      default -> new SettlementQuery.LastReturn(position);
    };
  }

  private long createNumber(String fieldName) {
    if (random.nextInt(20) == 0) {
      return EXTREME_NUMBERS[random.nextInt(EXTREME_NUMBERS.length)];
    }
    long ledgerSize = simulation.getNewestLedger().getSize();
    if (fieldName.endsWith("size") || fieldName.endsWith("position")) {
      return random.nextBoolean()
          ? random.nextLong(ledgerSize)
          : ledgerSize + random.nextInt(-8, 2);
    }
    if (fieldName.startsWith("account_id") && random.nextInt(3) == 0) {
      return SettlementTraffic.getAccount(random.nextInt(3), random.nextInt(2));
    }
    return fieldName.equals("min_epoch") ? random.nextInt(20) / 19 : random.nextInt(4);
  }

  private void assertOwnEntries(FrameClient session, int bankId, List<ClientFrame> calls) {
    Set<Long> settlementCallIds =
        calls.stream()
            .filter(ClientFrame::hasFindSettlement)
            .map(ClientFrame::getCallId)
            .collect(Collectors.toSet());
    for (ServerFrame frame : session.listFrames(_ -> true)) {
      boolean isSettlement = settlementCallIds.contains(frame.getCallId());
      assertThat(
              List.of(
                  frame.getEntries(), frame.getFeed(), frame.getTransferStatuses().getRecorded()))
          .as("kestrel.seed=%d bankId=%d", SEED, bankId)
          .flatMap(ProvenEntries::getRangesList)
          .flatMap(range -> FrameBytes.decode(range.getRange(), ProvenRange::decode).entries())
          .map(Entry::fromBytes)
          .allMatch(
              entry ->
                  !(entry instanceof TransferEntry transfer)
                      || isParty(transfer, bankId)
                      || (isSettlement && isReturnTo(transfer, bankId)));
    }
  }

  /** The last return proves the returned total to the original's payer, also if it has failed. */
  private boolean isReturnTo(TransferEntry entry, int bankId) {
    return entry.transfer().action() instanceof Action.Return
        && simulation.getNewestLedger().findAccount(entry.transfer().payeeAccount()).bankId()
            == bankId;
  }

  /** Decides by the accounts' owners, and not by the links from which a replica decides. */
  private boolean isParty(TransferEntry entry, int bankId) {
    Transfer transfer = entry.transfer();
    Stream<Long> accounts =
        transfer.action() instanceof Group group
            ? group.legs().stream()
                .flatMap(leg -> Stream.of(leg.payerAccount(), leg.payeeAccount()))
            : Stream.of(transfer.payerAccount(), transfer.payeeAccount())
                .filter(_ -> entry.result().isSuccess());
    return entry.bankId() == bankId
        || accounts
            .map(simulation.getNewestLedger()::findAccount)
            .anyMatch(account -> account != null && account.bankId() == bankId);
  }

  /** Returns the calls that succeeded. */
  private static List<ClientFrame> assertAnswers(FrameClient session, List<ClientFrame> calls) {
    List<ClientFrame> servedCalls = new ArrayList<>();
    for (ClientFrame call : calls) {
      List<ServerFrame> answers =
          session.listFrames(frame -> frame.getCallId() == call.getCallId());
      Supplier<String> description = () -> "kestrel.seed=" + SEED + " " + call;
      assertThat(answers).as(description).hasSizeBetween(call.hasSubscribe() ? 0 : 1, 1);
      if (!answers.isEmpty() && !answers.getFirst().hasFailure()) {
        servedCalls.add(call);
      }
      if (call.getCheckpointSize() > 0 && !answers.isEmpty()) {
        assertThat(answers.getFirst().getEntries().getRangesList())
            .as(description)
            .map(range -> FrameBytes.decode(range.getRange(), ProvenRange::decode))
            .allMatch(
                range ->
                    range.firstPosition() + range.entries().size() <= call.getCheckpointSize());
      }
    }
    return servedCalls;
  }
}
