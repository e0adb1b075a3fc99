package io.kestrel.protocol.transfer;

import io.kestrel.protocol.codec.BigEndian;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.Sha256;
import java.util.UUID;

/**
 * The keys that lead from an alternate ID to the duplicate entries that added a UETR to it. Those
 * entries are numbered from 0, and each records the link with its number.
 */
public final class UetrLinks {
  /** An entry with this many predecessors, or more, has this number and records no link. */
  public static final int MAX_LINK_COUNT = 16;

  /** Negative, so that no link key is a return's key. The lowest byte is the link's number. */
  private static final long ID_PREFIX = 0xff55_4554_524c_4b00L;

  private UetrLinks() {}

  public static int readLinkIndex(ByteReader reader) {
    int linkIndex = reader.readByte();
    if (linkIndex > MAX_LINK_COUNT) {
      throw new DecodeException(
          "uetrLinkIndex=%d, expected at most %d".formatted(linkIndex, MAX_LINK_COUNT));
    }
    return linkIndex;
  }

  /** Returns the ID under which a look-up finds the link. Two alternate IDs may share it. */
  public static UUID deriveLinkId(UUID alternateId, int linkIndex) {
    byte[] hash =
        Sha256.getThreadDigest().digest(new ByteWriter(16).writeUuid(alternateId).toByteArray());
    return new UUID(ID_PREFIX + linkIndex, BigEndian.getLong(hash, 0));
  }

  /**
   * Returns the ID under which a client records the corrected resend of {@code uetr}, whose own
   * entry has other content than the payment.
   */
  public static UUID deriveCorrectionId(UUID uetr) {
    byte[] hash =
        Sha256.getThreadDigest()
            .digest(new ByteWriter(24).writeLong(ID_PREFIX).writeUuid(uetr).toByteArray());
    return new ByteReader(hash).readUuid();
  }

  /** Returns the link's key, which is outside the namespace of the bank's own IDs. */
  public static TransferKey deriveLinkKey(TransferKey alternateKey, int linkIndex) {
    UUID alternateId = new UUID(alternateKey.idHigh(), alternateKey.idLow());
    return TransferKey.create(~alternateKey.bankId(), deriveLinkId(alternateId, linkIndex));
  }

  /** Returns the key of the link after {@code linkKey}. */
  public static TransferKey getNextLinkKey(TransferKey linkKey) {
    return new TransferKey(linkKey.bankId(), linkKey.idHigh() + 1, linkKey.idLow());
  }

  /** Returns the key that an ID in a look-up of {@code bankId} stands for. */
  public static TransferKey createLookupKey(int bankId, long idHigh, long idLow) {
    return new TransferKey(isLinkId(idHigh) ? ~bankId : bankId, idHigh, idLow);
  }

  /** Returns whether a look-up takes an ID with the upper 64 bits {@code idHigh} for a link's. */
  public static boolean isLinkId(long idHigh) {
    return idHigh >= ID_PREFIX && idHigh < ID_PREFIX + MAX_LINK_COUNT;
  }
}
