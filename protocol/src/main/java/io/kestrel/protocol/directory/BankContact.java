package io.kestrel.protocol.directory;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.PublicKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What another bank needs to exchange messages with one bank.
 *
 * @param mailboxClusterId the region whose mailbox serves the bank, or {@link #NO_MAILBOX}
 * @param signingKeys indexed by key ID
 * @param encryptionKey null for a bank that receives no messages
 * @param acceptanceMillis the time in which the bank accepts or rejects a payment; 0 if it is paid
 *     at once
 */
public record BankContact(
    int bankId,
    int mailboxClusterId,
    List<SigningKey> signingKeys,
    @Nullable EncryptionKey encryptionKey,
    long acceptanceMillis)
    implements Encodable {
  public static final int NO_MAILBOX = -1;
  private static final int MAX_KEY_COUNT = 1024;

  /** A revoked key stays listed, so that earlier messages remain verifiable. */
  public record SigningKey(PublicKey publicKey, boolean revoked) implements Encodable {
    static SigningKey decode(ByteReader reader) {
      return new SigningKey(PublicKey.decode(reader), reader.readBoolean());
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.write(publicKey).writeBoolean(revoked);
    }
  }

  public BankContact {
    signingKeys = List.copyOf(signingKeys);
  }

  public static BankContact decode(ByteReader reader) {
    return new BankContact(
        reader.readNonNegativeInt("bankId"),
        reader.readInt(),
        reader.readList(MAX_KEY_COUNT, SigningKey::decode),
        reader.readOptional(EncryptionKey::decode),
        reader.readNonNegativeLong("acceptanceMillis"));
  }

  public @Nullable SigningKey findSigningKey(int keyId) {
    return keyId >= 0 && keyId < signingKeys.size() ? signingKeys.get(keyId) : null;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeInt(bankId).writeInt(mailboxClusterId).writeList(signingKeys);
    writer.writeOptional(encryptionKey).writeLong(acceptanceMillis);
  }
}
