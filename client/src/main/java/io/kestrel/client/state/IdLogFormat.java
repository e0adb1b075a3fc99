package io.kestrel.client.state;

import static io.kestrel.client.state.IdRun.RECORD_BYTES;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The checks in the files of an {@link IdLog}. The files of release 0.2.0 have none. A checksum is
 * itself a record, whose key no ID has. In a log it is a trailer: its key is the CRC-32C of the
 * preceding records, and its value holds their number.
 */
final class IdLogFormat {
  /** The count is a trailer's last byte, so a torn and padded trailer is none. */
  static final int MAX_GROUP_BYTES = 255 * RECORD_BYTES;

  /** The value of the record with a random key that starts a file. */
  static final long NONCE_VALUE = 1;

  /** Above every time, size and counter. */
  private static final long TRAILER_BASE = 1L << 49;

  private static final long MAX_TRAILER_VALUE = TRAILER_BASE + MAX_GROUP_BYTES / RECORD_BYTES;

  private IdLogFormat() {}

  /** Returns {@code records} with a trailer after each group. */
  static byte[] addTrailers(byte[] records) {
    int groupCount = (records.length + MAX_GROUP_BYTES - 1) / MAX_GROUP_BYTES;
    ByteBuffer output = ByteBuffer.allocate(records.length + groupCount * RECORD_BYTES);
    for (int offset = 0; offset < records.length; offset += MAX_GROUP_BYTES) {
      int length = Math.min(MAX_GROUP_BYTES, records.length - offset);
      output
          .put(records, offset, length)
          .putLong(computeChecksum(ByteBuffer.wrap(records), offset, length))
          .putLong(TRAILER_BASE + length / RECORD_BYTES);
    }
    return output.array();
  }

  static boolean isTrailer(long value) {
    return value > TRAILER_BASE && value <= MAX_TRAILER_VALUE;
  }

  /** Returns whether the trailer at {@code offset} matches the records before it. */
  static boolean verifyTrailer(ByteBuffer records, int offset) {
    int length = (int) (records.getLong(offset + Long.BYTES) - TRAILER_BASE) * RECORD_BYTES;
    return length <= offset
        && records.getLong(offset) == computeChecksum(records, offset - length, length);
  }

  /** Returns whether any release writes {@code value}. Zeros and random bytes fail this check. */
  static boolean isValidValue(long value) {
    return (value > 0 && value <= MAX_TRAILER_VALUE) || value >= 2 * SentIds.UNKNOWN_EXPIRY_MILLIS;
  }

  /** Returns the CRC-32C plus 1, which is a valid value. */
  static long computeChecksum(ByteBuffer bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.slice(offset, length));
    return checksum.getValue() + 1;
  }
}
