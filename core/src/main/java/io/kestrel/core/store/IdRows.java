package io.kestrel.core.store;

import io.kestrel.protocol.codec.BigEndian;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.List;

/**
 * The rows of the ID index. A row has 24 bytes: the bank ID (4), the transfer ID (16), and the
 * position relative to the run's start (4). In memory it is three consecutive elements of a {@code
 * long[]}, and rows sort as those signed words do. A row's key is all but its position.
 */
public final class IdRows {
  public static final int WORD_COUNT = 3;
  public static final int SIZE_BYTES = WORD_COUNT * Long.BYTES;

  private IdRows() {}

  /** Returns one row with position 0 per key. */
  public static long[] encodeKeys(List<TransferKey> keys) {
    long[] rows = new long[keys.size() * WORD_COUNT];
    for (int index = 0; index < keys.size(); index++) {
      TransferKey key = keys.get(index);
      putKey(rows, index * WORD_COUNT, key.bankId(), key.idHigh(), key.idLow());
    }
    return rows;
  }

  /** Writes a row with position 0. Adding to its last word sets the position. */
  public static void putKey(long[] rows, int offset, int bankId, long idHigh, long idLow) {
    rows[offset] = ((long) bankId << 32) | (idHigh >>> 32);
    rows[offset + 1] = (idHigh << 32) | (idLow >>> 32);
    rows[offset + 2] = idLow << 32;
  }

  public static long computeKeyHash(long seed, long[] rows, int offset) {
    return TransferKey.computeHash(seed, rows[offset], rows[offset + 1], rows[offset + 2] >> 32);
  }

  public static boolean haveSameKey(long[] rows, int offset, long[] others, int otherOffset) {
    return rows[offset] == others[otherOffset]
        && rows[offset + 1] == others[otherOffset + 1]
        && rows[offset + 2] >> 32 == others[otherOffset + 2] >> 32;
  }

  public static boolean isBefore(long[] rows, int offset, long[] others, int otherOffset) {
    if (rows[offset] != others[otherOffset]) {
      return rows[offset] < others[otherOffset];
    }
    return rows[offset + 1] != others[otherOffset + 1]
        ? rows[offset + 1] < others[otherOffset + 1]
        : rows[offset + 2] < others[otherOffset + 2];
  }

  public static void copyRow(long[] source, int sourceOffset, long[] target, int targetOffset) {
    target[targetOffset] = source[sourceOffset];
    target[targetOffset + 1] = source[sourceOffset + 1];
    target[targetOffset + 2] = source[sourceOffset + 2];
  }

  /** Compares the key of an encoded row with that of a row in memory. */
  static int compareKeys(byte[] encoded, int byteOffset, long[] keys, int keyOffset) {
    int order = Long.compare(BigEndian.getLong(encoded, byteOffset), keys[keyOffset]);
    if (order == 0) {
      order = Long.compare(BigEndian.getLong(encoded, byteOffset + 8), keys[keyOffset + 1]);
    }
    return order != 0
        ? order
        : Long.compare(BigEndian.getInt(encoded, byteOffset + 16), keys[keyOffset + 2] >> 32);
  }

  /**
   * Searches sorted {@code records} of {@code recordBytes} that each start with a row. Returns the
   * index of the last whose key is not above the given one, or else 0.
   */
  static int findFloorIndex(byte[] records, int recordBytes, long[] keys, int keyOffset) {
    int low = 0;
    for (int count = records.length / recordBytes; count > 1; count -= count / 2) {
      if (compareKeys(records, (low + count / 2) * recordBytes, keys, keyOffset) <= 0) {
        low += count / 2;
      }
    }
    return low;
  }
}
