package io.kestrel.protocol.receipt;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.directory.BankContact;
import io.kestrel.protocol.directory.MailboxEntry;
import java.util.List;

/**
 * States consecutive banks' contacts in a ledger of at least {@code minSize} entries. Both lists
 * are empty if the caller has {@code revision}.
 *
 * @param revision the hash of all mailboxes and contacts
 * @param mailboxes only in the first page
 * @param contacts from {@code firstIndex} on, in the order of admission
 */
public record ContactPage(
    int clusterId,
    long epoch,
    long minSize,
    Hash revision,
    int firstIndex,
    List<MailboxEntry> mailboxes,
    List<BankContact> contacts,
    boolean hasMore)
    implements Statement {
  public static final int VERSION = 1;

  /** A page ends with the contact that reaches this many signing keys. */
  public static final int MAX_KEY_COUNT = 1024;

  public ContactPage {
    mailboxes = List.copyOf(mailboxes);
    contacts = List.copyOf(contacts);
  }

  public static ContactPage decode(ByteReader reader) {
    reader.expectVersion("contact page", VERSION);
    return new ContactPage(
        reader.readShort(),
        reader.readNonNegativeLong("epoch"),
        reader.readNonNegativeLong("minSize"),
        Hash.decode(reader),
        reader.readNonNegativeInt("firstIndex"),
        reader.readList(MailboxEntry.MAX_MAILBOX_COUNT, MailboxEntry::decode),
        reader.readList(MAX_KEY_COUNT, BankContact::decode),
        reader.readBoolean());
  }

  @Override
  public Domain getDomain() {
    return Domain.CONTACT_PAGE;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(VERSION).writeShort(clusterId).writeLong(epoch).writeLong(minSize);
    writer.write(revision).writeInt(firstIndex).writeList(mailboxes).writeList(contacts);
    writer.writeBoolean(hasMore);
  }
}
