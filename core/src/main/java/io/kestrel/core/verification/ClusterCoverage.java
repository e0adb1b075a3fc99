package io.kestrel.core.verification;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.runtime.Environment;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.function.BooleanSupplier;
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
      Environment environment) {
    this.chains = chains;
    this.directory = directory;
    this.isOwnIndexComplete = isOwnIndexComplete;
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

  /** Returns whether f + 1 running voters other than this replica have every ID. */
  public boolean canPeersAttest() {
    Configuration configuration = findConfiguration();
    return configuration != null
        && countCompletePeers(configuration) >= configuration.getWeakQuorumSize();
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

  private long countCompletePeers(Configuration configuration) {
    return configuration.voters().stream()
        .map(Voter::getIdentityKey)
        .filter(key -> !key.equals(directory.getIdentityKey()))
        .filter(peer -> directory.isResponsive(peer) && !queries.isQuerying(peer))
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
