package io.kestrel.ledger;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import java.util.function.Function;

/**
 * The optional parts at the end of a ledger snapshot: a tag and a value for each, in ascending
 * order of tag, and then the tag 0. A part that holds nothing is omitted, so a new part changes no
 * existing snapshot. The caller writes and reads the parts in the same order.
 */
final class SnapshotSections {
  static final int HOLDS = 1;
  static final int RESERVATIONS = 2;
  static final int RESERVATION_COUNTS = 3;
  static final int DIRECTORY = 4;
  static final int CONTACTS = 7;

  private static final int END = 0;

  private final ByteReader reader;
  private int nextTag;

  SnapshotSections(ByteReader reader) {
    this.reader = reader;
    this.nextTag = reader.readByte();
  }

  static void writeTable(ByteWriter writer, int tag, TableImage table) {
    if (table.getRowCount() > 0) {
      writer.writeByte(tag).write(table);
    }
  }

  static void writeEnd(ByteWriter writer) {
    writer.writeByte(END);
  }

  /** Returns the sections of a format version that has none. */
  static SnapshotSections createEmpty() {
    return new SnapshotSections(new ByteReader(new byte[] {END}));
  }

  /** Returns the section with {@code tag}, or {@code emptyValue} if it is omitted. */
  <T> T readSection(int tag, Function<ByteReader, T> decoder, T emptyValue) {
    if (nextTag != tag) {
      return emptyValue;
    }
    T value = decoder.apply(reader);
    nextTag = reader.readByte();
    return value;
  }

  TableImage readTable(int tag, int columnCount) {
    return readSection(
        tag,
        source -> TableImage.decode(source, columnCount),
        new TableImage(columnCount, 0, new long[0][], 0));
  }

  void expectEnd() {
    if (nextTag != END) {
      throw new DecodeException(
          "ledger snapshot has the unknown section=%d; install a newer version of Kestrel"
              .formatted(nextTag));
    }
  }
}
