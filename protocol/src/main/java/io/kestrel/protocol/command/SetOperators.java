package io.kestrel.protocol.command;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.genesis.OperatorSet;

/**
 * Replaces the operators of the network or of a region. A region's operators may replace
 * themselves; the network's may replace any, which recovers a region whose keys are lost. From
 * rules version 2 on, each key that it adds must sign the command too.
 */
public record SetOperators(Scope target, OperatorSet operators) implements Operation {
  public SetOperators {
    if (!target.hasThreshold()) {
      throw new IllegalArgumentException("target=" + target + ", expected the network or a region");
    }
  }

  static SetOperators decodeFields(ByteReader reader) {
    return new SetOperators(Scope.decode(reader), OperatorSet.decode(reader));
  }

  @Override
  public OperationType getType() {
    return OperationType.SET_OPERATORS;
  }

  @Override
  public boolean isAllowedIn(Scope scope) {
    return scope.equals(Scope.NETWORK) || scope.equals(target);
  }

  @Override
  public void encodeFields(ByteWriter writer) {
    writer.write(target).write(operators);
  }
}
