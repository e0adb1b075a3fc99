package io.kestrel.client.message;

import io.kestrel.client.BankSigner;
import io.kestrel.client.Contacts;
import io.kestrel.client.KestrelException;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.client.mailbox.MailboxConnection;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.MessageAddress;
import io.kestrel.protocol.api.SealedMessage;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.directory.BankContact;
import io.kestrel.protocol.directory.EncryptionKey;
import io.kestrel.protocol.genesis.Genesis;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.hpke.HPKE;
import org.bouncycastle.crypto.hpke.HPKEContextWithEncapsulation;
import org.jspecify.annotations.Nullable;

/**
 * Signs a message, and then encrypts it with HPKE (RFC 9180) in base mode: X25519, HKDF-SHA256 and
 * ChaCha20-Poly1305. The signature and the encryption both cover the sender, the recipient and the
 * message's key.
 */
final class Envelopes {
  private static final int VERSION = 1;
  private static final int X25519_KEY_BYTES = 32;
  private static final byte[] NO_ASSOCIATED_DATA = {};

  /** A message whose sender's signature is verified. */
  record OpenedMessage(byte[] content, long sentMillis, boolean isKeyRevoked) {}

  /** An instance has mutable state. */
  private static final ThreadLocal<HPKE> CIPHER =
      ThreadLocal.withInitial(
          () ->
              new HPKE(
                  HPKE.mode_base,
                  HPKE.kem_X25519_SHA256,
                  HPKE.kdf_HKDF_SHA256,
                  HPKE.aead_CHACHA20_POLY1305));

  private Envelopes() {}

  static AsymmetricCipherKeyPair deriveKeyPair(PrivateKey seed) {
    return CIPHER.get().deriveKeyPair(seed.getSeed());
  }

  static byte[] encodePublicKey(AsymmetricCipherKeyPair keyPair) {
    return CIPHER.get().serializePublicKey(keyPair.getPublic());
  }

  /** Throws {@link KestrelException} if the signer fails, or {@code recipientKey} has low order. */
  static byte[] sealMessage(
      BankSigner signer,
      int recipientBankId,
      EncryptionKey recipientKey,
      MessageAddress address,
      byte[] content) {
    byte[] header = encodeHeader(address, recipientBankId);
    long sentMillis = System.currentTimeMillis();
    byte[] plaintext =
        new ByteWriter(content.length + 128)
            .write(signer.getSigning().networkId())
            .writeInt(signer.getKeyId())
            .writeLong(sentMillis)
            .writeBytes(content)
            .write(
                signer.signMessage(
                    Domain.BANK_MESSAGE, createSignedMessage(header, sentMillis, content)))
            .takeBytes();
    byte[] publicKey = recipientKey.toPublicKeyBytes();
    HPKE cipher = CIPHER.get();
    try {
      HPKEContextWithEncapsulation context =
          cipher.setupBaseS(cipher.deserializePublicKey(publicKey), header);
      return new ByteWriter(plaintext.length + 128)
          .writeByte(VERSION)
          .writeRaw(publicKey)
          .writeRaw(context.getEncapsulation())
          .writeBytes(context.seal(NO_ASSOCIATED_DATA, plaintext))
          .takeBytes();
    } catch (InvalidCipherTextException | IllegalStateException exception) {
      throw new KestrelException(
          Failures.create(
              ErrorCode.UNREACHABLE,
              "the encryption key of bankId=%d is unusable: %s"
                  .formatted(recipientBankId, exception.getMessage())));
    }
  }

  /** Returns null unless {@code message} is from its sender to the bank of {@code recipient}. */
  static @Nullable OpenedMessage openMessage(
      BankSigner recipient, DecryptionKeys keys, Contacts contacts, SealedMessage message) {
    byte[] header = encodeHeader(message.getAddress(), recipient.getBankId());
    try {
      ByteReader envelope = new ByteReader(message.getEnvelope().toByteArray());
      envelope.expectVersion("envelope", VERSION);
      AsymmetricCipherKeyPair keyPair = keys.findKeyPair(envelope.readRaw(X25519_KEY_BYTES));
      if (keyPair == null) {
        return null;
      }
      ByteReader plaintext =
          new ByteReader(
              CIPHER
                  .get()
                  .setupBaseR(envelope.readRaw(X25519_KEY_BYTES), keyPair, header)
                  .open(
                      NO_ASSOCIATED_DATA,
                      envelope.readBytes(MailboxConnection.MAX_ENVELOPE_BYTES)));
      Hash networkId = Hash.decode(plaintext);
      BankContact.SigningKey key =
          contacts
              .findSigningKey(message.getAddress().getSenderBankId(), plaintext.readInt())
              .orElse(null);
      long sentMillis = plaintext.readLong();
      byte[] content = plaintext.readBytes(Messenger.MAX_MESSAGE_BYTES);
      // A recovery keeps payments, whose messages were signed for the earlier network.
      return key != null
              && recipient.getGenesis().listLineage().stream()
                  .map(Genesis::getNetworkId)
                  .anyMatch(networkId::equals)
              && new SigningContext(recipient.getSigning().scheme(), networkId)
                  .verify(
                      key.publicKey(),
                      Domain.BANK_MESSAGE,
                      createSignedMessage(header, sentMillis, content),
                      Signature.decode(plaintext))
          ? new OpenedMessage(content, sentMillis, key.revoked())
          : null;
    } catch (InvalidCipherTextException | RuntimeException exception) {
      // The library reports short input and keys of low order with several unchecked exceptions.
      return null;
    }
  }

  private static byte[] encodeHeader(MessageAddress address, int recipientBankId) {
    return new ByteWriter()
        .writeByte(VERSION)
        .writeInt(address.getSenderBankId())
        .writeInt(recipientBankId)
        .writeUuid(MessageKeys.getKey(address))
        .takeBytes();
  }

  /** Has the content's hash, since a hardware module limits the size of its input. */
  private static Encodable createSignedMessage(byte[] header, long sentMillis, byte[] content) {
    return writer ->
        writer
            .writeRaw(header)
            .writeLong(sentMillis)
            .write(Hash.compute(Domain.BANK_MESSAGE, content));
  }
}
