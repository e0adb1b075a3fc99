package io.kestrel.client.mailbox;

import io.grpc.Metadata;
import io.kestrel.client.BankSigner;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import java.time.Duration;
import java.util.function.Function;

/**
 * Authenticates calls to one mailbox. The signature covers the identity key that the caller has
 * verified in TLS, so that mailbox can use it nowhere else.
 *
 * @param callerId a bank's ID, or the cluster ID of a mailbox
 */
public record MailboxLogin(
    boolean isMailbox, int callerId, int keyId, long issuedMillis, Signature signature)
    implements Encodable {
  public static final Metadata.Key<byte[]> HEADER =
      Metadata.Key.of("kestrel-login-bin", Metadata.BINARY_BYTE_MARSHALLER);

  /** How far {@code issuedMillis} may be from the mailbox's clock. */
  public static final Duration MAX_AGE = Duration.ofHours(1);

  private static final int VERSION = 1;

  /** {@code signer} signs its argument in the domain {@code MAILBOX_LOGIN}. */
  public static MailboxLogin create(
      boolean isMailbox,
      int callerId,
      int keyId,
      PublicKey mailboxKey,
      Function<Encodable, Signature> signer) {
    MailboxLogin unsigned =
        new MailboxLogin(
            isMailbox,
            callerId,
            keyId,
            System.currentTimeMillis(),
            Signature.fromBytes(new byte[Signature.SIZE]));
    return new MailboxLogin(
        isMailbox,
        callerId,
        keyId,
        unsigned.issuedMillis,
        signer.apply(unsigned.createSignedMessage(mailboxKey)));
  }

  public static MailboxLogin create(BankSigner signer, PublicKey mailboxKey) {
    return create(
        /* isMailbox= */ false,
        signer.getBankId(),
        signer.getKeyId(),
        mailboxKey,
        message -> signer.signMessage(Domain.MAILBOX_LOGIN, message));
  }

  public static MailboxLogin decode(ByteReader reader) {
    reader.expectVersion("mailbox login", VERSION);
    return new MailboxLogin(
        reader.readBoolean(),
        reader.readNonNegativeInt("callerId"),
        reader.readNonNegativeInt("keyId"),
        reader.readNonNegativeLong("issuedMillis"),
        Signature.decode(reader));
  }

  public Encodable createSignedMessage(PublicKey mailboxKey) {
    return writer -> encodeClaim(writer.write(mailboxKey));
  }

  private ByteWriter encodeClaim(ByteWriter writer) {
    return writer
        .writeByte(VERSION)
        .writeBoolean(isMailbox)
        .writeInt(callerId)
        .writeInt(keyId)
        .writeLong(issuedMillis);
  }

  @Override
  public void encode(ByteWriter writer) {
    encodeClaim(writer).write(signature);
  }
}
