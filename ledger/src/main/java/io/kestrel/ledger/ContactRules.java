package io.kestrel.ledger;

import io.kestrel.protocol.command.ContactOperation;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.directory.EncryptionKey;
import io.kestrel.protocol.directory.MailboxEntry;
import io.kestrel.protocol.directory.SignedEncryptionKey;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.membership.HostPort;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Applies the {@link ContactOperation}s of one command. */
record ContactRules(
    SigningContext signing,
    ContactTable contacts,
    Governance governance,
    IntFunction<Bank> requireBank) {
  void applyOperation(ContactOperation operation) {
    switch (operation) {
      case ContactOperation.SetEncryptionKey change ->
          setEncryptionKey(requireBank.apply(change.bankId()), change.signedKey());
      case ContactOperation.SetAcceptanceTime(int bankId, long acceptanceMillis) -> {
        ContactTable.BankSettings settings =
            contacts.getSettings(requireBank.apply(bankId).bankId());
        contacts.putSettings(
            new ContactTable.BankSettings(
                bankId, settings.lastKeyNumber(), settings.key(), acceptanceMillis));
      }
      case ContactOperation.SetMailbox(MailboxEntry mailbox) -> setMailbox(mailbox);
      case ContactOperation.RemoveMailbox(int clusterId) -> contacts.removeMailbox(clusterId);
    }
  }

  private void setEncryptionKey(Bank bank, @Nullable SignedEncryptionKey signedKey) {
    ContactTable.BankSettings settings = contacts.getSettings(bank.bankId());
    EncryptionKey key =
        signedKey == null ? null : verifyKey(bank, signedKey, settings.lastKeyNumber());
    contacts.putSettings(
        new ContactTable.BankSettings(
            bank.bankId(),
            key == null ? settings.lastKeyNumber() : key.number(),
            key,
            settings.acceptanceMillis()));
  }

  private EncryptionKey verifyKey(Bank bank, SignedEncryptionKey signedKey, int lastKeyNumber) {
    EncryptionKey key = signedKey.key();
    PublicKey signingKey = bank.findKey(signedKey.signingKeyId());
    if (signingKey == null
        || bank.isKeyRevoked(signedKey.signingKeyId())
        || !signing.verify(
            signingKey,
            Domain.ENCRYPTION_KEY,
            key.createSignedMessage(bank.bankId()),
            signedKey.signature())) {
      throw new CommandRejection(
          ResultCode.INVALID_KEY,
          "the encryption key is not signed by an unrevoked keyId=%d of bankId=%d in this network",
          signedKey.signingKeyId(),
          bank.bankId());
    }
    if (key.number() <= lastKeyNumber) {
      throw new CommandRejection(
          ResultCode.KEY_IN_USE,
          "the encryption key has number=%d, expected above %d; have the bank create a new key",
          key.number(),
          lastKeyNumber);
    }
    return key;
  }

  private void setMailbox(MailboxEntry mailbox) {
    governance.requireCluster(mailbox.clusterId()).requireStatus(ClusterStatus.ACTIVE);
    CommandRejection.requireValidKey(signing.scheme(), mailbox.identityKey());
    for (String address : mailbox.addresses()) {
      String defect = HostPort.parse(address).findConnectionDefect();
      if (defect != null) {
        throw new CommandRejection(ResultCode.INVALID_ADDRESS, "address=%s: %s", address, defect);
      }
    }
    contacts.putMailbox(mailbox);
  }
}
