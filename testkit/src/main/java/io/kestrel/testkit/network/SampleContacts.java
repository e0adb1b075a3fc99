package io.kestrel.testkit.network;

import io.kestrel.client.message.DecryptionKeys;
import io.kestrel.protocol.command.ContactOperation;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.directory.EncryptionKey;
import io.kestrel.protocol.directory.MailboxEntry;
import io.kestrel.protocol.directory.SignedEncryptionKey;
import io.kestrel.testkit.fixture.SeededNetwork;
import java.io.IOException;
import java.util.List;

/** The mailboxes and encryption keys of a sample network, which derive from its seed. */
public record SampleContacts(SeededNetwork keys, SigningContext signing) {
  private static final int KEY_NUMBER = 1;

  public Operation createMailbox(int clusterId, String region, String address) {
    return new ContactOperation.SetMailbox(
        new MailboxEntry(
            clusterId,
            signing.scheme().derivePublicKey(keys.getMailboxKey(region)),
            List.of(address)));
  }

  public Operation createEncryptionKey(int bankId) {
    EncryptionKey key =
        DecryptionKeys.deriveEncryptionKey(KEY_NUMBER, keys.getEncryptionKey(bankId));
    return new ContactOperation.SetEncryptionKey(
        bankId,
        new SignedEncryptionKey(
            key,
            0,
            signing.sign(
                keys.getBankKey(bankId), Domain.ENCRYPTION_KEY, key.createSignedMessage(bankId))));
  }

  public void writeDecryptionKey(int bankId, DecryptionKeys target) throws IOException {
    target.writeKey(KEY_NUMBER, keys.getEncryptionKey(bankId));
  }
}
