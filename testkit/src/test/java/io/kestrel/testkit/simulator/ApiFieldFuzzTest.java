package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.Role;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.receipt.ProvenRange;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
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

  @Test
  void everyCombinationOfFieldsGetsOneAnswerWithinItsCheckpoint() {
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
    simulation.runFor(Duration.ofSeconds(20));

    callsBySession.forEach(ApiFieldFuzzTest::assertAnswers);
  }

  private FrameClient openRandomSession() {
    FrameClient session = connect(random.nextInt(3), random.nextInt(4));
    return switch (random.nextInt(3)) {
      case 0 -> session.authenticateBank(random.nextInt(2));
      case 1 -> session.authenticateBank(0).authenticateOperator();
      default ->
          session.authenticate(session.createAuthentication(Role.ROLE_AUDITOR, 0, auditorKey));
    };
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
    return fieldName.equals("min_epoch") ? random.nextInt(20) / 19 : random.nextInt(4);
  }

  private static void assertAnswers(FrameClient session, List<ClientFrame> calls) {
    for (ClientFrame call : calls) {
      List<ServerFrame> answers =
          session.listFrames(frame -> frame.getCallId() == call.getCallId());
      Supplier<String> description = () -> "kestrel.seed=" + SEED + " " + call;
      assertThat(answers).as(description).hasSizeBetween(call.hasSubscribe() ? 0 : 1, 1);
      if (call.getCheckpointSize() > 0 && !answers.isEmpty()) {
        assertThat(answers.getFirst().getEntries().getRangesList())
            .as(description)
            .map(range -> FrameBytes.decode(range.getRange(), ProvenRange::decode))
            .allMatch(
                range ->
                    range.firstPosition() + range.entries().size() <= call.getCheckpointSize());
      }
    }
  }
}
