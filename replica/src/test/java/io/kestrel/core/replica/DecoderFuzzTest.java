package io.kestrel.core.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.kestrel.consensus.message.AgreementMessage;
import io.kestrel.core.api.checkpoint.CheckpointMessage;
import io.kestrel.core.chain.LogRecord;
import io.kestrel.core.command.ControlMessage;
import io.kestrel.core.compact.CompactProposal;
import io.kestrel.core.exchange.ExchangeMessage;
import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.core.pool.RequestBundle;
import io.kestrel.core.sync.message.SyncFrame;
import io.kestrel.core.verification.Attestation;
import io.kestrel.core.verification.BundleAttestation;
import io.kestrel.core.verification.BundleProof;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.evidence.Accusation;
import io.kestrel.protocol.evidence.EquivocationProof;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** The formats that a replica reads from its peers and its disk. */
class DecoderFuzzTest {
  private static final List<Consumer<byte[]>> DECODERS =
      List.of(
          bytes -> ByteReader.decode(bytes, AgreementMessage::decode),
          bytes -> ByteReader.decode(bytes, RequestBundle::decode),
          bytes -> ByteReader.decode(bytes, CompactProposal::decode),
          bytes -> ByteReader.decode(bytes, ControlMessage::decode),
          bytes -> ByteReader.decode(bytes, CheckpointMessage::decode),
          bytes -> ByteReader.decode(bytes, Attestation::decode),
          bytes -> ByteReader.decode(bytes, BundleAttestation::decode),
          bytes -> ByteReader.decode(bytes, BundleProof::decode),
          DecoderFuzzTest::decodeExchangeMessage,
          SyncFrame::fromBytes,
          Snapshot::fromBytes,
          bytes -> ByteReader.decode(bytes, LogRecord::decode),
          bytes -> ByteReader.decode(bytes, Accusation::decode),
          bytes -> ByteReader.decode(bytes, EquivocationProof::decode));

  @FuzzTest(maxDuration = "60s")
  void decodersFailOnlyWithDecodeException(byte[] input) {
    if (input != null) {
      assertDecodedOrRejected(input);
    }
  }

  /** Mostly zeros and ones pass the versions, tags and lengths, and so reach the later fields. */
  @Property(tries = 5_000)
  void decodersRejectSparseBytesOnlyWithDecodeException(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    byte[] input = new byte[random.nextInt(2, 400)];
    input[0] = 1;
    input[1] = (byte) random.nextInt(10);
    for (int count = random.nextInt(20); count > 0; count--) {
      input[random.nextInt(input.length)] = (byte) (random.nextBoolean() ? 1 : random.nextInt());
    }
    assertDecodedOrRejected(input);
  }

  private static void assertDecodedOrRejected(byte[] input) {
    for (Consumer<byte[]> decoder : DECODERS) {
      try {
        decoder.accept(input);
      } catch (DecodeException exception) {
        assertThat(exception).message().isNotBlank();
      }
    }
  }

  private static void decodeExchangeMessage(byte[] bytes) {
    if (ByteReader.decode(bytes, ExchangeMessage::decode)
        instanceof ExchangeMessage.BatchDelivery delivery) {
      delivery.decodeBatch();
    }
  }
}
