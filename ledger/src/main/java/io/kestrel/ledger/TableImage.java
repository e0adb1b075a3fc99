package io.kestrel.ledger;

import io.kestrel.protocol.codec.BigEndian;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.codec.Encodable;

/**
 * The immutable content of a {@link RowTable}. Adjacent rows are mostly alike, so each value is
 * encoded as the significant bytes of its XOR with the same column of the previous row.
 */
public final class TableImage implements Encodable {
  private static final int MAX_VALUE_BYTES = 1 + Long.BYTES;

  private final int columnCount;
  private final int rowCount;
  private final long[][] pages;

  /** Identifies a capture to its table; 0 in a decoded image. */
  private final int generation;

  TableImage(int columnCount, int rowCount, long[][] pages, int generation) {
    this.columnCount = columnCount;
    this.rowCount = rowCount;
    this.pages = pages;
    this.generation = generation;
  }

  public static TableImage decode(ByteReader reader, int columnCount) {
    int rowCount = reader.readNonNegativeInt("rowCount");
    if (rowCount > reader.getRemaining() / columnCount) {
      throw new DecodeException(
          "rowCount=%d exceeds the remaining %d bytes".formatted(rowCount, reader.getRemaining()));
    }
    int pageCount = Math.ceilDiv(rowCount, RowTable.ROWS_PER_PAGE);
    long[][] pages = new long[pageCount][RowTable.ROWS_PER_PAGE * columnCount];
    long[] values = new long[columnCount];
    for (int row = 0; row < rowCount; row++) {
      for (int column = 0; column < columnCount; column++) {
        values[column] ^= readSignificantBytes(reader);
      }
      int offset = RowTable.computeOffset(row, 0, columnCount);
      System.arraycopy(values, 0, pages[row >>> RowTable.PAGE_SHIFT], offset, columnCount);
    }
    return new TableImage(columnCount, rowCount, pages, 0);
  }

  int getRowCount() {
    return rowCount;
  }

  int getGeneration() {
    return generation;
  }

  long[][] copyPageReferences() {
    return pages.clone();
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeInt(rowCount);
    long[] previousValues = new long[columnCount];
    byte[] buffer = new byte[RowTable.ROWS_PER_PAGE * columnCount * MAX_VALUE_BYTES];
    for (int row = 0; row < rowCount; row += RowTable.ROWS_PER_PAGE) {
      int valueCount = Math.min(RowTable.ROWS_PER_PAGE, rowCount - row) * columnCount;
      long[] page = pages[row >>> RowTable.PAGE_SHIFT];
      writer.writeRaw(buffer, 0, encodePage(page, valueCount, previousValues, buffer));
    }
  }

  /**
   * Returns the encoded size. Each value is stored as 8 bytes, and the next overwrites the rest.
   */
  private int encodePage(long[] page, int valueCount, long[] previousValues, byte[] buffer) {
    int size = 0;
    for (int offset = 0; offset < valueCount; offset += columnCount) {
      for (int column = 0; column < columnCount; column++) {
        long difference = page[offset + column] ^ previousValues[column];
        previousValues[column] = page[offset + column];
        int byteCount = countSignificantBytes(difference);
        buffer[size++] = (byte) byteCount;
        if (byteCount > 0) {
          BigEndian.putLong(buffer, size, difference << (Long.SIZE - byteCount * Byte.SIZE));
          size += byteCount;
        }
      }
    }
    return size;
  }

  private static long readSignificantBytes(ByteReader reader) {
    int byteCount = reader.readByte();
    long value = 0;
    for (int index = 0; index < byteCount; index++) {
      value = (value << Byte.SIZE) | reader.readByte();
    }
    if (byteCount != countSignificantBytes(value)) {
      throw new DecodeException(
          "value has byteCount=%d, expected %d".formatted(byteCount, countSignificantBytes(value)));
    }
    return value;
  }

  private static int countSignificantBytes(long value) {
    return Long.BYTES - Long.numberOfLeadingZeros(value) / Byte.SIZE;
  }
}
