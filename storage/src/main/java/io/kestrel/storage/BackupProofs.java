package io.kestrel.storage;

import io.kestrel.ledger.ClusterState;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Verifies stored configuration proofs, on all cores. */
record BackupProofs(ProofFileReader reader, SigningContext signing) {
  private static final int PAGE_PROOF_COUNT = 1024;

  /**
   * Visits the proofs of the epochs that {@code clusters} have ended, up to the first missing one
   * of each, and returns a description of each such gap.
   *
   * @param verified the configurations to start from; other clusters start from their first one
   * @throws VerificationException if a proof is invalid
   */
  List<String> visitProofs(
      List<ClusterState> clusters,
      List<Configuration> verified,
      Consumer<ConfigurationProof> visitor) {
    List<String> gaps = new ArrayList<>();
    for (ClusterState cluster : clusters) {
      Configuration first = cluster.findFirstConfiguration();
      if (first == null) {
        continue;
      }
      Configuration executed = cluster.getConfiguration();
      Configuration start =
          verified.stream()
              .filter(
                  known ->
                      known.clusterId() == executed.clusterId()
                          && known.epoch() <= executed.epoch())
              .findAny()
              .orElse(first);
      Configuration reached = followProofs(start, executed.epoch(), visitor);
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

  Configuration followProofs(
      Configuration first, long endEpoch, Consumer<ConfigurationProof> visitor) {
    Configuration current = first;
    List<ConfigurationProof> page = readPage(current, endEpoch);
    while (!page.isEmpty()) {
      verifyPage(current, page);
      page.forEach(visitor);
      current = page.getLast().nextConfiguration();
      page = readPage(current, endEpoch);
    }
    return current;
  }

  private List<ConfigurationProof> readPage(Configuration first, long endEpoch) {
    List<ConfigurationProof> page = new ArrayList<>();
    while (page.size() < Math.min(PAGE_PROOF_COUNT, endEpoch - first.epoch())) {
      ConfigurationProof proof = reader.findProof(first.clusterId(), first.epoch() + page.size());
      if (proof == null) {
        break;
      }
      page.add(proof);
    }
    return page;
  }

  private void verifyPage(Configuration first, List<ConfigurationProof> page) {
    Optional<String> problem =
        IntStream.range(0, page.size())
            .parallel()
            .mapToObj(
                index ->
                    findProblem(
                        index == 0 ? first : page.get(index - 1).nextConfiguration(),
                        page.get(index)))
            .flatMap(Optional::stream)
            .findFirst();
    if (problem.isPresent()) {
      throw new VerificationException(problem.get());
    }
  }

  private Optional<String> findProblem(Configuration ended, ConfigurationProof proof) {
    try {
      proof.verify(signing, ended);
    } catch (VerificationException exception) {
      return Optional.of(describeProof(ended) + " is invalid: " + exception.getMessage());
    }
    return proof.nextConfiguration().epoch() == ended.epoch() + 1
        ? Optional.empty()
        : Optional.of(
            "%s starts epoch=%d, expected the next one"
                .formatted(describeProof(ended), proof.nextConfiguration().epoch()));
  }

  private static String describeProof(Configuration ended) {
    return "the configuration proof of clusterId=%d epoch=%d"
        .formatted(ended.clusterId(), ended.epoch());
  }
}
