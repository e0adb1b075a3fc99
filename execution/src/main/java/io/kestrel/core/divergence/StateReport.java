package io.kestrel.core.divergence;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import java.util.List;

/**
 * A voter's recent digests, which it signs under {@link Domain#STATE_REPORT} with its key for
 * {@code epoch}. At most f keys of an ended epoch exist, so former voters reach no threshold.
 */
public record StateReport(int clusterId, long epoch, List<StateDigest> digests)
    implements Encodable {
  static final int MAX_ROOT_COUNT = 8;
  static final int MAX_SNAPSHOT_COUNT = 4;

  public StateReport {
    digests = List.copyOf(digests);
  }

  static StateReport decode(ByteReader reader) {
    return new StateReport(
        reader.readShort(),
        reader.readNonNegativeLong("epoch"),
        reader.readList(MAX_ROOT_COUNT + MAX_SNAPSHOT_COUNT, StateDigest::decode));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeShort(clusterId).writeLong(epoch).writeList(digests);
  }
}
