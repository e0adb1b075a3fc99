package io.kestrel.protocol.receipt;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.directory.DirectoryEntry;
import java.util.List;

/**
 * States consecutive entries of the directory in a ledger of at least {@code minSize} entries.
 *
 * @param revision the ledger's size after the directory's last change, or 0
 * @param entries from {@code firstBankId} on, in ascending order; none if the caller has {@code
 *     revision}
 */
public record DirectoryPage(
    int clusterId,
    long epoch,
    long minSize,
    long revision,
    int firstBankId,
    List<DirectoryEntry> entries,
    boolean hasMore)
    implements Statement {
  public static final int VERSION = 1;

  /** A page ends with the entry that reaches this many agents and accounts. */
  public static final int MAX_ITEM_COUNT = 1024;

  public DirectoryPage {
    entries = List.copyOf(entries);
  }

  public static DirectoryPage decode(ByteReader reader) {
    reader.expectVersion("directory page", VERSION);
    return new DirectoryPage(
        reader.readShort(),
        reader.readNonNegativeLong("epoch"),
        reader.readNonNegativeLong("minSize"),
        reader.readNonNegativeLong("revision"),
        reader.readNonNegativeInt("firstBankId"),
        reader.readList(MAX_ITEM_COUNT, DirectoryEntry::decode),
        reader.readBoolean());
  }

  @Override
  public Domain getDomain() {
    return Domain.DIRECTORY_PAGE;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(VERSION).writeShort(clusterId).writeLong(epoch).writeLong(minSize);
    writer.writeLong(revision).writeInt(firstBankId).writeList(entries).writeBoolean(hasMore);
  }
}
