package io.kestrel.protocol.transfer;

import java.util.UUID;

/**
 * The layout of the file hash of an ISO 20022 transaction. From the highest bit on, it has a marker
 * of 24 bits, 16 bits of a hash of the payee's agent, 24 bits of the hash of the message's IDs, and
 * the exact hash of the details. CSV rows and transactions of release 0.4.0 have no marker.
 */
public final class TransactionHashes {
  private static final long MARKER = 0x697366;
  private static final int ROWS_BIT_COUNT = 24;
  private static final int MARKER_SHIFT = ROWS_BIT_COUNT + Short.SIZE;
  private static final long ROWS_MASK = (1L << ROWS_BIT_COUNT) - 1;

  private TransactionHashes() {}

  public static long encodeUpperHalf(short agentHash, long rowsHash) {
    return (MARKER << MARKER_SHIFT)
        | (Short.toUnsignedLong(agentHash) << ROWS_BIT_COUNT)
        | (rowsHash & ROWS_MASK);
  }

  /** The lower half of any other file hash is 0 unless its details have a fraction. */
  public static boolean hasMarker(UUID fileHash) {
    return fileHash.getMostSignificantBits() >>> MARKER_SHIFT == MARKER
        && fileHash.getLeastSignificantBits() != 0;
  }

  public static short getAgentHash(UUID fileHash) {
    return (short) (fileHash.getMostSignificantBits() >>> ROWS_BIT_COUNT);
  }

  /** Compares as many bits of {@code rowsHash} as {@code fileHash} has. */
  public static boolean hasRowsHash(UUID fileHash, long rowsHash) {
    long mask = hasMarker(fileHash) ? ROWS_MASK : -1;
    return ((fileHash.getMostSignificantBits() ^ rowsHash) & mask) == 0;
  }

  /** Returns the exact hash of the details of {@code transfer}, or 0 if it has none. */
  static long getExactHash(Transfer transfer) {
    UUID fileHash = transfer.fileHash();
    return fileHash != null && hasMarker(fileHash) ? fileHash.getLeastSignificantBits() : 0;
  }
}
