package io.kestrel.protocol.command;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import java.util.HexFormat;

/**
 * One upload of the positions from {@code start} to below {@code end}.
 *
 * @param nameSeed determines the names of its objects. The uploader reveals it once all exist, so
 *     nobody can take a name first. It is zero in a region without an archive.
 * @param catalogVersion in a versioned bucket, the version of the object that lists the versions of
 *     the others, so that a later version replaces nothing; otherwise empty
 */
public record ArchivedRange(long start, long end, Hash nameSeed, String catalogVersion)
    implements Encodable {
  public static final int MAX_VERSION_BYTES = 128;

  public ArchivedRange(long start, long end, Hash nameSeed) {
    this(start, end, nameSeed, "");
  }

  public ArchivedRange {
    if (start < 0 || end <= start) {
      throw new IllegalArgumentException(
          "range has start=%d end=%d, expected 0 <= start < end".formatted(start, end));
    }
  }

  public static ArchivedRange decode(ByteReader reader) {
    return reader.readValidated(
        () ->
            new ArchivedRange(
                reader.readLong(),
                reader.readLong(),
                Hash.decode(reader),
                reader.readString(MAX_VERSION_BYTES)));
  }

  /** Returns the name in the archive of the object that {@code key} describes. */
  public String formatObjectName(String key) {
    byte[] input = new ByteWriter().write(nameSeed).writeString(key).toByteArray();
    byte[] hash = Hash.compute(Domain.ARCHIVE_OBJECT_NAME, input).toBytes();
    return key + "." + HexFormat.of().formatHex(hash, 0, Hash.SIZE / 2);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeLong(start).writeLong(end).write(nameSeed).writeString(catalogVersion);
  }
}
