package io.kestrel.core.sync.trust;

import io.kestrel.core.runtime.PinnedConfiguration;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.ConfigurationProofStore;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.batch.ProofPageVerifier;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.receipt.AdditionStatement;
import io.kestrel.protocol.receipt.Certified;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Follows configuration proofs, from a peer or from the store. Every method blocks. */
public record ProofImporter(
    SigningContext signing, ConfigurationProofStore store, Workers workers) {
  /**
   * Stores a page of proofs, and returns where it leads from the trusted {@code
   * firstConfiguration}.
   *
   * @throws VerificationException if the page is empty or any proof is invalid; none is stored then
   */
  public Configuration importInParallel(Configuration firstConfiguration, SyncResponse response) {
    List<ConfigurationProof> proofs = requireProofs(response);
    ProofPageVerifier<ConfigurationProof> verifier =
        new ProofPageVerifier<>(signing, Function.identity());
    Configuration configuration =
        workers.runSubtasks(verifier.createTasks(proofs, firstConfiguration)).getLast();
    proofs.forEach(store::add);
    return configuration;
  }

  /** Does the same on the calling thread alone, for a replica whose other cores are ordering. */
  public Configuration importSequentially(Configuration firstConfiguration, SyncResponse response) {
    List<ConfigurationProof> proofs = requireProofs(response);
    Configuration configuration =
        ConfigurationProof.verifyChain(signing, firstConfiguration, proofs);
    proofs.forEach(store::add);
    return configuration;
  }

  /**
   * Returns the configuration that a page's first proof leads to. The proof itself is not verified,
   * so it is not stored.
   *
   * @throws VerificationException if {@code pin} identifies another configuration
   */
  public static Configuration extractPinned(PinnedConfiguration pin, SyncResponse response) {
    Configuration configuration = requireProofs(response).getFirst().nextConfiguration();
    PinnedConfiguration actual = PinnedConfiguration.create(configuration);
    if (!actual.equals(pin)) {
      throw new VerificationException(
          "the peer has configuration=%s, expected pinned_configuration=%s".formatted(actual, pin));
    }
    return configuration;
  }

  /** Returns where the consecutive stored proofs lead from {@code firstConfiguration}. */
  public Configuration followStoredProofs(Configuration firstConfiguration) {
    int clusterId = firstConfiguration.clusterId();
    long missingEpoch = store.findFirstMissingEpoch(clusterId, firstConfiguration.epoch());
    List<ConfigurationProof> lastProof =
        missingEpoch == firstConfiguration.epoch()
            ? List.of()
            : store.read(clusterId, missingEpoch - 1, 1);
    return lastProof.isEmpty() ? firstConfiguration : lastProof.getFirst().nextConfiguration();
  }

  /**
   * Returns the configuration of {@code epoch} in the cluster of {@code trusted}, if it is stored.
   */
  public Optional<Configuration> findConfiguration(Configuration trusted, long epoch) {
    return epoch == trusted.epoch()
        ? Optional.of(trusted)
        : store.read(trusted.clusterId(), epoch - 1, 1).stream()
            .map(ConfigurationProof::nextConfiguration)
            .findFirst();
  }

  /**
   * Verifies a proof by the cluster of {@code trusted}. Returns false if its epoch is not stored.
   *
   * @throws VerificationException if it is invalid
   */
  boolean verifyAddition(Configuration trusted, Certified<AdditionStatement> proof) {
    Optional<Configuration> signer = findConfiguration(trusted, proof.statement().epoch());
    signer.ifPresent(configuration -> proof.verify(signing, configuration));
    return signer.isPresent();
  }

  /** Returns the unverified statements of a response, which are by distinct clusters. */
  static List<Certified<AdditionStatement>> requireAdditions(SyncResponse response) {
    List<Certified<AdditionStatement>> proofs =
        response.requireType(SyncResponse.Additions.class).proofs();
    long signerCount =
        proofs.stream().map(proof -> proof.statement().clusterId()).distinct().count();
    if (proofs.isEmpty() || signerCount < proofs.size()) {
      throw new VerificationException(
          "response has proofCount=%d by signerCount=%d clusters, expected at least 1, and 1 by each"
              .formatted(proofs.size(), signerCount));
    }
    return proofs;
  }

  private static List<ConfigurationProof> requireProofs(SyncResponse response) {
    List<ConfigurationProof> proofs = response.requireType(SyncResponse.Proofs.class).proofs();
    if (proofs.isEmpty()) {
      throw new VerificationException("response has proofCount=0, expected at least 1");
    }
    return proofs;
  }
}
