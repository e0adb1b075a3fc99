package io.kestrel.protocol.receipt;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.transfer.CurrencyCodes;

/**
 * States an account's balance once the first {@code ledgerSize} entries are executed.
 *
 * @param lastPosition the account's newest entry below {@code ledgerSize}, or -1. It anchors a
 *     complete account statement, since each entry names the previous one.
 * @param heldAmount the total of the open reservations that the account pays, which is still part
 *     of {@code balance}
 */
public record BalanceStatement(
    int clusterId,
    long epoch,
    long ledgerSize,
    long accountId,
    String currency,
    long balance,
    long lastPosition,
    long heldAmount)
    implements Statement {
  public static final int VERSION = 1;

  /** Adds the held amount, and is used only if that is not 0. */
  private static final int HELD_AMOUNT_VERSION = 2;

  /** Creates the statement of an account without an open reservation. */
  public BalanceStatement(
      int clusterId,
      long epoch,
      long ledgerSize,
      long accountId,
      String currency,
      long balance,
      long lastPosition) {
    this(clusterId, epoch, ledgerSize, accountId, currency, balance, lastPosition, 0);
  }

  public static BalanceStatement decode(ByteReader reader) {
    int version = reader.readByte();
    if (version != VERSION && version != HELD_AMOUNT_VERSION) {
      throw new DecodeException("balance statement has version=" + version + ", expected 1 or 2");
    }
    return new BalanceStatement(
        reader.readShort(),
        reader.readNonNegativeLong("epoch"),
        reader.readNonNegativeLong("ledgerSize"),
        reader.readLong(),
        decodeCurrency(reader),
        reader.readLong(),
        reader.readLong(),
        version == VERSION ? 0 : decodeHeldAmount(reader));
  }

  private static long decodeHeldAmount(ByteReader reader) {
    long heldAmount = reader.readLong();
    if (heldAmount <= 0) {
      throw new DecodeException("heldAmount=" + heldAmount + ", expected at least 1 in version 2");
    }
    return heldAmount;
  }

  /** Returns the balance without the held amount. A credit limit comes on top of it. */
  public long getAvailableAmount() {
    return balance - heldAmount;
  }

  private static String decodeCurrency(ByteReader reader) {
    int code = reader.readInt();
    if (!CurrencyCodes.isValid(code)) {
      throw new DecodeException("currency=0x%08x, expected three letters A-Z".formatted(code));
    }
    return CurrencyCodes.format(code);
  }

  @Override
  public Domain getDomain() {
    return Domain.BALANCE_STATEMENT;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(heldAmount == 0 ? VERSION : HELD_AMOUNT_VERSION);
    writer.writeShort(clusterId).writeLong(epoch).writeLong(ledgerSize);
    writer.writeLong(accountId).writeInt(CurrencyCodes.parse(currency));
    writer.writeLong(balance).writeLong(lastPosition);
    if (heldAmount != 0) {
      writer.writeLong(heldAmount);
    }
  }
}
