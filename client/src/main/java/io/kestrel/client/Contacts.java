package io.kestrel.client;

import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.directory.BankContact;
import io.kestrel.protocol.directory.EncryptionKey;
import io.kestrel.protocol.directory.MailboxEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The regions' mailboxes and the banks' keys for messages. Immutable. */
public final class Contacts {
  public static final Contacts EMPTY = new Contacts(Hash.ZERO, List.of(), List.of());

  private final Hash revision;
  private final List<MailboxEntry> mailboxes;
  private final List<BankContact> contacts;
  private final Map<Integer, BankContact> contactsByBankId = new HashMap<>();

  public Contacts(Hash revision, List<MailboxEntry> mailboxes, List<BankContact> contacts) {
    this.revision = revision;
    this.mailboxes = List.copyOf(mailboxes);
    this.contacts = List.copyOf(contacts);
    contacts.forEach(contact -> contactsByBankId.put(contact.bankId(), contact));
  }

  public Hash getRevision() {
    return revision;
  }

  public List<MailboxEntry> listMailboxes() {
    return mailboxes;
  }

  /** Returns all banks in the order of admission, or none if the network uses no messages. */
  public List<BankContact> listContacts() {
    return contacts;
  }

  public Optional<BankContact> findContact(int bankId) {
    return Optional.ofNullable(contactsByBankId.get(bankId));
  }

  public Optional<EncryptionKey> findEncryptionKey(int bankId) {
    return findContact(bankId).map(BankContact::encryptionKey);
  }

  public Optional<BankContact.SigningKey> findSigningKey(int bankId, int keyId) {
    return findContact(bankId).map(contact -> contact.findSigningKey(keyId));
  }

  /** Returns the mailbox that takes the messages of {@code bankId}, and keeps those to it. */
  public Optional<MailboxEntry> findMailbox(int bankId) {
    return findContact(bankId)
        .flatMap(
            contact ->
                mailboxes.stream()
                    .filter(mailbox -> mailbox.clusterId() == contact.mailboxClusterId())
                    .findAny());
  }
}
