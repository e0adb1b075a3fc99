package io.kestrel.protocol.entry;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;

/**
 * The distances from a transfer entry back to the previous entry of each list that it belongs to:
 * two accounts' statements and two banks' feeds. Following the links from a certified last position
 * proves a list complete. A list's first entry links to {@link Entry#NO_POSITION}.
 *
 * @param payerAccountDistance {@link #UNLINKED} unless the entry took effect or its bank owns the
 *     payer account
 * @param payeeAccountDistance {@link #UNLINKED} unless money moved
 * @param bankDistance in the feed of the entry's bank
 * @param payeeBankDistance {@link #UNLINKED} unless the entry took effect between two banks
 * @param payeeBankId the other of those two banks, which is the payer's for a commit or a
 *     rejection; otherwise the entry's bank
 */
public record TransferLinks(
    long payerAccountDistance,
    long payeeAccountDistance,
    long bankDistance,
    long payeeBankDistance,
    int payeeBankId) {
  /** The distance in a list that the entry does not belong to. */
  public static final long UNLINKED = 0;

  static TransferLinks decode(ByteReader reader, int bankId) {
    long payerAccountDistance = reader.readVarLong();
    long payeeAccountDistance = reader.readVarLong();
    long bankDistance = reader.readVarLong();
    long payeeBankDistance = reader.readVarLong();
    int payeeBankId =
        payeeBankDistance == UNLINKED ? bankId : reader.readNonNegativeInt("payeeBankId");
    return new TransferLinks(
        payerAccountDistance, payeeAccountDistance, bankDistance, payeeBankDistance, payeeBankId);
  }

  public void encode(ByteWriter writer) {
    writer.writeVarLong(payerAccountDistance).writeVarLong(payeeAccountDistance);
    writer.writeVarLong(bankDistance).writeVarLong(payeeBankDistance);
    if (payeeBankDistance != UNLINKED) {
      writer.writeInt(payeeBankId);
    }
  }
}
