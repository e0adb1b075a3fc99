package io.kestrel.protocol.command;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.Hash;

/** Voids a signed command of the same scope that has not executed. */
public record WithdrawCommand(Hash commandHash) implements Operation {
  static WithdrawCommand decodeFields(ByteReader reader) {
    return new WithdrawCommand(Hash.decode(reader));
  }

  @Override
  public OperationType getType() {
    return OperationType.WITHDRAW_COMMAND;
  }

  @Override
  public boolean isAllowedIn(Scope scope) {
    return scope.hasThreshold();
  }

  @Override
  public void encodeFields(ByteWriter writer) {
    writer.write(commandHash);
  }
}
