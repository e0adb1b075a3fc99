package io.kestrel.core.verification;

import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Assigns each bundle of this replica to the voters with the fewest unattested requests. A slow
 * voter so receives less work, and a silent one almost none.
 */
final class VerifierLoads {
  /** A voter that has not attested gets another bundle after this time. */
  private static final long ASSIGNMENT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final PeerDirectory directory;

  /** The least recently assigned voter is first. */
  private final Map<PublicKey, Deque<Assignment>> assignmentsByVoter = new LinkedHashMap<>();

  private record Assignment(Hash bundleHash, int requestCount, long expiryNanos) {}

  VerifierLoads(PeerDirectory directory) {
    this.directory = directory;
  }

  List<PublicKey> selectVerifiers(Configuration configuration, long nowNanos) {
    assignmentsByVoter.keySet().removeIf(voter -> configuration.findVoterIndex(voter) < 0);
    for (Voter voter : configuration.voters()) {
      getAssignments(voter.getIdentityKey())
          .removeIf(assignment -> assignment.expiryNanos <= nowNanos);
    }
    return assignmentsByVoter.keySet().stream()
        .sorted(
            Comparator.comparing((PublicKey voter) -> !directory.isResponsive(voter))
                .thenComparingInt(this::countUnattestedRequests))
        .limit(configuration.getWeakQuorumSize())
        .toList();
  }

  void recordAssignment(PublicKey verifier, Hash bundleHash, int requestCount, long nowNanos) {
    Deque<Assignment> assignments = getAssignments(verifier);
    assignments.add(new Assignment(bundleHash, requestCount, nowNanos + ASSIGNMENT_LIFETIME_NANOS));
    assignmentsByVoter.remove(verifier);
    assignmentsByVoter.put(verifier, assignments);
  }

  /** A verifier that excludes most of a bundle is overloaded or faulty, and stays charged. */
  void recordAttestation(PublicKey verifier, BundleAttestation attestation) {
    Deque<Assignment> assignments = assignmentsByVoter.get(verifier);
    if (assignments != null) {
      assignments.removeIf(
          assignment ->
              assignment.bundleHash.equals(attestation.bundleHash())
                  && 2 * attestation.excludedIndexes().cardinality() < assignment.requestCount);
    }
  }

  private int countUnattestedRequests(PublicKey voter) {
    int requestCount = 0;
    for (Assignment assignment : getAssignments(voter)) {
      requestCount += assignment.requestCount;
    }
    return requestCount;
  }

  private Deque<Assignment> getAssignments(PublicKey voter) {
    return assignmentsByVoter.computeIfAbsent(voter, _ -> new ArrayDeque<>());
  }
}
