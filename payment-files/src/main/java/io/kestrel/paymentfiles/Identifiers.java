package io.kestrel.paymentfiles;

import io.kestrel.client.PaymentKeys;
import io.kestrel.client.UuidSpellings;
import io.kestrel.paymentfiles.iso20022.PaymentIds;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Transfer;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A file's own names for a payment, which the result repeats and the ledger never sees. */
public sealed interface Identifiers extends Encodable {
  int MAX_TEXT_BYTES = 256;

  /** Returns the spellings that are linked before a submission, for a bank with {@code policy}. */
  List<UuidSpellings> listSpellings(@Nullable KeyPolicy policy);

  /** {@code id} is empty in a {@code --batch}. */
  record CsvRow(String id) implements Identifiers {
    @Override
    public List<UuidSpellings> listSpellings(@Nullable KeyPolicy policy) {
      return Optional.ofNullable(PaymentKeys.findUuid(id))
          .map(UuidSpellings::createForUuid)
          .stream()
          .toList();
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeBoolean(true).writeString(id);
    }
  }

  /** The {@code PmtId} of an ISO 20022 transaction. A missing element is empty. */
  record Transaction(String instructionId, String endToEndId, String transactionId, String uetr)
      implements Identifiers, PaymentIds {
    public @Nullable UUID findUetr() {
      return PaymentKeys.findUuid(uetr);
    }

    /** Returns the keys of the UETR and of the TxId, in that order, as far as they are present. */
    List<UUID> listKeys() {
      return Stream.concat(Stream.ofNullable(findUetr()), Stream.ofNullable(findTransactionKey()))
          .toList();
    }

    @Override
    public List<UuidSpellings> listSpellings(@Nullable KeyPolicy policy) {
      return Stream.concat(
              Stream.ofNullable(findUetr()).map(UuidSpellings::createForUuid),
              UuidSpellings.listForTransactionId(
                  policy == KeyPolicy.UETR_ONLY ? null : transactionId)
                  .stream())
          .toList();
    }

    /** Returns whether {@code recorded} is another payment under the same TxId. */
    boolean hasOtherUetr(Transfer recorded) {
      return !uetr.isEmpty() && recorded.hasUetr() && !recorded.id().equals(findUetr());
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
