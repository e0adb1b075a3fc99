package io.kestrel.storage;

import io.kestrel.ledger.ClusterState;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Verifies the stored configuration proofs from each cluster's first configuration on. */
record BackupProofs(ProofFileReader reader, SigningContext signing) {
  /**
   * Visits the proofs of the epochs that {@code clusters} have ended, up to the first missing one
   * of each, and returns a description of each such gap.
   *
   * @throws VerificationException if a proof is invalid
   */
  List<String> visitProofs(List<ClusterState> clusters, Consumer<ConfigurationProof> visitor) {
    List<String> gaps = new ArrayList<>();
    for (ClusterState cluster : clusters) {
      Configuration first = cluster.findFirstConfiguration();
      if (first == null) {
        continue;
      }
      Configuration executed = cluster.getConfiguration();
      Configuration reached = followProofs(first, executed.epoch(), visitor);
      if (reached.epoch() < executed.epoch()) {
        gaps.add(describeProof(reached));
      } else if (!reached.computeHash().equals(executed.computeHash())) {
        throw new VerificationException(
            "the configuration proofs of clusterId=%d lead to other voters than the ledger's of epoch=%d"
                .formatted(executed.clusterId(), executed.epoch()));
      }
      // A replica may have proofs that are newer than its snapshot.
      var _ = followProofs(executed, Long.MAX_VALUE, _ -> {});
    }
    return gaps;
  }

  private Configuration followProofs(
      Configuration first, long endEpoch, Consumer<ConfigurationProof> visitor) {
    Configuration current = first;
    ConfigurationProof proof;
    while (current.epoch() < endEpoch
        && (proof = reader.findProof(current.clusterId(), current.epoch())) != null) {
      try {
        proof.verify(signing, current);
      } catch (VerificationException exception) {
        throw new VerificationException(
            describeProof(current) + " is invalid: " + exception.getMessage());
      }
      if (proof.nextConfiguration().epoch() != current.epoch() + 1) {
        throw new VerificationException(
            "%s starts epoch=%d, expected the next one"
                .formatted(describeProof(current), proof.nextConfiguration().epoch()));
      }
      visitor.accept(proof);
      current = proof.nextConfiguration();
    }
    return current;
  }

  private static String describeProof(Configuration ended) {
    return "the configuration proof of clusterId=%d epoch=%d"
        .formatted(ended.clusterId(), ended.epoch());
  }
}
