package io.kestrel.client.internal.session;

import io.kestrel.client.state.TrustedState;
import io.kestrel.protocol.api.ReplicaState;
import io.kestrel.protocol.membership.Configuration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the network after every cluster that the client knows has been retired. The seeds that
 * claim a later network epoch are asked round-robin for a {@link SuccessorProof}.
 */
final class SuccessorSearch {
  private static final int RETRY_TICK_COUNT = 5;

  private final SessionEnvironment environment;
  private final TrustedState trustedState;
  private final SeedLinks seeds;
  private final List<Configuration> genesisConfigurations;
  private final ConfigurationFollower configurations;
  private final Runnable progressListener;
  private @Nullable SuccessorProof proof;
  private int idleTickCount = RETRY_TICK_COUNT;
  private int seedIndex;

  SuccessorSearch(
      SessionEnvironment environment,
      TrustedState trustedState,
      SeedLinks seeds,
      List<Configuration> genesisConfigurations,
      ConfigurationFollower configurations,
      Runnable progressListener) {
    this.environment = environment;
    this.trustedState = trustedState;
    this.seeds = seeds;
    this.genesisConfigurations = genesisConfigurations;
    this.configurations = configurations;
    this.progressListener = progressListener;
  }

  boolean hasCandidates() {
    return !listCandidates().isEmpty();
  }

  /** Runs once per tick while no known cluster accepts writes. */
  void onTick() {
    if (proof != null && !proof.isFinished()) {
      proof.onTick();
      return;
    }
    List<ReplicaLink> candidates = listCandidates();
    if (candidates.isEmpty() || ++idleTickCount < RETRY_TICK_COUNT) {
      return;
    }
    idleTickCount = 0;
    proof =
        new SuccessorProof(
            environment,
            trustedState,
            genesisConfigurations,
            candidates.get(Math.floorMod(seedIndex++, candidates.size())),
            configurations,
            progressListener);
    proof.start();
  }

  private List<ReplicaLink> listCandidates() {
    return seeds.getLinks().stream().filter(this::claimsLaterTopology).toList();
  }

  private boolean claimsLaterTopology(ReplicaLink link) {
    ReplicaState state = link.getState();
    return state != null && state.getNetworkEpoch() > trustedState.getState().networkEpoch();
  }
}
