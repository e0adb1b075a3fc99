package io.kestrel.core.verification;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.pool.IndexCoverage;
import io.kestrel.core.runtime.Environment;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tracks which voters have a gap in their ID index. While at most f running voters have none, those
 * with disjoint gaps attest for each other; docs/protocol.md has the argument.
 */
public final class ClusterCoverage {
  private final ChainStore chains;
  private final PeerDirectory directory;
  private final IndexCoverage ownCoverage;
  private final AttestationQueries queries;
  private final Scheduler scheduler;
  private final Map<PublicKey, PartialAttestation> latestByPeer = new HashMap<>();
  private @Nullable PartialAttestation ownAttestation;

  public ClusterCoverage(
      ChainStore chains,
      PeerDirectory directory,
      IndexCoverage ownCoverage,
      Environment environment) {
    this.chains = chains;
    this.directory = directory;
    this.ownCoverage = ownCoverage;
    this.queries = new AttestationQueries(directory.getIdentityKey(), environment);
    this.scheduler = environment.scheduler();
  }

  public void start() {
    scheduler.schedulePeriodically(Scheduler.TICK_NANOS, this::announceGap);
  }

  /** Returns whether f + 1 running voters have every ID, if this replica has them. */
  public boolean hasEnoughCompletePeers() {
    Configuration configuration = findConfiguration();
    return configuration != null
        && countCompletePeers(configuration) >= configuration.getFaultTolerance();
  }

  /** Returns whether another voter can propose requests, and needs this one's partial check. */
  public boolean canVoteByPartialCheck() {
    Configuration configuration = findConfiguration();
    if (configuration == null || !needsPartialChecks()) {
      return false;
    }
    long completeCount = countCompletePeers(configuration);
    long coveringCount =
        streamResponsivePeers(configuration)
            .filter(queries::isQuerying)
            .flatMap(peer -> Stream.ofNullable(latestByPeer.get(peer)))
            .filter(attestation -> attestation.coversRange(ownCoverage.getGapBounds()))
            .count();
    return completeCount > 0 && completeCount + coveringCount >= configuration.getWeakQuorumSize();
  }

  /** Returns whether too few voters have every ID to attest for those with a gap. */
  public boolean needsPartialChecks() {
    Configuration configuration = findConfiguration();
    return configuration != null
        && countCompletePeers(configuration) < configuration.getWeakQuorumSize();
  }

  AttestationQueries getQueries() {
    return queries;
  }

  void onAttestation(PublicKey sender, PartialAttestation attestation) {
    if (latestByPeer.put(sender, attestation) == null) {
      latestByPeer.keySet().removeIf(peer -> !directory.isLocalPeer(peer));
    }
  }

  /** Reports a proposal that has passed this replica's check against the IDs that it knows. */
  void onPartialCheck(Hash headerHash, boolean confirmsAllMarks) {
    PartialAttestation attestation =
        new PartialAttestation(headerHash, ownCoverage.getGapBounds(), confirmsAllMarks);
    if (!attestation.equals(ownAttestation)) {
      ownAttestation = attestation;
      sendIfNeeded(attestation);
    }
  }

  /** Returns whether the partial checks of this replica and {@code peer} make a whole one. */
  boolean completesOwnCheck(PublicKey peer, Hash headerHash) {
    PartialAttestation own = ownAttestation;
    PartialAttestation other = latestByPeer.get(peer);
    return own != null
        && other != null
        && own.headerHash().equals(headerHash)
        && other.headerHash().equals(headerHash)
        && other.coversRange(own.gap())
        && (own.confirmsAllMarks() || other.confirmsAllMarks());
  }

  /** Also without a proposal, since clients send nothing until f + 1 voters accept writes. */
  private void announceGap() {
    Configuration configuration = findConfiguration();
    if (configuration != null && !ownCoverage.areAllBanksComplete()) {
      queries.queryVoters(configuration);
      sendIfNeeded(
          ownAttestation != null
              ? ownAttestation
              : new PartialAttestation(Hash.ZERO, ownCoverage.getGapBounds(), false));
    }
  }

  private void sendIfNeeded(PartialAttestation attestation) {
    if (needsPartialChecks()) {
      queries.sendToQueryingPeers(attestation);
    }
  }

  private long countCompletePeers(Configuration configuration) {
    return streamResponsivePeers(configuration).filter(peer -> !queries.isQuerying(peer)).count();
  }

  private Stream<PublicKey> streamResponsivePeers(Configuration configuration) {
    return configuration.voters().stream()
        .map(Voter::getIdentityKey)
        .filter(key -> !key.equals(directory.getIdentityKey()) && directory.isResponsive(key));
  }

  /** Returns null unless this replica is a voter. */
  private @Nullable Configuration findConfiguration() {
    Chain chain = chains.findOwnChain();
    return chain == null || chain.getConfiguration().findVoter(directory.getIdentityKey()) == null
        ? null
        : chain.getConfiguration();
  }
}
