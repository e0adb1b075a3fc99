package io.kestrel.paymentfiles;

import io.kestrel.client.PaymentKeys;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A file's own names for a payment, which the result repeats and the ledger never sees. */
public sealed interface Identifiers extends Encodable {
  int MAX_TEXT_BYTES = 256;

  /** {@code id} is empty in a {@code --batch}. */
  record CsvRow(String id) implements Identifiers {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeBoolean(true).writeString(id);
    }
  }

  /** The {@code PmtId} of a pacs.008 transaction. A missing element is empty. */
  record Transaction(String instructionId, String endToEndId, String transactionId, String uetr)
      implements Identifiers {
    public @Nullable UUID findUetr() {
      return PaymentKeys.findUuid(uetr);
    }

    public @Nullable UUID findTransactionKey() {
      return transactionId.isEmpty() ? null : PaymentKeys.deriveFromTransactionId(transactionId);
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeBoolean(false).writeString(instructionId).writeString(endToEndId);
      writer.writeString(transactionId).writeString(uetr);
    }
  }

  static Identifiers decode(ByteReader reader) {
    return reader.readBoolean()
        ? new CsvRow(reader.readString(MAX_TEXT_BYTES))
        : new Transaction(
            reader.readString(MAX_TEXT_BYTES),
            reader.readString(MAX_TEXT_BYTES),
            reader.readString(MAX_TEXT_BYTES),
            reader.readString(MAX_TEXT_BYTES));
  }
}
