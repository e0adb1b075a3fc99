package io.kestrel.paymentfiles;

import io.kestrel.command.TransferIdConverter;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.transfer.Transfer;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One row or transaction of a payment file.
 *
 * @param line where it starts in the file, from 1
 * @param transfer as the file states it, without a {@link FileTag}
 * @param identifiers the file's own names for it, which the result repeats and the ledger never
 *     sees
 * @param earliestMillis an entry with an earlier chain time cannot be this payment
 * @param alias the same payment under the ID that another form of the file would give it
 */
record Instruction(
    int line,
    Transfer transfer,
    List<String> identifiers,
    RowDetails details,
    long earliestMillis,
    @Nullable Transfer alias)
    implements Encodable {
  private static final int PACS_IDENTIFIER_COUNT = 4;
  private static final int MAX_IDENTIFIER_BYTES = 256;

  /** Creates an instruction without details, settlement date or alias. */
  Instruction(int line, Transfer transfer, List<String> identifiers) {
    this(line, transfer, identifiers, RowDetails.NONE, 0, null);
  }

  static Instruction decode(ByteReader reader) {
    return new Instruction(
        reader.readInt(),
        Transfer.decode(reader),
        reader.readList(PACS_IDENTIFIER_COUNT, element -> element.readString(MAX_IDENTIFIER_BYTES)),
        RowDetails.decode(reader),
        reader.readLong(),
        reader.readBoolean() ? Transfer.decode(reader) : null);
  }

  boolean isCsvRow() {
    return identifiers.size() != PACS_IDENTIFIER_COUNT;
  }

  /** Not valid for a CSV row. */
  String getEndToEndId() {
    return identifiers.get(1);
  }

  boolean lacksUetr() {
    return !isCsvRow() && identifiers.getLast().isEmpty();
  }

  /** Of a payment's two forms, exactly one claims the other's ID; see {@link RowSubmitter}. */
  boolean claimsAlias() {
    return alias != null && !(isCsvRow() && TransferIdConverter.isUuid(identifiers.getFirst()));
  }

  Instruction withId(UUID id) {
    return new Instruction(
        line, TransferIds.replaceId(transfer, id), identifiers, details, earliestMillis, alias);
  }

  /** Returns a copy of bounded size, for a caller that holds many rows. */
  Instruction withoutDetailsText() {
    return new Instruction(
        line, transfer, identifiers, details.withoutText(), earliestMillis, alias);
  }

  Instruction withAlias(UUID id) {
    return new Instruction(
        line, transfer, identifiers, details, earliestMillis, createTransferWithId(id));
  }

  /** Returns the transfer as a form of the file with the transfer ID {@code id} would state it. */
  Transfer createTransferWithId(UUID id) {
    if (id.equals(transfer.id())) {
      return transfer;
    }
    byte[] reference =
        isCsvRow() ? transfer.reference() : TransferIds.deriveReference(id, getEndToEndId());
    return new Transfer(
        id,
        transfer.payerAccount(),
        transfer.payeeAccount(),
        transfer.amount(),
        transfer.currency(),
        reference);
  }

  /** Returns false for a row with a {@code ledger_reference}, which is recorded unchanged. */
  boolean acceptsTag() {
    return !isCsvRow() || transfer.reference().length == 0;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeInt(line).write(transfer);
    writer.writeList(
        identifiers.stream().<Encodable>map(text -> element -> element.writeString(text)).toList());
    writer.write(details).writeLong(earliestMillis).writeOptional(alias);
  }
}
