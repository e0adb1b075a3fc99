package io.kestrel.core.verification;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.runtime.Environment;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Tracks which voters have a gap in their ID index, from their queries for attestations. */
public final class ClusterCoverage {
  private final ChainStore chains;
  private final PeerDirectory directory;
  private final BooleanSupplier isOwnIndexComplete;
  private final AttestationQueries queries;
  private final Scheduler scheduler;

  public ClusterCoverage(
      ChainStore chains,
      PeerDirectory directory,
      BooleanSupplier isOwnIndexComplete,
      LongSupplier firstSkippedPosition,
      Environment environment) {
    this.chains = chains;
    this.directory = directory;
    this.isOwnIndexComplete = isOwnIndexComplete;
    this.queries =
        new AttestationQueries(directory.getIdentityKey(), firstSkippedPosition, environment);
    this.scheduler = environment.scheduler();
  }

  public void start() {
    scheduler.schedulePeriodically(Scheduler.TICK_NANOS, this::announceGap);
  }

  /**
   * Returns whether f + 1 running voters have every ID of a bank that moved here at {@code
   * movedPosition}, if this replica has them.
   */
  public boolean hasEnoughCompletePeers(long movedPosition) {
    Configuration configuration = findConfiguration();
    return configuration != null
        && countCompletePeers(configuration, movedPosition) >= configuration.getFaultTolerance();
  }

  /** Returns whether f + 1 running voters other than this replica have every ID. */
  public boolean canPeersAttest() {
    Configuration configuration = findConfiguration();
    return configuration != null
        && countCompletePeers(configuration, Long.MAX_VALUE) >= configuration.getWeakQuorumSize();
  }

  /**
   * Returns whether each quorum has a voter that has just asked for attestations, as one does that
   * waits for a block of a remote ID run.
   */
  public boolean needsQueryingVoter() {
    Configuration configuration = findConfiguration();
    if (configuration == null) {
      return false;
    }
    Map<Boolean, Long> countsByQuerying =
        configuration.voters().stream()
            .map(Voter::getIdentityKey)
            .filter(directory::isResponsive)
            .collect(Collectors.partitioningBy(queries::isQuerying, Collectors.counting()));
    return countsByQuerying.getOrDefault(true, 0L) > 0
        && countsByQuerying.getOrDefault(false, 0L) < configuration.getQuorumSize();
  }

  AttestationQueries getQueries() {
    return queries;
  }

  /** Queries also without a proposal, so that peers know of the gap before they admit a request. */
  private void announceGap() {
    Configuration configuration = findConfiguration();
    if (configuration != null && !isOwnIndexComplete.getAsBoolean()) {
      queries.queryVoters(configuration);
    }
  }

  private long countCompletePeers(Configuration configuration, long movedPosition) {
    return configuration.voters().stream()
        .map(Voter::getIdentityKey)
        .filter(key -> !key.equals(directory.getIdentityKey()))
        .filter(peer -> directory.isResponsive(peer) && queries.canCheckBank(peer, movedPosition))
        .count();
  }

  /** Returns null unless this replica is a voter. */
  private @Nullable Configuration findConfiguration() {
    Chain chain = chains.findOwnChain();
    return chain == null || chain.getConfiguration().findVoter(directory.getIdentityKey()) == null
        ? null
        : chain.getConfiguration();
  }
}
