package io.kestrel.core.store;

import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.BigEndian;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/**
 * A further {@link RunFilter} of each partition of an archived run, with another salt. A new ID
 * that matches the first filter would otherwise need a block from the archive.
 */
public final class SecondFilter {
  private SecondFilter() {}

  /** Builds the filter from the verified filter, directory and rows of a partition. */
  public static byte[] buildFilter(
      RunManifest.Header header, int partition, byte[] partitionBytes) {
    int rowCount = header.getRowCount(partition);
    long[] rows = new long[rowCount * IdRows.WORD_COUNT];
    ByteBuffer.wrap(partitionBytes)
        .position(partitionBytes.length - rowCount * IdRows.SIZE_BYTES)
        .asLongBuffer()
        .get(rows);
    return RunFilter.buildFilter(
        computeSalt(header),
        header.getFilterOffset(partition),
        header.getFilterBytes(partition),
        rows,
        rowCount);
  }

  public static long computeSalt(RunManifest.Header header) {
    return BigEndian.getLong(header.root().toBytes(), Long.BYTES);
  }

  /** Throws {@link VerificationException} unless the {@code lines} at {@code offset} are intact. */
  public static void verifyLines(RunManifest.Header header, long offset, int length, byte[] lines) {
    if (lines.length != length) {
      throw new VerificationException(
          "second filters have sizeBytes=%d, expected %d".formatted(lines.length, length));
    }
    long[] words = MemorySegment.ofArray(lines).toArray(RunFilter.WORD);
    long seed = computeSalt(header) + offset;
    for (int line = 0; line < words.length; line += RunFilter.LINE_WORD_COUNT) {
      if (!RunFilter.isLineIntact(seed + (long) line * Long.BYTES, words, line)) {
        throw new VerificationException(
            "a second filter at offset=%d has a wrong checksum".formatted(offset));
      }
    }
  }
}
