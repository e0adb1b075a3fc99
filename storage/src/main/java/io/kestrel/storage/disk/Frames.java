package io.kestrel.storage.disk;

import io.kestrel.protocol.codec.BigEndian;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The checksummed unit of every stored file: body length (4 bytes), CRC-32C (4 bytes), body. The
 * checksum covers a seed and the body. Each format passes a seed that says where the frame belongs,
 * usually its file offset, so an intact frame at another location is invalid.
 */
public final class Frames {
  public static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** The most that is read at once, unless it is one intact frame. */
  static final int READ_CHUNK_BYTES = 1 << 20;

  private Frames() {}

  /** Returns one complete frame. The {@code body} must not be empty. */
  public static ByteWriter encode(long seed, Encodable body) {
    ByteWriter writer = new ByteWriter();
    append(writer, body);
    writeChecksum(writer.getBuffer(), 0, seed);
    return writer;
  }

  /** Appends a frame that is valid only after {@link #writeChecksum}. */
  public static void append(ByteWriter writer, Encodable body) {
    int offset = writer.getSize();
    writer.writeLong(0).write(body);
    BigEndian.putInt(writer.getBuffer(), offset, writer.getSize() - offset - HEADER_BYTES);
  }

  public static void writeChecksum(byte[] buffer, int offset, long seed) {
    BigEndian.putInt(buffer, offset + Integer.BYTES, computeChecksum(buffer, offset, seed));
  }

  /** Returns the body length that the frame at {@code offset} declares. */
  public static int getBodyLength(byte[] buffer, int offset) {
    return BigEndian.getInt(buffer, offset);
  }

  /** Returns the body of the frame at {@code offset}, or null if it is incomplete or damaged. */
  public static @Nullable ByteReader decode(byte[] buffer, int offset, long seed) {
    int availableBytes = buffer.length - offset - HEADER_BYTES;
    if (availableBytes <= 0) {
      return null;
    }
    int length = getBodyLength(buffer, offset);
    boolean isIntact =
        length > 0
            && length <= availableBytes
            && BigEndian.getInt(buffer, offset + Integer.BYTES)
                == computeChecksum(buffer, offset, seed);
    return isIntact ? new ByteReader(buffer, offset + HEADER_BYTES, length) : null;
  }

  /** Reads a frame of at most {@code maxBodyBytes} like {@link #decode}. */
  public static @Nullable ByteReader read(
      ByteRangeSource file, long fileOffset, int maxBodyBytes, long seed) {
    byte[] header = file.read(fileOffset, HEADER_BYTES);
    int length = header.length < HEADER_BYTES ? 0 : getBodyLength(header, 0);
    if (length <= 0 || length > Math.min(maxBodyBytes, file.getSize() - fileOffset)) {
      return null;
    }
    // A damaged length may exceed the heap, so a long frame is verified before it is allocated.
    if (length > READ_CHUNK_BYTES
        && BigEndian.getInt(header, Integer.BYTES)
            != computeStoredChecksum(file, fileOffset + HEADER_BYTES, length, seed)) {
      return null;
    }
    return decode(file.read(fileOffset, HEADER_BYTES + length), 0, seed);
  }

  private static int computeStoredChecksum(
      ByteRangeSource file, long bodyOffset, int length, long seed) {
    CRC32C checksum = startChecksum(seed);
    for (long offset = 0; offset < length; offset += READ_CHUNK_BYTES) {
      checksum.update(
          file.read(bodyOffset + offset, (int) Math.min(READ_CHUNK_BYTES, length - offset)));
    }
    return (int) checksum.getValue();
  }

  private static int computeChecksum(byte[] buffer, int offset, long seed) {
    CRC32C checksum = startChecksum(seed);
    checksum.update(buffer, offset + HEADER_BYTES, getBodyLength(buffer, offset));
    return (int) checksum.getValue();
  }

  private static CRC32C startChecksum(long seed) {
    byte[] seedBytes = new byte[Long.BYTES];
    BigEndian.putLong(seedBytes, 0, seed);
    CRC32C checksum = new CRC32C();
    checksum.update(seedBytes);
    return checksum;
  }
}
