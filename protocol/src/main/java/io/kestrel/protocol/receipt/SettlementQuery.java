package io.kestrel.protocol.receipt;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Hash;
import java.util.UUID;

/**
 * Asks which entry decides the state of a reservation, of a transfer's returns, of a group, or of
 * an incoming payment.
 */
public sealed interface SettlementQuery extends Encodable {
  static SettlementQuery decode(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case ReservationEnd.TAG -> new ReservationEnd(reader.readNonNegativeLong("position"));
      case LastReturn.TAG -> new LastReturn(reader.readNonNegativeLong("position"));
      case GroupEntry.TAG ->
          new GroupEntry(
              reader.readNonNegativeInt("submitterBankId"),
              reader.readUuid(),
              Hash.decode(reader),
              reader.readLong());
      case IncomingPayment.TAG ->
          new IncomingPayment(
              reader.readNonNegativeInt("payerBankId"),
              reader.readUuid(),
              reader.readNonNegativeInt("payeeBankId"));
      case NextIncomingPayment.TAG ->
          new NextIncomingPayment(
              reader.readNonNegativeInt("firstPayerBankId"),
              reader.readUuid(),
              reader.readNonNegativeInt("payeeBankId"));
      default -> throw new DecodeException("query tag=" + tag + ", expected 1 to 5");
    };
  }

  /** The commit, rejection or expiry that ended the reservation at {@code position}. */
  record ReservationEnd(long position) implements SettlementQuery {
    private static final int TAG = 1;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TAG).writeLong(position);
    }
  }

  /** The latest return, settled or not, of the transfer at {@code position}. */
  record LastReturn(long position) implements SettlementQuery {
    private static final int TAG = 2;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TAG).writeLong(position);
    }
  }

  /** The entry of the group whose signers sign {@code termsHash}. */
  record GroupEntry(int submitterBankId, UUID id, Hash termsHash, long expiryMillis)
      implements SettlementQuery {
    private static final int TAG = 3;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TAG).writeInt(submitterBankId).writeUuid(id);
      writer.write(termsHash).writeLong(expiryMillis);
    }
  }

  /**
   * The settled payment or the reservation to {@code payeeBankId} to which the payer's {@code key}
   * leads. For a payment with a credit copy it is that copy.
   */
  record IncomingPayment(int payerBankId, UUID key, int payeeBankId) implements SettlementQuery {
    private static final int TAG = 4;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TAG).writeInt(payerBankId).writeUuid(key).writeInt(payeeBankId);
    }
  }

  /**
   * An {@link IncomingPayment} of the bank with the lowest ID from {@code firstPayerBankId} on that
   * has one. It is the payer's own entry, and never a credit copy.
   */
  record NextIncomingPayment(int firstPayerBankId, UUID key, int payeeBankId)
      implements SettlementQuery {
    private static final int TAG = 5;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TAG).writeInt(firstPayerBankId).writeUuid(key).writeInt(payeeBankId);
    }
  }
}
