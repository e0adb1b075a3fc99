package io.kestrel.protocol.command;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Hash;

/**
 * Identifies the sorted run of all transfer IDs in the positions from {@code start} to below {@code
 * end}.
 *
 * @param hash the hash of the run's manifest, which covers its filters and blocks
 */
public record IdRun(long start, long end, Hash hash) implements Encodable {
  public IdRun {
    if (start < 0 || end <= start) {
      throw new IllegalArgumentException(
          "ID run has start=%d end=%d, expected 0 <= start < end".formatted(start, end));
    }
  }

  public static IdRun decode(ByteReader reader) {
    return reader.readValidated(
        () -> new IdRun(reader.readLong(), reader.readLong(), Hash.decode(reader)));
  }

  /** Returns whether this run has every position of {@code other}. */
  public boolean coversRun(IdRun other) {
    return start <= other.start && other.end <= end;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeLong(start).writeLong(end).write(hash);
  }
}
