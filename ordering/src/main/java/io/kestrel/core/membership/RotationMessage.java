package io.kestrel.core.membership;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.command.Observation;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.membership.Configuration;
import java.util.List;

/** The messages of {@link Topic#ROTATION}. Only a cluster with a rotation policy sends any. */
public sealed interface RotationMessage extends Encodable {
  static RotationMessage decode(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case Observations.TAG ->
          new Observations(reader.readList(Observations.MAX_COUNT, SignedObservation::decode));
      case ProgressQuery.TAG -> new ProgressQuery();
      case Progress.TAG -> new Progress(reader.readLong());
      default -> throw new DecodeException("rotation message tag=" + tag + ", expected 1 to 3");
    };
  }

  /** An observation with a signature by the sender's epoch key. */
  record SignedObservation(Observation observation, Signature signature) implements Encodable {
    static SignedObservation decode(ByteReader reader) {
      return new SignedObservation(Observation.decode(reader), Signature.decode(reader));
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.write(observation).write(signature);
    }
  }

  /** All that a voter observes now. It replaces the sender's earlier list. */
  record Observations(List<SignedObservation> signed) implements RotationMessage {
    private static final int TAG = 1;
    private static final int MAX_COUNT = 2 * Configuration.MAX_VOTER_COUNT;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TAG).writeList(signed);
    }
  }

  /** A voter asks a spare that is not warm for its {@link Progress}. */
  record ProgressQuery() implements RotationMessage {
    private static final int TAG = 2;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TAG);
    }
  }

  /** A counter that changes while the spare fetches or indexes state. */
  record Progress(long stepCount) implements RotationMessage {
    private static final int TAG = 3;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TAG).writeLong(stepCount);
    }
  }
}
