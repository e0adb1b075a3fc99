package io.kestrel.core.api.checkpoint;

import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.SignedStatement;

/** A message of {@link Topic#CHECKPOINTS}, between the replicas of one cluster. */
public sealed interface CheckpointMessage extends Encodable {
  int VERSION = 1;

  static CheckpointMessage decode(ByteReader reader) {
    reader.expectVersion("checkpoint message", VERSION);
    int tag = reader.readByte();
    return switch (tag) {
      case Subscription.TAG ->
          new Subscription(reader.readNonNegativeLong("minSize"), reader.readBoolean());
      case Share.TAG -> new Share(SignedStatement.decode(reader, Checkpoint::decode));
      default -> throw new DecodeException("checkpoint message tag=" + tag + ", expected 1 or 2");
    };
  }

  /**
   * Asks for the receiver's signatures on its next checkpoints, and on its newest one if that has
   * at least {@code minSize}. The sender repeats it for as long as it serves clients.
   *
   * @param single whether it ends with the next checkpoint that has at least {@code minSize}
   */
  record Subscription(long minSize, boolean single) implements CheckpointMessage {
    private static final int TAG = 1;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(VERSION).writeByte(TAG).writeLong(minSize).writeBoolean(single);
    }
  }

  /** The sender's own signature on a checkpoint. */
  record Share(SignedStatement<Checkpoint> signed) implements CheckpointMessage {
    private static final int TAG = 2;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(VERSION).writeByte(TAG).write(signed);
    }
  }
}
