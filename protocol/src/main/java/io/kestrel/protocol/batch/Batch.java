package io.kestrel.protocol.batch;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A header with the encoded {@link Payload} that it commits to. Immutable; decoding checks the
 * payload hash, so the two always match.
 */
public final class Batch implements Encodable {
  private final BatchHeader header;
  private final Hash headerHash;
  private final byte[] payloadBytes;

  /** Validation, the vote and the append each need it. A race only decodes it twice. */
  private @Nullable Payload decodedPayload;

  private Batch(BatchHeader header, byte[] payloadBytes) {
    this.header = header;
    this.headerHash = header.computeHash();
    this.payloadBytes = payloadBytes;
  }

  /** Builds a batch; {@code headerFactory} receives the hash of {@code payloadBytes}. */
  public static Batch create(byte[] payloadBytes, Function<Hash, BatchHeader> headerFactory) {
    return new Batch(
        headerFactory.apply(Hash.compute(Domain.BATCH_PAYLOAD, payloadBytes)), payloadBytes);
  }

  /** Joins a received header and payload, or throws {@link DecodeException} if they differ. */
  public static Batch assemble(BatchHeader header, byte[] payloadBytes) {
    if (!Hash.compute(Domain.BATCH_PAYLOAD, payloadBytes).equals(header.payloadHash())) {
      throw new DecodeException(
          "payload of clusterId=%d height=%d does not have the header's payloadHash=%s"
              .formatted(header.clusterId(), header.height(), header.payloadHash()));
    }
    return new Batch(header, payloadBytes);
  }

  public static Batch decode(ByteReader reader) {
    return assemble(BatchHeader.decode(reader), reader.readBytes(Payload.MAX_SIZE_BYTES));
  }

  public BatchHeader getHeader() {
    return header;
  }

  public Hash getHeaderHash() {
    return headerHash;
  }

  /** Returns the encoded payload. The caller must not change it. */
  public byte[] getPayloadBytes() {
    return payloadBytes;
  }

  public Payload decodePayload() {
    Payload payload = decodedPayload;
    if (payload == null) {
      payload = ByteReader.decode(payloadBytes, Payload::decode);
      decodedPayload = payload;
    }
    return payload;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.write(header).writeBytes(payloadBytes);
  }
}
