package io.kestrel.protocol.transfer;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import java.util.UUID;

/**
 * A transfer ID with the bank that scopes it: the unit of at-most-once recording. A negative {@code
 * bankId} marks a key that the ledger derives, with which no bank's ID can collide.
 */
public record TransferKey(int bankId, long idHigh, long idLow)
    implements Comparable<TransferKey>, Encodable {
  /**
   * Returns the key of the return with {@code returnIndex} by the original's payee {@code bankId}.
   */
  public static TransferKey createReturnKey(int bankId, long originalPosition, int returnIndex) {
    return new TransferKey(~bankId, originalPosition, returnIndex);
  }

  /** Returns the key of the commit, rejection or expiry that ended a reservation. */
  public static TransferKey createReservationEndKey(long reservationPosition) {
    return new TransferKey(-1, reservationPosition, -1);
  }

  public static TransferKey decode(ByteReader reader) {
    return new TransferKey(reader.readInt(), reader.readLong(), reader.readLong());
  }

  public static TransferKey create(int bankId, UUID id) {
    return new TransferKey(bankId, id.getMostSignificantBits(), id.getLeastSignificantBits());
  }

  /** Returns a 64-bit hash. {@code seed} is secret, or banks could choose IDs that collide. */
  public static long computeHash(long seed, long bankId, long idHigh, long idLow) {
    return mixBits(mixBits(mixBits(seed ^ bankId) ^ idHigh) ^ idLow);
  }

  /** The finalizer of SplitMix64. */
  private static long mixBits(long value) {
    long bits = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    return bits ^ (bits >>> 31);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeInt(bankId).writeLong(idHigh).writeLong(idLow);
  }

  /** Banks choose IDs, so hash maps need this order to stay fast under chosen collisions. */
  @Override
  public int compareTo(TransferKey other) {
    if (bankId != other.bankId) {
      return Integer.compare(bankId, other.bankId);
    }
    return idHigh != other.idHigh
        ? Long.compareUnsigned(idHigh, other.idHigh)
        : Long.compareUnsigned(idLow, other.idLow);
  }
}
