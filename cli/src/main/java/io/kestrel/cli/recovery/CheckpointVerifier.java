package io.kestrel.cli.recovery;

import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.ReceiptFile;
import io.kestrel.storage.StoredConfigurations;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Verifies receipts and checkpoints without the old network. Their signers follow from the genesis
 * by the sources' proofs, or else are those of an audited state.
 */
final class CheckpointVerifier {
  /** No surviving proof or audited state has the configuration that signed. */
  static final class UnknownSignersException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private UnknownSignersException(int clusterId, long epoch) {
      super("no source has the voters of clusterId=%d epoch=%d".formatted(clusterId, epoch));
    }
  }

  private final Genesis genesis;
  private final SigningContext signing;
  private final StoredConfigurations stored;
  private final Collection<Snapshot> auditedStates;

  /** {@code auditedStates} may grow between calls. */
  CheckpointVerifier(Genesis genesis, List<Path> directories, Collection<Snapshot> auditedStates) {
    this.genesis = genesis;
    this.auditedStates = auditedStates;
    signing = new SigningContext(Ed25519.INSTANCE, genesis.getNetworkId());
    stored = new StoredConfigurations(signing, directories);
  }

  /** Throws {@link UnknownSignersException}, or {@link VerificationException} if it is invalid. */
  void verifyReceipt(ReceiptFile file) {
    var _ =
        file.verify(
            signing,
            genesis,
            (first, epoch, proofs) -> {
              Configuration reached = stored.followProofs(first, epoch, proofs);
              return reached.epoch() >= epoch
                  ? reached
                  : findAuditedConfiguration(first.clusterId(), epoch)
                      .orElseThrow(() -> new UnknownSignersException(first.clusterId(), epoch));
            });
  }

  /** Returns whether the voters of an audited state have signed {@code checkpoint}. */
  boolean isCertified(Certified<Checkpoint> checkpoint) {
    Optional<Configuration> signers =
        findAuditedConfiguration(
            checkpoint.statement().clusterId(), checkpoint.statement().epoch());
    try {
      signers.ifPresent(configuration -> checkpoint.verify(signing, configuration));
      return signers.isPresent();
    } catch (VerificationException _) {
      return false;
    }
  }

  private Optional<Configuration> findAuditedConfiguration(int clusterId, long epoch) {
    return auditedStates.stream()
        .flatMap(snapshot -> snapshot.ledgerState().getClusters().stream())
        .flatMap(cluster -> Stream.ofNullable(cluster.findConfiguration()))
        .filter(known -> known.clusterId() == clusterId && known.epoch() == epoch)
        .findAny();
  }
}
