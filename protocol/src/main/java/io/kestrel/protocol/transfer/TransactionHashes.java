package io.kestrel.protocol.transfer;

import java.util.UUID;

/**
 * The layout of the file hash of an ISO 20022 transaction. From the highest bit on, it has a marker
 * of 20 bits, 16 bits of a hash of both sides' agents, 16 bits of the hash of the message's IDs,
 * the run's number in 12 bits, and the exact hash of the details. CSV rows and transactions of
 * release 0.4.0 have no marker.
 */
public final class TransactionHashes {
  private static final long MARKER = 0x69736;
  private static final int MARKER_SHIFT = 44;
  private static final long AGENT_MASK = 0x0000_0fff_f000_0000L;
  private static final long ROWS_MASK = 0x0000_0000_0fff_f000L;
  private static final long RUN_MASK = 0x0000_0000_0000_0fffL;

  private TransactionHashes() {}

  /** Each field takes the bits of its argument that have its own positions. */
  public static long encodeUpperHalf(long agentHash, long rowsHash, long runNumber) {
    return (MARKER << MARKER_SHIFT)
        | (agentHash & AGENT_MASK)
        | (rowsHash & ROWS_MASK)
        | (runNumber & RUN_MASK);
  }

  /** The lower half of any other file hash is 0 unless its details have a fraction. */
  public static boolean hasMarker(UUID fileHash) {
    return fileHash.getMostSignificantBits() >>> MARKER_SHIFT == MARKER
        && fileHash.getLeastSignificantBits() != 0;
  }

  public static boolean hasOtherAgent(Transfer transfer, long agentHash) {
    return hasOtherField(transfer, agentHash, AGENT_MASK);
  }

  public static boolean hasOtherRun(Transfer transfer, long runNumber) {
    return hasOtherField(transfer, runNumber, RUN_MASK);
  }

  /** Returns false for a transfer without the marker. */
  private static boolean hasOtherField(Transfer transfer, long value, long mask) {
    UUID fileHash = transfer.fileHash();
    return fileHash != null
        && hasMarker(fileHash)
        && ((fileHash.getMostSignificantBits() ^ value) & mask) != 0;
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
