package io.kestrel.core.verification;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Hash;
import java.util.List;

/**
 * The message of {@link Topic#BUNDLE_PROOFS}: bundles by digest, with their attestations.
 *
 * @param headerHash that of the proposal for {@link Purpose#PROPOSAL}; otherwise zero
 */
public record BundleProof(
    Purpose purpose, Hash headerHash, List<Hash> digests, List<BundleAttestation> attestations)
    implements Encodable {
  public static final int MAX_DIGEST_COUNT = 4_096;
  public static final int MAX_ATTESTATION_COUNT = 256;

  public enum Purpose {
    /** Precedes the leader's proposal of these bundles. */
    PROPOSAL,
    /** From a receiver to a leader that may lack the bundles or their attestations. */
    REMINDER,
    /**
     * From a receiver to all voters, and from each of them to the leader, who must propose them.
     */
    OVERDUE,
    /** Asks for the bundles that a proof has named, and has no attestation. */
    FETCH
  }

  public static BundleProof decode(ByteReader reader) {
    return new BundleProof(
        reader.readEnum(Purpose.values()),
        Hash.decode(reader),
        reader.readList(MAX_DIGEST_COUNT, Hash::decode),
        reader.readList(MAX_ATTESTATION_COUNT, BundleAttestation::decode));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeEnum(purpose).write(headerHash).writeList(digests).writeList(attestations);
  }
}
