package io.kestrel.client.internal.session;

import io.kestrel.client.state.TrustedState;
import io.kestrel.protocol.api.ReplicaState;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.membership.Configuration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the network while every cluster that the client knows is retired or unavailable. The seeds
 * that claim a later network epoch are asked round-robin for a {@link SuccessorProof}.
 */
final class SuccessorSearch {
  private static final int RETRY_TICK_COUNT = 5;

  private final SessionEnvironment environment;
  private final TrustedState trustedState;
  private final SeedLinks seeds;
  private final Genesis genesis;
  private final ConfigurationFollower configurations;
  private final BooleanSupplier areKnownClustersUnavailable;
  private final Runnable progressListener;

  /** By cluster ID, over all attempts. A seed that repeats proofs makes no progress. */
  private final Map<Integer, Long> provedEpochs = new HashMap<>();

  private @Nullable SuccessorProof proof;
  private int idleTickCount = RETRY_TICK_COUNT;
  private int seedIndex;

  SuccessorSearch(
      SessionEnvironment environment,
      TrustedState trustedState,
      SeedLinks seeds,
      Genesis genesis,
      ConfigurationFollower configurations,
      BooleanSupplier areKnownClustersUnavailable,
      Runnable progressListener) {
    this.environment = environment;
    this.trustedState = trustedState;
    this.seeds = seeds;
    this.genesis = genesis;
    this.configurations = configurations;
    this.areKnownClustersUnavailable = areKnownClustersUnavailable;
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
            genesis,
            candidates.get(Math.floorMod(seedIndex++, candidates.size())),
            configurations,
            areKnownClustersUnavailable,
            this::recordProved);
    proof.start(progressListener);
  }

  private void recordProved(Configuration configuration) {
    if (configuration.epoch() > provedEpochs.getOrDefault(configuration.clusterId(), -1L)) {
      provedEpochs.put(configuration.clusterId(), configuration.epoch());
      progressListener.run();
    }
  }

  private List<ReplicaLink> listCandidates() {
    return seeds.getLinks().stream().filter(this::claimsLaterTopology).toList();
  }

  private boolean claimsLaterTopology(ReplicaLink link) {
    ReplicaState state = link.getState();
    return state != null && state.getNetworkEpoch() > trustedState.getState().networkEpoch();
  }
}
