package io.kestrel.paymentfiles;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.client.PaymentKeys;
import io.kestrel.paymentfiles.iso20022.Route;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.Sha256;
import io.kestrel.protocol.transfer.Transfer;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One row or transaction of a payment file.
 *
 * @param line where it starts in the file, from 1
 * @param transfer as the file states it, without a {@link FileTag}
 * @param earliestMillis an entry with an earlier chain time cannot be this payment
 * @param route null for a CSV row
 * @param documentOffset that of its message in the {@link DocumentSpool}, if it has one
 */
public record Instruction(
    int line,
    Transfer transfer,
    Identifiers identifiers,
    RowDetails details,
    long earliestMillis,
    @Nullable Route route,
    long documentOffset)
    implements Encodable {
  Instruction(
      int line,
      Transfer transfer,
      Identifiers identifiers,
      RowDetails details,
      long earliestMillis,
      @Nullable Route route) {
    this(line, transfer, identifiers, details, earliestMillis, route, DocumentSpool.NO_DOCUMENT);
  }

  Instruction(
      int line,
      Transfer transfer,
      Identifiers identifiers,
      RowDetails details,
      long earliestMillis) {
    this(line, transfer, identifiers, details, earliestMillis, null);
  }

  static Instruction decode(ByteReader reader) {
    return new Instruction(
        reader.readInt(),
        Transfer.decode(reader),
        Identifiers.decode(reader),
        RowDetails.decode(reader),
        reader.readLong(),
        reader.readOptional(Route::decode),
        reader.readLong());
  }

  public List<UUID> listKeys() {
    return new PaymentKeys(transfer.id(), transfer.alternateId()).toList();
  }

  public Instruction withKeys(UUID id, @Nullable UUID alternateId) {
    Transfer keyedTransfer = TransferIds.replaceId(transfer, id);
    if (alternateId != null && !alternateId.equals(id)) {
      boolean isUetr =
          identifiers instanceof Identifiers.Transaction transaction
              && id.equals(transaction.findUetr());
      keyedTransfer = keyedTransfer.withAlternateId(alternateId).withDerivedId(!isUetr);
    }
    return new Instruction(
        line, keyedTransfer, identifiers, details, earliestMillis, route, documentOffset);
  }

  Instruction withAccounts(long payerAccount, long payeeAccount) {
    Transfer routed =
        new Transfer(
                transfer.id(),
                payerAccount,
                payeeAccount,
                transfer.amount(),
                transfer.currency(),
                transfer.reference())
            .withAlternateId(transfer.alternateId())
            .withDerivedId(transfer.hasDerivedId());
    return new Instruction(
        line, routed, identifiers, details, earliestMillis, route, documentOffset);
  }

  Instruction withDocument(long offset) {
    return new Instruction(line, transfer, identifiers, details, earliestMillis, route, offset);
  }

  /**
   * Returns null without details. No key is part of the hash, since a resend may keep either of a
   * payment's keys.
   */
  public @Nullable Hash hashDetails() {
    return identifiers instanceof Identifiers.Transaction
        ? hashFourthReleaseDetails()
        : hashText(details.removeTypographicPunctuation());
  }

  /** Returns the hash of release 0.4.0, in which a CSV row's typographic punctuation counts. */
  @Nullable Hash hashFourthReleaseDetails() {
    return hashText(
        identifiers instanceof Identifiers.Transaction transaction
            ? details.canonicalText()
                + ";"
                + details.fractionsHash()
                + ";"
                + transaction.endToEndId()
            : details.canonicalText());
  }

  private @Nullable Hash hashText(String text) {
    if (text.isEmpty()) {
      return null;
    }
    String input = "kestrel/file/v2/details:" + TransferIds.formatContent(transfer) + "," + text;
    return Hash.fromBytes(Sha256.getThreadDigest().digest(input.getBytes(UTF_8)));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeInt(line)
        .write(transfer)
        .write(identifiers)
        .write(details)
        .writeLong(earliestMillis)
        .writeOptional(route)
        .writeLong(documentOffset);
  }
}
