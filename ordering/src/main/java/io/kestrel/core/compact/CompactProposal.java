package io.kestrel.core.compact;

import io.kestrel.core.runtime.Network;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.transfer.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * An encoded proposal from which some requests have been removed.
 *
 * @param payloadHash that of the payload, which ends the proposal; it exposes a collision of
 *     digests
 * @param remainder the proposal's bytes without the removed requests
 */
@SuppressWarnings("ArrayRecordComponent")
public record CompactProposal(
    Hash payloadHash, int payloadSizeBytes, byte[] remainder, List<Reference> references)
    implements Encodable {
  /** A removed request, which follows the next {@code gapBytes} of the remainder. */
  record Reference(long gapBytes, long digest) implements Encodable {
    static Reference decode(ByteReader reader) {
      return new Reference(reader.readVarLong(), reader.readLong());
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeVarLong(gapBytes).writeLong(digest);
    }
  }

  /** Removes {@code requests}: views, in ascending order, of the payload that ends the message. */
  public static CompactProposal create(byte[] message, Hash payloadHash, List<Request> requests) {
    ByteWriter remainder = new ByteWriter();
    List<Reference> references = new ArrayList<>(requests.size());
    int offset = 0;
    for (Request request : requests) {
      int start = message.length - request.getBuffer().length + request.getStartOffset();
      remainder.writeRaw(message, offset, start - offset);
      references.add(new Reference(start - offset, RequestCache.computeDigest(request)));
      offset = start + request.getSizeBytes();
    }
    remainder.writeRaw(message, offset, message.length - offset);
    return new CompactProposal(
        payloadHash,
        requests.isEmpty() ? 0 : requests.getFirst().getBuffer().length,
        remainder.toByteArray(),
        references);
  }

  public static CompactProposal decode(ByteReader reader) {
    return new CompactProposal(
        Hash.decode(reader),
        reader.readNonNegativeInt("payloadSizeBytes"),
        reader.readBytes(Network.MAX_MESSAGE_BYTES),
        reader.readList(Payload.MAX_REQUEST_COUNT, Reference::decode));
  }

  /** Returns the whole proposal, or null if a request is missing or the result has another hash. */
  byte @Nullable [] tryExpand(LongFunction<@Nullable Request> findRequest) {
    List<Request> requests = new ArrayList<>(references.size());
    int sizeBytes = remainder.length;
    long unreadBytes = remainder.length;
    for (Reference reference : references) {
      Request request = findRequest.apply(reference.digest);
      unreadBytes -= reference.gapBytes;
      if (request == null
          || unreadBytes < 0
          || sizeBytes + request.getSizeBytes() > Network.MAX_MESSAGE_BYTES) {
        return null;
      }
      sizeBytes += request.getSizeBytes();
      requests.add(request);
    }
    ByteWriter writer = new ByteWriter(sizeBytes);
    int offset = 0;
    for (int index = 0; index < requests.size(); index++) {
      int gapBytes = (int) references.get(index).gapBytes;
      writer.writeRaw(remainder, offset, gapBytes).write(requests.get(index));
      offset += gapBytes;
    }
    byte[] message = writer.writeRaw(remainder, offset, remainder.length - offset).takeBytes();
    return payloadSizeBytes <= sizeBytes
            && Hash.compute(
                    Domain.BATCH_PAYLOAD, message, sizeBytes - payloadSizeBytes, payloadSizeBytes)
                .equals(payloadHash)
        ? message
        : null;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .write(payloadHash)
        .writeInt(payloadSizeBytes)
        .writeBytes(remainder)
        .writeList(references);
  }
}
