package io.kestrel.core.sync.index;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.Collection;
import java.util.List;

/**
 * The IDs in the index's gaps, which are stored after the {@link IndexGaps} of the same coverage.
 *
 * @param sourceClusterIds the sources whose gaps have no ID other than {@code keys}
 */
record SkippedIds(List<Integer> sourceClusterIds, Collection<TransferKey> keys) {
  private static final int VERSION = 1;

  static SkippedIds decodeFromCoverage(byte[] coverage) {
    ByteReader reader = new ByteReader(coverage);
    IndexGaps.decode(reader);
    if (reader.getRemaining() == 0) {
      return new SkippedIds(List.of(), List.of());
    }
    reader.expectVersion("skipped IDs", VERSION);
    return new SkippedIds(
        reader.readList(Short.MAX_VALUE, ByteReader::readShort),
        reader.readList(
            SkippedIdIndex.MAX_SKIPPED_ID_COUNT,
            key -> new TransferKey(key.readInt(), key.readLong(), key.readLong())));
  }

  /** Returns the coverage that consists of {@code encodedGaps} and these IDs. */
  byte[] encodeCoverage(byte[] encodedGaps) {
    if (sourceClusterIds.isEmpty()) {
      return encodedGaps;
    }
    ByteWriter writer = new ByteWriter().writeRaw(encodedGaps).writeByte(VERSION);
    writer.writeInt(sourceClusterIds.size());
    sourceClusterIds.forEach(writer::writeShort);
    writer.writeInt(keys.size());
    keys.forEach(
        key -> writer.writeInt(key.bankId()).writeLong(key.idHigh()).writeLong(key.idLow()));
    return writer.toByteArray();
  }
}
