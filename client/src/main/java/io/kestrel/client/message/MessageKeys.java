package io.kestrel.client.message;

import io.kestrel.protocol.api.MessageAddress;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKind;
import java.util.UUID;

/**
 * Derives the key under which a mailbox keeps a message. The recipient derives the same key from
 * the ledger's entry, and the sender's signature covers it, so a message fits no other entry.
 */
public final class MessageKeys {
  private static final int NOTICE_TAG = 0xFF;

  private MessageKeys() {}

  /** A reservation has the key of the payment, since a resend may be either. */
  public static UUID deriveForPayment(Transfer payment) {
    UUID fileHash = payment.fileHash();
    return deriveKey(
        new ByteWriter()
            .writeEnum(TransferKind.PAYMENT)
            .writeUuid(payment.id())
            .writeLong(payment.payerAccount())
            .writeLong(payment.payeeAccount())
            .writeLong(payment.amount())
            .writeString(payment.currency())
            .writeOptional(payment.detailsHash())
            .writeLong(fileHash == null ? 0 : fileHash.getLeastSignificantBits()));
  }

  /**
   * Returns the key of a commit, a rejection or a return. It covers what a resend must repeat, so a
   * conflicting resend has another key.
   *
   * @param reference that of a return, and otherwise empty
   */
  public static UUID deriveForFollowUp(TransferKind kind, UUID id, long amount, byte[] reference) {
    return deriveKey(
        new ByteWriter().writeEnum(kind).writeUuid(id).writeLong(amount).writeBytes(reference));
  }

  static UUID deriveForNotice(int senderBankId, int recipientBankId, byte[] content) {
    return deriveKey(
        new ByteWriter()
            .writeByte(NOTICE_TAG)
            .writeInt(senderBankId)
            .writeInt(recipientBankId)
            .writeBytes(content));
  }

  static MessageAddress createAddress(int senderBankId, UUID key) {
    return MessageAddress.newBuilder()
        .setSenderBankId(senderBankId)
        .setKeyHigh(key.getMostSignificantBits())
        .setKeyLow(key.getLeastSignificantBits())
        .build();
  }

  static UUID getKey(MessageAddress address) {
    return new UUID(address.getKeyHigh(), address.getKeyLow());
  }

  /** The result has UUID version 8, so it is never a UETR. */
  private static UUID deriveKey(ByteWriter input) {
    UUID hash =
        new ByteReader(Hash.compute(Domain.MESSAGE_KEY, input.takeBytes()).toBytes()).readUuid();
    return new UUID(
        (hash.getMostSignificantBits() & ~0xF000L) | 0x8000L, hash.getLeastSignificantBits());
  }
}
