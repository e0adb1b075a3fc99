package io.kestrel.core.sync.message;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import java.util.List;

/**
 * The snapshots that a voter holds, which it signs under {@link Domain#SNAPSHOT} with its key for
 * {@code epoch}. A manifest in the offers of f + 1 voters of one epoch is certified. That holds for
 * an ended epoch too, because at most f of its keys still exist.
 */
public record SnapshotOffer(int clusterId, long epoch, List<SnapshotManifest> manifests)
    implements Encodable {
  private static final int VERSION = 1;

  /** More than one, so that voters at different cuts still have a snapshot in common. */
  public static final int MAX_MANIFEST_COUNT = 3;

  public SnapshotOffer {
    manifests = List.copyOf(manifests);
  }

  static SnapshotOffer decode(ByteReader reader) {
    reader.expectVersion("snapshot offer", VERSION);
    return new SnapshotOffer(
        reader.readShort(),
        reader.readNonNegativeLong("epoch"),
        reader.readList(MAX_MANIFEST_COUNT, SnapshotManifest::decode));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(VERSION).writeShort(clusterId).writeLong(epoch).writeList(manifests);
  }
}
