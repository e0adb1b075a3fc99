package io.kestrel.storage.entries;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.disk.Frames;
import org.jspecify.annotations.Nullable;

/** The fixed-size last frame of a sealed segment file, which locates its index. */
record SegmentTrailer(long indexOffset) implements Encodable {
  /** The first byte of a trailer's frame. */
  static final int VERSION = 0xC1;

  static final int BODY_BYTES = 1 + Long.BYTES;

  /** Returns the body of the file's index, or null if it or the trailer is damaged. */
  static @Nullable ByteReader readIndexFrame(DiskFile file) {
    ByteReader trailer = readTrailerFrame(file);
    if (trailer == null) {
      return null;
    }
    trailer.expectVersion("segment trailer", VERSION);
    long indexOffset = trailer.readNonNegativeLong("indexOffset");
    return Frames.read(
        file, indexOffset, (int) (getTrailerOffset(file) - indexOffset), indexOffset);
  }

  /** Returns the body of the file's trailer, or null if it is damaged or the file is truncated. */
  static @Nullable ByteReader readTrailerFrame(DiskFile file) {
    long offset = getTrailerOffset(file);
    return offset < 0 ? null : Frames.read(file, offset, BODY_BYTES, offset);
  }

  private static long getTrailerOffset(DiskFile file) {
    return file.getSize() - Frames.HEADER_BYTES - BODY_BYTES;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(VERSION).writeLong(indexOffset);
  }
}
