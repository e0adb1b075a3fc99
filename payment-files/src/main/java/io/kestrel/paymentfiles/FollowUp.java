package io.kestrel.paymentfiles;

import io.kestrel.client.TransferReceipt;
import io.kestrel.command.Amounts;
import io.kestrel.paymentfiles.iso20022.Route;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.transfer.Transfer;
import org.jspecify.annotations.Nullable;

/**
 * A transaction of a pacs.004, a pacs.028 or a pacs.002, each of which refers to an original
 * payment.
 *
 * @param ids those of the original
 * @param position the original's clearing system reference, or {@link Entry#NO_POSITION}
 * @param route that of the original, if it was made to this bank
 * @param originalAmount null unless the transaction repeats it
 * @param returnedAmount null except in a pacs.004
 * @param returnId the {@code RtrId}, or empty
 * @param code the reason code of a pacs.004 or the status of a pacs.002, or empty
 * @param timeError empty unless a date or time is in the future in this machine's time zone, but
 *     not in all. The transaction is then valid only as a resend.
 * @param documentOffset that of its message in the {@link DocumentSpool}
 */
record FollowUp(
    Identifiers.Transaction ids,
    long position,
    Route route,
    @Nullable Amount originalAmount,
    @Nullable Amount returnedAmount,
    String returnId,
    String code,
    String timeError,
    long documentOffset)
    implements Encodable {
  static final String REJECTION_CODE = "RJCT";
  private static final int MAX_ERROR_BYTES = 1024;

  record Amount(long minorUnits, String currency) implements Encodable {
    static Amount decode(ByteReader reader) {
      return new Amount(reader.readLong(), reader.readString(Identifiers.MAX_TEXT_BYTES));
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeLong(minorUnits).writeString(currency);
    }

    @Override
    public String toString() {
      return Amounts.format(minorUnits, currency) + " " + currency;
    }
  }

  static FollowUp decode(ByteReader reader) {
    return new FollowUp(
        (Identifiers.Transaction) Identifiers.decode(reader),
        reader.readLong(),
        Route.decode(reader),
        reader.readOptional(Amount::decode),
        reader.readOptional(Amount::decode),
        reader.readString(Identifiers.MAX_TEXT_BYTES),
        reader.readString(Identifiers.MAX_TEXT_BYTES),
        reader.readString(MAX_ERROR_BYTES),
        reader.readLong());
  }

  boolean isRejection() {
    return code.equals(REJECTION_CODE);
  }

  FollowUp withoutPosition() {
    return new FollowUp(
        ids,
        Entry.NO_POSITION,
        route,
        originalAmount,
        returnedAmount,
        returnId,
        code,
        timeError,
        documentOffset);
  }

  FollowUp withDocument(long offset) {
    return new FollowUp(
        ids, position, route, originalAmount, returnedAmount, returnId, code, timeError, offset);
  }

  /** Returns null unless this transaction states another amount than {@code original} has. */
  @Nullable String findAmountMismatch(TransferReceipt original) {
    Transfer transfer = original.getTransfer();
    Amount actual = new Amount(transfer.amount(), transfer.currency());
    return originalAmount == null
            || !transfer.getKind().hasAccounts()
            || originalAmount.equals(actual)
        ? null
        : "the original's amount is stated as %s, but the payment at position=%d has %s"
            .formatted(originalAmount, original.getPosition(), actual);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .write(ids)
        .writeLong(position)
        .write(route)
        .writeOptional(originalAmount)
        .writeOptional(returnedAmount)
        .writeString(returnId)
        .writeString(code)
        .writeString(timeError)
        .writeLong(documentOffset);
  }
}
