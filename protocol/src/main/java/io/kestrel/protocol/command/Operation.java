package io.kestrel.protocol.command;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;

/**
 * One step of a {@link Command}. Constructors reject malformed values with {@link
 * IllegalArgumentException}; conditions on the ledger's state give result codes at execution.
 */
public sealed interface Operation extends Encodable
    permits RegistryOperation,
        RegionOperation,
        MemberOperation,
        ReplicaOperation,
        RotationOperation,
        SetArchive,
        SetOperators,
        ActivateRules,
        WithdrawCommand {
  static Operation decode(ByteReader reader) {
    OperationType type = OperationType.getByTag(reader.readByte());
    return reader.readValidated(() -> type.decodeFields(reader));
  }

  OperationType getType();

  /** Returns whether the signers of {@code scope} may order this operation. */
  boolean isAllowedIn(Scope scope);

  /** Writes everything after the type's tag. */
  void encodeFields(ByteWriter writer);

  @Override
  default void encode(ByteWriter writer) {
    encodeFields(writer.writeByte(getType().getTag()));
  }
}
