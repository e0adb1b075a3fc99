package io.kestrel.protocol.command;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.PublicKey;

/** Who signs a command. Each scope counts its own sequence numbers. */
public sealed interface Scope extends Encodable {
  Scope NETWORK = new NetworkScope();

  static Scope decode(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case NetworkScope.TAG -> NETWORK;
      case RegionScope.TAG -> new RegionScope(reader.readShort());
      case ReplicaScope.TAG -> new ReplicaScope(reader.readShort(), PublicKey.decode(reader));
      case AnyOperatorScope.TAG -> new AnyOperatorScope(reader.readShort());
      default -> throw new DecodeException("scope tag=" + tag + ", expected 1 to 4");
    };
  }

  /**
   * Returns whether its commands need a threshold of operators. Only their failures are entries.
   */
  boolean hasThreshold();

  /** A threshold of the network's operators. */
  record NetworkScope() implements Scope {
    private static final int TAG = 1;

    @Override
    public boolean hasThreshold() {
      return true;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TAG);
    }
  }

  /** A threshold of one region's operators. */
  record RegionScope(int clusterId) implements Scope {
    private static final int TAG = 2;

    @Override
    public boolean hasThreshold() {
      return true;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TAG).writeShort(clusterId);
    }
  }

  /**
   * Any one of a region's operators. With its own sequence numbers, it can void no command of the
   * threshold.
   */
  record AnyOperatorScope(int clusterId) implements Scope {
    private static final int TAG = 4;

    @Override
    public boolean hasThreshold() {
      return false;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TAG).writeShort(clusterId);
    }
  }

  /** One member of a cluster, with its identity key. */
  record ReplicaScope(int clusterId, PublicKey identityKey) implements Scope {
    private static final int TAG = 3;

    @Override
    public boolean hasThreshold() {
      return false;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TAG).writeShort(clusterId).write(identityKey);
    }
  }
}
