package io.kestrel.core.store;

import io.kestrel.ledger.EntrySink;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * Consecutive entries in one buffer, each after its length as a varint. A backfill moves millions
 * of entries a second, and an array for each would multiply the collector's pauses.
 */
public final class PackedEntries extends AbstractList<byte[]> implements RandomAccess {
  private final byte[] buffer;

  /** The offset of each entry's length, followed by the end of the last entry. */
  private final int[] offsets;

  PackedEntries(ByteReader reader, int entryCount) {
    buffer = reader.getBuffer();
    offsets = new int[entryCount + 1];
    offsets[0] = reader.getOffset();
    for (int index = 0; index < entryCount; index++) {
      long length = reader.readVarLong();
      if (length < 0 || length > reader.getRemaining()) {
        throw new DecodeException(
            "entry length=%d, expected at most %d".formatted(length, reader.getRemaining()));
      }
      reader.skip((int) length);
      offsets[index + 1] = reader.getOffset();
    }
  }

  PackedEntries(byte[] buffer, int[] offsets) {
    this.buffer = buffer;
    this.offsets = offsets;
  }

  /** Collects entries in a buffer, which the result shares. */
  public static final class Builder implements EntrySink {
    private final ByteWriter writer;
    private int entryCount;

    public Builder(ByteWriter writer) {
      this.writer = writer.reset();
    }

    @Override
    public void append(byte[] source, int offset, int length) {
      writer.writeVarLong(length).writeRaw(source, offset, length);
      entryCount++;
    }

    public void appendEntries(PackedEntries entries) {
      writer.writeRaw(
          entries.buffer, entries.offsets[0], entries.offsets[entries.size()] - entries.offsets[0]);
      entryCount += entries.size();
    }

    public PackedEntries build() {
      return new PackedEntries(new ByteReader(writer.getBuffer(), 0, writer.getSize()), entryCount);
    }
  }

  /** Returns {@code entries} itself if it is packed, and otherwise a copy. */
  public static PackedEntries copyOf(List<byte[]> entries) {
    if (entries instanceof PackedEntries packed) {
      return packed;
    }
    Builder builder = new Builder(new ByteWriter());
    entries.forEach(entry -> builder.append(entry, 0, entry.length));
    return builder.build();
  }

  /** Passes the entries from {@code firstIndex} to below {@code endIndex}, without copying them. */
  public void visitEntries(int firstIndex, int endIndex, EntrySink visitor) {
    ByteReader reader = createReader(firstIndex, endIndex);
    while (reader.getRemaining() > 0) {
      int length = (int) reader.readVarLong();
      visitor.append(buffer, reader.getOffset(), length);
      reader.skip(length);
    }
  }

  /** Returns a copy of an entry. */
  @Override
  public byte[] get(int index) {
    ByteReader reader = createReader(Objects.checkIndex(index, size()), index + 1);
    return reader.readRaw((int) reader.readVarLong());
  }

  @Override
  public int size() {
    return offsets.length - 1;
  }

  private ByteReader createReader(int firstIndex, int endIndex) {
    return new ByteReader(buffer, offsets[firstIndex], offsets[endIndex] - offsets[firstIndex]);
  }
}
