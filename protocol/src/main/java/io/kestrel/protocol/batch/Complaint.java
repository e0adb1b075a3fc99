package io.kestrel.protocol.batch;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.VoterSignature;

/** A voter's signed request that the clusters move to {@code term}, and so change coordinator. */
public record Complaint(int networkEpoch, long term, VoterSignature signature)
    implements Encodable {
  public static final int VERSION = 1;

  /** Returns the message that a voter of {@code configuration} signs under the complaint domain. */
  public static Encodable createSignedMessage(
      Configuration configuration, int networkEpoch, long term) {
    return writer -> {
      writer.writeByte(VERSION).writeShort(configuration.clusterId());
      writer.writeLong(configuration.epoch()).writeInt(networkEpoch).writeLong(term);
    };
  }

  public static Complaint decode(ByteReader reader) {
    return new Complaint(
        reader.readNonNegativeInt("networkEpoch"),
        reader.readNonNegativeLong("term"),
        VoterSignature.decode(reader));
  }

  public boolean isValid(SigningContext signing, Configuration configuration) {
    Encodable message = createSignedMessage(configuration, networkEpoch, term);
    return configuration.isValidSignature(signing, Domain.COMPLAINT, message, signature);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeInt(networkEpoch).writeLong(term).write(signature);
  }
}
