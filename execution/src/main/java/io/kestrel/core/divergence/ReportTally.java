package io.kestrel.core.divergence;

import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.Topology;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.VoterSignature;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The latest report of each peer. A signature is verified only when it is counted, so matching
 * roots cost no verification, and no peer costs more than one per tick.
 */
final class ReportTally {
  private static final class ReceivedReport {
    final ReportMessage.SignedReport signed;
    @Nullable Boolean isValid;

    ReceivedReport(ReportMessage.SignedReport signed) {
      this.signed = signed;
    }
  }

  private final SigningContext signing;
  private final Map<PublicKey, ReceivedReport> reports = new TreeMap<>();

  ReportTally(SigningContext signing) {
    this.signing = signing;
  }

  void addReport(PublicKey sender, ReportMessage.SignedReport signed) {
    reports.put(sender, new ReceivedReport(signed));
  }

  void removeSenders(Predicate<PublicKey> isRemoved) {
    reports.keySet().removeIf(isRemoved);
  }

  /** Returns the distinct reported digests that match {@code filter}, unverified, oldest first. */
  List<StateDigest> listDigests(Predicate<StateDigest> filter) {
    return reports.values().stream()
        .flatMap(received -> received.signed.report().digests().stream())
        .filter(filter)
        .distinct()
        .sorted(Comparator.comparing(StateDigest::getCut))
        .toList();
  }

  /** Returns the peers that signed {@code digest} as voters of {@code configuration}. */
  List<PublicKey> listSigners(Configuration configuration, StateDigest digest) {
    List<PublicKey> signers = new ArrayList<>();
    for (int voterIndex = 0; voterIndex < configuration.voters().size(); voterIndex++) {
      PublicKey voter = configuration.voters().get(voterIndex).getIdentityKey();
      ReceivedReport received = reports.get(voter);
      if (received != null
          && received.signed.report().digests().contains(digest)
          && verifyReport(received, configuration, voterIndex)) {
        signers.add(voter);
      }
    }
    return signers;
  }

  boolean hasWeakQuorum(Configuration configuration, StateDigest digest) {
    return listSigners(configuration, digest).size() >= configuration.getWeakQuorumSize();
  }

  /**
   * Returns whether n - f voters of {@code own} signed {@code digest}, or f + 1 in each of a
   * majority of the acceptors, and in two of {@code all}. One region is never enough: a diverged
   * voter and f liars would be one.
   */
  boolean isConclusive(
      StateDigest digest, Configuration own, List<Configuration> all, Topology topology) {
    List<Integer> signingIds =
        all.stream()
            .filter(cluster -> hasWeakQuorum(cluster, digest))
            .map(Configuration::clusterId)
            .toList();
    return listSigners(own, digest).size() >= own.getQuorumSize()
        || (signingIds.size() > 1 && topology.hasMajority(signingIds::contains));
  }

  private boolean verifyReport(
      ReceivedReport received, Configuration configuration, int voterIndex) {
    StateReport report = received.signed.report();
    if (report.clusterId() != configuration.clusterId()
        || report.epoch() != configuration.epoch()) {
      return false;
    }
    if (received.isValid == null) {
      VoterSignature signature = new VoterSignature(voterIndex, received.signed.signature());
      received.isValid =
          configuration.isValidSignature(signing, Domain.STATE_REPORT, report, signature);
    }
    return received.isValid;
  }
}
