package io.kestrel.core.execution.snapshot;

import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.merkle.MerkleProof;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Checkpoint;
import java.util.List;
import java.util.stream.Stream;

/**
 * Shows offline that f + 1 voters certified a snapshot's entries.
 *
 * @param checkpoint of at least the snapshot's size
 * @param proofs lead from the snapshot's configuration of the signing cluster to the checkpoint's
 * @param consistencyProof from the snapshot's tree to the checkpoint's
 */
public record SnapshotCertificate(
    Certified<Checkpoint> checkpoint, List<ConfigurationProof> proofs, MerkleProof consistencyProof)
    implements Encodable {
  public static final int MAX_PROOF_COUNT = 256;
  private static final int VERSION = 1;

  public static SnapshotCertificate decode(ByteReader reader) {
    reader.expectVersion("snapshot certificate", VERSION);
    return new SnapshotCertificate(
        Checkpoint.decodeCertified(reader),
        reader.readList(MAX_PROOF_COUNT, ConfigurationProof::decode),
        MerkleProof.decode(reader));
  }

  /**
   * Checks that the checkpoint covers {@code snapshot}, whose configurations the caller has
   * verified.
   *
   * @throws VerificationException if it does not
   */
  public void verifySnapshot(SigningContext signing, Snapshot snapshot) {
    int clusterId = checkpoint.statement().clusterId();
    Configuration configuration =
        snapshot.ledgerState().getClusters().stream()
            .filter(cluster -> cluster.getClusterId() == clusterId)
            .flatMap(cluster -> Stream.ofNullable(cluster.findConfiguration()))
            .findAny()
            .orElseThrow(
                () ->
                    new VerificationException(
                        "the checkpoint has the unknown clusterId=" + clusterId));
    checkpoint.verify(signing, ConfigurationProof.verifyChain(signing, configuration, proofs));
    if (snapshot.frontier().getSize() > 0) {
      consistencyProof.verifyConsistency(
          snapshot.frontier().getTreeHead(), checkpoint.statement().getTreeHead());
    }
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(VERSION).write(checkpoint).writeList(proofs).write(consistencyProof);
  }
}
