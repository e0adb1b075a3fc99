package io.kestrel.core.chain;

import io.kestrel.core.store.BitPacking;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.transfer.Request;
import java.util.Arrays;
import java.util.List;

/**
 * The encoding of a batch in the log. The payload is split before each transfer, and the parts are
 * compressed in groups by {@link BitPacking}.
 */
final class PackedBatches {
  private static final int MAX_GROUP_SIZE = 255;

  /** Fewer transfers would not repay a group's header. */
  private static final int MIN_TRANSFER_COUNT = 8;

  private PackedBatches() {}

  static void writeBatch(ByteWriter writer, Batch batch) {
    byte[] payload = batch.getPayloadBytes();
    int[] boundaries = listBoundaries(batch);
    writer.write(batch.getHeader()).writeInt(payload.length);
    writer.writeInt(boundaries[0]).writeRaw(payload, 0, boundaries[0]);
    int partCount = boundaries.length - 1;
    int[] offsets = new int[Math.min(MAX_GROUP_SIZE, partCount)];
    int[] lengths = new int[offsets.length];
    for (int first = 0; first < partCount; first += MAX_GROUP_SIZE) {
      int count = Math.min(MAX_GROUP_SIZE, partCount - first);
      for (int index = 0; index < count; index++) {
        offsets[index] = boundaries[first + index];
        lengths[index] = boundaries[first + index + 1] - offsets[index];
      }
      BitPacking packing = BitPacking.analyzeRecords(payload, offsets, lengths, count);
      writer.writeByte(count).write(packing);
      for (int index = 0; index < count; index++) {
        packing.packRecord(writer, payload, offsets[index], lengths[index]);
      }
    }
  }

  static Batch readBatch(ByteReader reader) {
    BatchHeader header = BatchHeader.decode(reader);
    int payloadBytes = reader.readNonNegativeInt("payloadBytes");
    if (payloadBytes > Payload.MAX_SIZE_BYTES) {
      throw new DecodeException(
          "payloadBytes=%d, expected at most %d".formatted(payloadBytes, Payload.MAX_SIZE_BYTES));
    }
    byte[] prefix = reader.readBytes(payloadBytes);
    byte[] payload = Arrays.copyOf(prefix, payloadBytes);
    for (int offset = prefix.length; offset < payloadBytes; ) {
      int count = reader.readByte();
      BitPacking packing = BitPacking.decode(reader);
      for (int index = 0; index < count; index++) {
        int length = packing.readLength(reader, payloadBytes - offset);
        packing.unpackRecord(reader, payload, offset, length);
        offset += length;
      }
    }
    return Batch.assemble(header, payload);
  }

  /** Returns the offset of each transfer that is to be packed, and then the payload's length. */
  private static int[] listBoundaries(Batch batch) {
    List<MarkedRequest> requests = batch.decodePayload().requests();
    int transferCount = 0;
    for (MarkedRequest marked : requests) {
      transferCount += marked.request().getTransferCount();
    }
    if (transferCount < MIN_TRANSFER_COUNT) {
      return new int[] {batch.getPayloadBytes().length};
    }
    int[] boundaries = new int[transferCount + 1];
    int boundaryCount = 0;
    for (MarkedRequest marked : requests) {
      Request request = marked.request();
      for (int index = 0; index < request.getTransferCount(); index++) {
        boundaries[boundaryCount++] = request.getTransferOffset(index);
      }
    }
    boundaries[transferCount] = batch.getPayloadBytes().length;
    return boundaries;
  }
}
