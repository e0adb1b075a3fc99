package io.kestrel.core.verification;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.VoterSignature;
import java.util.BitSet;
import java.util.List;

/**
 * The message of {@link Topic#BUNDLE_ATTESTATIONS}: a verifier's verdicts on the bundles that it
 * has finished and that are not certified yet, under one signature of its epoch key.
 */
public record BundleAttestation(long epoch, List<Verdicts> bundles, VoterSignature signature)
    implements Encodable {
  public static final int MAX_BUNDLE_COUNT = 128;

  /** The most requests of a bundle that is sent to all voters. */
  public static final int MAX_REQUEST_COUNT = 256;

  /**
   * The verdicts on one bundle.
   *
   * @param validIndexes the requests whose signature and co-signatures the verifier found valid
   */
  public record Verdicts(Hash digest, BitSet validIndexes) implements Encodable {
    static Verdicts decode(ByteReader reader) {
      return new Verdicts(
          Hash.decode(reader), BitSet.valueOf(reader.readBytes(MAX_REQUEST_COUNT / Byte.SIZE)));
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.write(digest).writeBytes(validIndexes.toByteArray());
    }
  }

  /** Returns what a voter of {@code configuration} signs in {@link Domain#BUNDLE_ATTESTATION}. */
  public static Encodable createSignedMessage(Configuration configuration, List<Verdicts> bundles) {
    return writer ->
        writer
            .writeShort(configuration.clusterId())
            .writeLong(configuration.epoch())
            .writeList(bundles);
  }

  public static BundleAttestation decode(ByteReader reader) {
    return new BundleAttestation(
        reader.readNonNegativeLong("epoch"),
        reader.readList(MAX_BUNDLE_COUNT, Verdicts::decode),
        VoterSignature.decode(reader));
  }

  public boolean isValid(SigningContext signing, Configuration configuration) {
    return configuration.isValidSignature(
        signing, Domain.BUNDLE_ATTESTATION, createSignedMessage(configuration, bundles), signature);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeLong(epoch).writeList(bundles).write(signature);
  }
}
