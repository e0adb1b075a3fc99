package io.kestrel.client.message;

import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.api.MessageAddress;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.transfer.TransactionHashes;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKind;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * An entry of the bank's feed with its message. The recovery count and the position identify it.
 *
 * @param reservation the reservation that {@code receipt} ends, or null
 * @param senderBankId the other bank
 * @param content null unless {@code messageState} is {@code DELIVERED}
 * @param isKeyRevoked whether the key that signed the message has been revoked by now
 */
public record InboxItem(
    Kind kind,
    TransferReceipt receipt,
    @Nullable TransferReceipt reservation,
    int senderBankId,
    MessageState messageState,
    byte @Nullable [] content,
    boolean isKeyRevoked) {
  /** What the entry means for this bank. */
  public enum Kind {
    /** A settled payment, commit or leg to this bank. */
    PAYMENT,
    /** A settled return to this bank. */
    RETURN,
    /** A reservation for this bank to answer. No money has moved. */
    RESERVATION,
    /** The end of a reservation that has not credited this bank. */
    STATUS,
    /** A message that moves no money. */
    NOTICE
  }

  /** Whether the item has its message. A later read may find one that is not delivered now. */
  public enum MessageState {
    DELIVERED,
    /** The entry was made without a message, or this bank has no encryption key. */
    NONE,
    MISSING,
    /** The message is altered or forged, or this machine lacks its decryption key. */
    UNREADABLE,
    /** The sender has signed a message that contradicts the entry. */
    UNMATCHED
  }

  public long getPosition() {
    return receipt.getPosition();
  }

  /** Returns whether money has moved to this bank. Each payment has one such item. */
  public boolean isCredit() {
    return kind == Kind.PAYMENT || kind == Kind.RETURN;
  }

  /**
   * Returns the transfer that the message must describe: for a commit to this bank, the
   * reservation.
   */
  public Transfer getDescribedTransfer() {
    return (kind == Kind.PAYMENT && reservation != null ? reservation : receipt).getTransfer();
  }

  InboxItem withState(MessageState state) {
    return new InboxItem(kind, receipt, reservation, senderBankId, state, null, false);
  }

  InboxItem withMessage(Envelopes.OpenedMessage message) {
    return new InboxItem(
        kind,
        receipt,
        reservation,
        senderBankId,
        MessageState.DELIVERED,
        message.content(),
        message.isKeyRevoked());
  }

  InboxItem withReservation(TransferReceipt ended) {
    return new InboxItem(kind, receipt, ended, senderBankId, messageState, content, isKeyRevoked);
  }

  /** Returns the item of an entry of the feed of {@code bankId}, without a message, or null. */
  static @Nullable InboxItem findForEntry(TransferReceipt receipt, int bankId) {
    TransferEntry entry = receipt.getEntry();
    TransferKind transferKind = entry.transfer().getKind();
    boolean isPayee = entry.getPayeeBankId() == bankId;
    int senderBankId = isPayee ? entry.getPayerBankId() : entry.getPayeeBankId();
    Kind kind;
    if (entry.result() == ResultCode.OK && isPayee && !entry.hasCreditCopy()) {
      kind = transferKind == TransferKind.RETURN ? Kind.RETURN : Kind.PAYMENT;
    } else if (entry.result() == ResultCode.RESERVED && isPayee) {
      kind = Kind.RESERVATION;
    } else if (transferKind.endsReservation() && entry.result().isSuccess()) {
      kind = Kind.STATUS;
    } else {
      kind = Kind.NOTICE;
      senderBankId = NoticeRecorder.findSenderBankId(entry);
    }
    return senderBankId < 0
        ? null
        : new InboxItem(kind, receipt, null, senderBankId, MessageState.NONE, null, false);
  }

  /**
   * Returns where the mailbox keeps the message for {@code bankId}, or null if none is expected.
   */
  @Nullable MessageAddress findAddress(int bankId) {
    Transfer transfer = getDescribedTransfer();
    UUID key =
        switch (kind) {
          case PAYMENT, RESERVATION ->
              hasMessage(transfer) ? MessageKeys.deriveForPayment(transfer) : null;
          case RETURN -> deriveFollowUpKey(transfer);
          case STATUS ->
              transfer.getKind().isSubmittedByPayee() && receipt.getBankId() != bankId
                  ? deriveFollowUpKey(transfer)
                  : null;
          case NOTICE -> transfer.id();
        };
    return key == null ? null : MessageKeys.createAddress(senderBankId, key);
  }

  /** A reservation without a message is usually answered without one, so nothing waits for that. */
  boolean isMessageOptional() {
    return kind == Kind.STATUS && reservation != null && !hasMessage(reservation.getTransfer());
  }

  private static UUID deriveFollowUpKey(Transfer transfer) {
    return MessageKeys.deriveForFollowUp(
        transfer.getKind(),
        transfer.id(),
        transfer.amount(),
        transfer.getKind() == TransferKind.RETURN ? transfer.reference() : new byte[0]);
  }

  /** A row of a CSV file has a details hash too, and a file hash without the marker. */
  private static boolean hasMessage(Transfer payment) {
    UUID fileHash = payment.fileHash();
    return payment.detailsHash() != null
        && (fileHash == null || TransactionHashes.hasMarker(fileHash));
  }
}
