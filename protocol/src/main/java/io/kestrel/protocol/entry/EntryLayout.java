package io.kestrel.protocol.entry;

import io.kestrel.protocol.codec.BigEndian;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.protocol.transfer.TransferLayout;

/**
 * Writes the prefix of an {@link Entry}, and reads fields from an entry's bytes without allocating.
 * The readers expect bytes that are known to be an entry: executed here, or proved by a checkpoint.
 */
public final class EntryLayout {
  private static final int KIND_OFFSET = 1;
  private static final int CLUSTER_ID_OFFSET = 2;
  private static final int EPOCH_OFFSET = 4;

  private EntryLayout() {}

  static void writePrefix(ByteWriter writer, EntryKind kind, EntryOrigin origin) {
    writer.writeByte(Entry.VERSION).writeByte(kind.getTag()).write(origin);
  }

  /** Writes the bytes before the transfer, which all entries of a request share. */
  public static void writeTransferPrefix(ByteWriter writer, EntryOrigin origin, int bankId) {
    writePrefix(writer, EntryKind.TRANSFER, origin);
    writer.writeInt(bankId);
  }

  public static EntryKind getKind(byte[] entry) {
    return getKind(entry, 0);
  }

  public static EntryKind getKind(byte[] buffer, int entryOffset) {
    return EntryKind.getByTag(buffer[entryOffset + KIND_OFFSET] & 0xff);
  }

  public static int getClusterId(byte[] entry) {
    return getClusterId(entry, 0);
  }

  public static int getClusterId(byte[] buffer, int entryOffset) {
    int offset = entryOffset + CLUSTER_ID_OFFSET;
    return (buffer[offset] & 0xff) << 8 | (buffer[offset + 1] & 0xff);
  }

  /** Returns the submitting bank of a transfer entry. */
  public static int getBankId(byte[] entry) {
    return BigEndian.getInt(entry, getTransferOffset(entry) - Integer.BYTES);
  }

  /** Returns where the transfer of a transfer entry starts, for {@link TransferLayout}. */
  public static int getTransferOffset(byte[] entry) {
    return getTransferOffset(entry, 0);
  }

  public static int getTransferOffset(byte[] buffer, int entryOffset) {
    int timestampOffset = skipVarLong(buffer, entryOffset + EPOCH_OFFSET);
    return skipVarLong(buffer, timestampOffset) + Integer.BYTES;
  }

  /** Returns the result of the transfer entry at {@code entryOffset}. */
  public static ResultCode getResult(byte[] buffer, int entryOffset) {
    int offset = getTransferOffset(buffer, entryOffset);
    return getResultAt(buffer, getResultOffset(buffer, offset));
  }

  /** Returns {@link TransferLinks#payeeBankId} of a transfer entry. */
  public static int getPayeeBankId(byte[] entry) {
    return decodeLinks(entry).payeeBankId();
  }

  /** Returns {@link TransferEntry#isInFeed} of an entry of any kind. */
  public static boolean isInFeed(byte[] entry, int bankId) {
    return getKind(entry) == EntryKind.TRANSFER
        && (getBankId(entry) == bankId
            ? !isCreditCopy(entry, getTransferOffset(entry))
            : getPayeeBankId(entry) == bankId);
  }

  /**
   * Returns {@link TransferEntry#isCreditCopy} of the entry whose transfer is at {@code
   * transferOffset}.
   */
  static boolean isCreditCopy(byte[] buffer, int transferOffset) {
    int resultOffset = getResultOffset(buffer, transferOffset);
    return buffer[resultOffset] == ResultCode.OK.getNumber()
        && !isInPayerStatement(buffer, resultOffset);
  }

  /** Returns where the result follows the transfer at {@code transferOffset} of an entry. */
  public static int getResultOffset(byte[] buffer, int transferOffset) {
    return transferOffset + TransferLayout.getSize(buffer, transferOffset);
  }

  public static ResultCode getResultAt(byte[] buffer, int resultOffset) {
    return ResultCode.getByNumber(buffer[resultOffset] & 0xff);
  }

  public static boolean isInPayerStatement(byte[] buffer, int resultOffset) {
    return buffer[resultOffset + 1] != TransferLinks.UNLINKED;
  }

  public static boolean isInPayeeStatement(byte[] buffer, int resultOffset) {
    return buffer[skipVarLong(buffer, resultOffset + 1)] != TransferLinks.UNLINKED;
  }

  /** Returns the links of a transfer entry. */
  public static TransferLinks decodeLinks(byte[] entry) {
    int transferOffset = getTransferOffset(entry);
    int linksOffset = transferOffset + TransferLayout.getSize(entry, transferOffset) + 1;
    ByteReader reader = new ByteReader(entry, linksOffset, entry.length - linksOffset);
    return TransferLinks.decode(reader, getBankId(entry));
  }

  /**
   * Returns the bank and the ID of a transfer entry. {@link EntryKeys} has the keys that it
   * records.
   */
  public static TransferKey getTransferKey(byte[] entry) {
    return getTransferKey(entry, 0);
  }

  public static TransferKey getTransferKey(byte[] buffer, int entryOffset) {
    int offset = getTransferOffset(buffer, entryOffset);
    return new TransferKey(
        BigEndian.getInt(buffer, offset - Integer.BYTES),
        TransferLayout.getIdHigh(buffer, offset),
        TransferLayout.getIdLow(buffer, offset));
  }

  private static int skipVarLong(byte[] entry, int offset) {
    int lastOffset = offset;
    while (entry[lastOffset] < 0) {
      lastOffset++;
    }
    return lastOffset + 1;
  }
}
