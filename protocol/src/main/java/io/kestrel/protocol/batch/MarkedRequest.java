package io.kestrel.protocol.batch;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.transfer.Request;
import java.util.BitSet;

/**
 * A request as a batch holds it.
 *
 * @param duplicates the indexes of the transfers whose IDs the home cluster has already recorded.
 *     They get no entry. The caller must not change the set.
 */
public record MarkedRequest(Request request, BitSet duplicates) implements Encodable {
  /** Shared, because the collector copies each object of a batch that awaits its cut. */
  private static final BitSet NO_DUPLICATES = new BitSet(0);

  public static MarkedRequest decode(ByteReader reader) {
    Request request = Request.decode(reader);
    int duplicateCount = reader.readShort();
    BitSet duplicates = duplicateCount == 0 ? NO_DUPLICATES : new BitSet(0);
    for (int count = 0; count < duplicateCount; count++) {
      int index = reader.readShort();
      if (index < duplicates.length() || index >= request.getTransferCount()) {
        throw new DecodeException(
            "duplicate index=%d, expected ascending indexes below transferCount=%d"
                .formatted(index, request.getTransferCount()));
      }
      duplicates.set(index);
    }
    return new MarkedRequest(request, duplicates);
  }

  /** Returns the number of ledger entries that the request adds. */
  public int getEntryCount() {
    return request.getTransferCount() - duplicates.cardinality();
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.write(request).writeShort(duplicates.cardinality());
    for (int index = duplicates.nextSetBit(0);
        index >= 0;
        index = duplicates.nextSetBit(index + 1)) {
      writer.writeShort(index);
    }
  }
}
