package io.kestrel.protocol.entry;

import io.kestrel.protocol.codec.BigEndian;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.protocol.transfer.TransferLayout;
import io.kestrel.protocol.transfer.UetrLinks;
import java.util.ArrayList;
import java.util.List;

/**
 * The keys that an entry records. No key is recorded by two entries of one ledger. The methods
 * accept an entry of any kind, in bytes that were executed here or proved by a checkpoint.
 */
public final class EntryKeys {
  public static final int MAX_KEY_COUNT = 2;

  /** Receives the fields of a {@link TransferKey}. */
  @FunctionalInterface
  public interface Visitor {
    void visitKey(int bankId, long idHigh, long idLow);
  }

  private EntryKeys() {}

  /** Visits the keys of the entry at {@code entryOffset}, and returns their count. */
  public static int forEachKey(byte[] buffer, int entryOffset, Visitor visitor) {
    if (EntryLayout.getKind(buffer, entryOffset) != EntryKind.TRANSFER) {
      return 0;
    }
    int offset = EntryLayout.getTransferOffset(buffer, entryOffset);
    int bankId = BigEndian.getInt(buffer, offset - Integer.BYTES);
    if (TransferLayout.isPlain(buffer, offset)) {
      if (EntryLayout.isCreditCopy(buffer, offset)) {
        return 0;
      }
      visitor.visitKey(
          bankId,
          TransferLayout.getIdHigh(buffer, offset),
          TransferLayout.getIdLow(buffer, offset));
      return 1;
    }
    ResultCode result = EntryLayout.getResult(buffer, entryOffset);
    int keyCount = 0;
    for (int keyIndex = 0; keyIndex < TransferLayout.getKeyCount(buffer, offset); keyIndex++) {
      if (keyIndex != result.getDuplicateKeyIndex()) {
        visitKey(TransferLayout.getKey(buffer, offset, bankId, keyIndex), visitor);
        keyCount++;
      }
    }
    if (result == ResultCode.DUPLICATE_ALTERNATE_ID && TransferLayout.hasUetr(buffer, offset)) {
      ByteReader reader = new ByteReader(buffer, entryOffset, buffer.length - entryOffset);
      int linkIndex = ((TransferEntry) Entry.decode(reader)).uetrLinkIndex();
      if (linkIndex < UetrLinks.MAX_LINK_COUNT) {
        TransferKey alternateKey = TransferLayout.getKey(buffer, offset, bankId, 1);
        visitKey(UetrLinks.deriveLinkKey(alternateKey, linkIndex), visitor);
        keyCount++;
      }
    }
    if (result.isSuccess() && TransferLayout.getKind(buffer, offset).endsReservation()) {
      long position = TransferLayout.getReservationPosition(buffer, offset);
      visitKey(TransferKey.createReservationEndKey(position), visitor);
      keyCount++;
    }
    return keyCount;
  }

  public static int getKeyCount(byte[] buffer, int entryOffset) {
    return forEachKey(buffer, entryOffset, (bankId, idHigh, idLow) -> {});
  }

  public static List<TransferKey> listKeys(byte[] entry) {
    List<TransferKey> keys = new ArrayList<>(MAX_KEY_COUNT);
    forEachKey(
        entry, 0, (bankId, idHigh, idLow) -> keys.add(new TransferKey(bankId, idHigh, idLow)));
    return keys;
  }

  private static void visitKey(TransferKey key, Visitor visitor) {
    visitor.visitKey(key.bankId(), key.idHigh(), key.idLow());
  }
}
