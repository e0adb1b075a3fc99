package io.kestrel.protocol.receipt;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.Domain;
import java.util.List;

/** Several balance statements of one epoch, so that one signature covers them all. */
public record BalanceList(int clusterId, long epoch, List<BalanceStatement> balances)
    implements Statement {
  public static final int VERSION = 1;
  public static final int MAX_BALANCE_COUNT = 256;

  public BalanceList {
    balances = List.copyOf(balances);
    for (BalanceStatement balance : balances) {
      if (balance.clusterId() != clusterId || balance.epoch() != epoch) {
        throw new IllegalArgumentException(
            "%s, expected clusterId=%d epoch=%d".formatted(balance, clusterId, epoch));
      }
    }
  }

  public static BalanceList decode(ByteReader reader) {
    reader.expectVersion("balance list", VERSION);
    return reader.readValidated(
        () ->
            new BalanceList(
                reader.readShort(),
                reader.readNonNegativeLong("epoch"),
                reader.readList(MAX_BALANCE_COUNT, BalanceStatement::decode)));
  }

  @Override
  public Domain getDomain() {
    return Domain.BALANCE_LIST;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(VERSION).writeShort(clusterId).writeLong(epoch).writeList(balances);
  }
}
