package io.kestrel.core.sync.history;

import io.kestrel.core.runtime.Topic;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.core.sync.request.RequestOutcome;
import io.kestrel.core.sync.request.SyncClient;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.genesis.Topology;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The topology as a retired replica knows it. Its ledger ends soon after its own retirement, so it
 * takes a later one, whole, once f + 1 voters of a remaining cluster report the same. Silence never
 * counts. Used on the execution stage.
 */
public final class RemainingClusters {
  private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Ledger ledger;
  private final Supplier<List<Integer>> trustedClusterIds;
  private final IntFunction<Configuration> newestConfigurations;
  private final SyncClient client;
  private final Set<PublicKey> pendingVoters = new HashSet<>();
  private final Map<PublicKey, Topology> reportsByVoter = new HashMap<>();
  private @Nullable Topology reported;

  public RemainingClusters(
      Ledger ledger,
      Supplier<List<Integer>> trustedClusterIds,
      IntFunction<Configuration> newestConfigurations,
      SyncClient client) {
    this.ledger = ledger;
    this.trustedClusterIds = trustedClusterIds;
    this.newestConfigurations = newestConfigurations;
    this.client = client;
  }

  Topology getTopology() {
    return reported != null && reported.networkEpoch() > ledger.getTopology().networkEpoch()
        ? reported
        : ledger.getTopology();
  }

  /**
   * Returns the clusters whose voters are proved: those of {@link #getTopology}, and those that
   * were added after it.
   */
  List<Integer> listClusterIds() {
    List<Integer> executedIds = ledger.getTopology().clusterIds();
    List<Integer> knownIds = getTopology().clusterIds();
    return trustedClusterIds.get().stream()
        .filter(clusterId -> knownIds.contains(clusterId) || !executedIds.contains(clusterId))
        .toList();
  }

  /** Asks the voters of {@code witnessId} for the topology that they have executed. */
  void pollTopology(int witnessId) {
    Configuration witness = newestConfigurations.apply(witnessId);
    for (Voter voter : witness.voters()) {
      PublicKey key = voter.getIdentityKey();
      if (pendingVoters.add(key)) {
        client.sendRequest(
            key,
            Topic.SYNC,
            new SyncRequest.GetTopology(),
            REQUEST_TIMEOUT_NANOS,
            response -> response.requireType(SyncResponse.ExecutedTopology.class).topology(),
            outcome -> {
              pendingVoters.remove(key);
              if (outcome instanceof RequestOutcome.Verified<Topology> verified) {
                recordReport(witness, key, verified.value());
              }
            });
      }
    }
  }

  private void recordReport(Configuration witness, PublicKey sender, Topology topology) {
    reportsByVoter.put(sender, topology);
    long reportCount =
        witness.voters().stream()
            .filter(voter -> topology.equals(reportsByVoter.get(voter.getIdentityKey())))
            .count();
    if (reportCount >= witness.getWeakQuorumSize()
        && topology.networkEpoch() > getTopology().networkEpoch()) {
      reported = topology;
    }
  }
}
