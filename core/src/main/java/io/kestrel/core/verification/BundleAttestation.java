package io.kestrel.core.verification;

import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import java.util.BitSet;

/**
 * The message of {@link Topic#BUNDLE_ATTESTATIONS}: its sender has itself verified the bank
 * signatures of a bundle. The link authenticates it, and nobody passes it on.
 *
 * @param excludedIndexes the requests that the sender found forged, or did not verify
 */
public record BundleAttestation(Hash bundleHash, BitSet excludedIndexes) implements Encodable {
  public static final int VERSION = 1;

  public static Hash computeBundleHash(byte[] bundleMessage) {
    return Hash.compute(Domain.REQUEST_BUNDLE, bundleMessage);
  }

  public static BundleAttestation decode(ByteReader reader) {
    reader.expectVersion("bundle attestation", VERSION);
    return new BundleAttestation(
        Hash.decode(reader),
        BitSet.valueOf(reader.readBytes(Payload.MAX_REQUEST_COUNT / Byte.SIZE)));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(VERSION).write(bundleHash).writeBytes(excludedIndexes.toByteArray());
  }
}
