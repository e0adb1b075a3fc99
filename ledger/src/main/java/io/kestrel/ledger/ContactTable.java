package io.kestrel.ledger;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.directory.BankContact;
import io.kestrel.protocol.directory.EncryptionKey;
import io.kestrel.protocol.directory.MailboxEntry;
import io.kestrel.protocol.genesis.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The regions' mailboxes, and the banks' settings for messages. */
public final class ContactTable {
  /** {@code lastKeyNumber} outlasts a removal, so that no signed key can be listed twice. */
  record BankSettings(
      int bankId, int lastKeyNumber, @Nullable EncryptionKey key, long acceptanceMillis)
      implements Encodable {
    static BankSettings decode(ByteReader reader) {
      return new BankSettings(
          reader.readInt(),
          reader.readInt(),
          reader.readOptional(EncryptionKey::decode),
          reader.readLong());
    }

    @Override
    public void encode(ByteWriter writer) {
      writer
          .writeInt(bankId)
          .writeInt(lastKeyNumber)
          .writeOptional(key)
          .writeLong(acceptanceMillis);
    }
  }

  /** The immutable content of a table. */
  public static final class Image implements Encodable {
    static final Image EMPTY = new Image(List.of(), List.of());

    private final List<MailboxEntry> mailboxes;
    private final List<BankSettings> settings;

    private Image(List<MailboxEntry> mailboxes, List<BankSettings> settings) {
      this.mailboxes = mailboxes;
      this.settings = settings;
    }

    static Image decode(ByteReader reader) {
      return new Image(
          reader.readList(MailboxEntry.MAX_MAILBOX_COUNT, MailboxEntry::decode),
          reader.readList(Registry.MAX_BANK_COUNT, BankSettings::decode));
    }

    boolean isEmpty() {
      return mailboxes.isEmpty() && settings.isEmpty();
    }

    /** Returns the mailboxes in ascending order of cluster ID. */
    public List<MailboxEntry> listMailboxes() {
      return mailboxes;
    }

    /**
     * Returns a contact for each of {@code banks}, or none while the table is empty. A bank whose
     * region has no mailbox uses that of the first region of {@code topology} that has one.
     */
    public List<BankContact> listContacts(List<Bank> banks, Topology topology) {
      if (isEmpty()) {
        return List.of();
      }
      Map<Integer, BankSettings> settingsByBankId = new HashMap<>();
      settings.forEach(entry -> settingsByBankId.put(entry.bankId(), entry));
      List<Integer> clusterIds =
          mailboxes.stream()
              .map(MailboxEntry::clusterId)
              .filter(topology.clusterIds()::contains)
              .toList();
      int defaultClusterId = clusterIds.isEmpty() ? BankContact.NO_MAILBOX : clusterIds.getFirst();
      List<BankContact> contacts = new ArrayList<>();
      for (Bank bank : banks) {
        BankSettings entry =
            settingsByBankId.getOrDefault(bank.bankId(), createDefaults(bank.bankId()));
        contacts.add(
            new BankContact(
                bank.bankId(),
                clusterIds.contains(bank.homeClusterId()) ? bank.homeClusterId() : defaultClusterId,
                bank.keys().stream()
                    .map(key -> new BankContact.SigningKey(key.publicKey(), key.revoked()))
                    .toList(),
                entry.key(),
                entry.acceptanceMillis()));
      }
      return contacts;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeList(mailboxes).writeList(settings);
    }
  }

  private final NavigableMap<Integer, MailboxEntry> mailboxesByClusterId = new TreeMap<>();
  private final NavigableMap<Integer, BankSettings> settingsByBankId = new TreeMap<>();

  /** The result of {@link #capture}, or null after a change. */
  private @Nullable Image image = Image.EMPTY;

  ContactTable() {}

  private static BankSettings createDefaults(int bankId) {
    return new BankSettings(bankId, 0, null, 0);
  }

  BankSettings getSettings(int bankId) {
    return settingsByBankId.getOrDefault(bankId, createDefaults(bankId));
  }

  void putSettings(BankSettings settings) {
    image = null;
    settingsByBankId.put(settings.bankId(), settings);
  }

  void putMailbox(MailboxEntry mailbox) {
    image = null;
    mailboxesByClusterId.put(mailbox.clusterId(), mailbox);
    CommandRejection.requireCapacity(
        "mailboxCount", mailboxesByClusterId.size(), MailboxEntry.MAX_MAILBOX_COUNT);
  }

  void removeMailbox(int clusterId) {
    image = null;
    mailboxesByClusterId.remove(clusterId);
  }

  /** Returns the same instance until the table changes. */
  Image capture() {
    if (image == null) {
      image =
          new Image(
              List.copyOf(mailboxesByClusterId.values()), List.copyOf(settingsByBankId.values()));
    }
    return image;
  }

  void restore(Image source) {
    mailboxesByClusterId.clear();
    settingsByBankId.clear();
    source.mailboxes.forEach(this::putMailbox);
    source.settings.forEach(this::putSettings);
    image = source;
  }
}
