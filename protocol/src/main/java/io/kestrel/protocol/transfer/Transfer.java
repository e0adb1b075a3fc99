package io.kestrel.protocol.transfer;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * An instruction to move money. It has the same bytes in a request and in a ledger entry; {@link
 * TransferLayout} reads them without allocating.
 *
 * @param id any 128 bits, unique for the submitting bank
 * @param amount in minor units of {@code currency}
 * @param currency three letters A-Z
 * @param reference identifiers or a salted hash of the payment message, never personal data
 */
public record Transfer(
    UUID id, long payerAccount, long payeeAccount, long amount, String currency, byte[] reference)
    implements Encodable {
  public static final int MAX_REFERENCE_BYTES = 140;

  public Transfer {
    requireNonNull(id, "id");
    CurrencyCodes.validate(currency);
    if (reference.length > MAX_REFERENCE_BYTES) {
      throw new IllegalArgumentException(
          "reference has %d bytes, expected at most %d"
              .formatted(reference.length, MAX_REFERENCE_BYTES));
    }
    reference = reference.clone();
  }

  public static Transfer decode(ByteReader reader) {
    int offset = reader.getOffset();
    TransferLayout.skipValidated(reader);
    return TransferLayout.readTransfer(reader.getBuffer(), offset);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeLong(id.getMostSignificantBits()).writeLong(id.getLeastSignificantBits());
    writer.writeLong(payerAccount).writeLong(payeeAccount).writeLong(amount);
    for (int index = 0; index < CurrencyCodes.SIZE; index++) {
      writer.writeByte(currency.charAt(index));
    }
    writer.writeByte(reference.length).writeRaw(reference);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Transfer transfer
        && id.equals(transfer.id)
        && payerAccount == transfer.payerAccount
        && payeeAccount == transfer.payeeAccount
        && amount == transfer.amount
        && currency.equals(transfer.currency)
        && Arrays.equals(reference, transfer.reference);
  }

  @Override
  public int hashCode() {
    return id.hashCode();
  }

  @Override
  public String toString() {
    return "Transfer[id=%s, payerAccount=%d, payeeAccount=%d, amount=%d, currency=%s]"
        .formatted(id, payerAccount, payeeAccount, amount, currency);
  }
}
