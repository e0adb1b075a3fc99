package io.kestrel.core.sync.history;

import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * The active clusters as a retired replica knows them. Its ledger ends soon after its own
 * retirement, so a later one counts once f + 1 voters of a remaining cluster have confirmed it.
 * Silence never counts. Used on the execution stage.
 */
public final class RemainingClusters {
  private final Supplier<List<Integer>> trustedClusterIds;
  private final IntFunction<Configuration> newestConfigurations;
  private final Supplier<Confirmations> confirmationsFactory;
  private final Map<Integer, Confirmations> confirmationsByClusterId = new HashMap<>();
  private final Set<Integer> retiredIds = new HashSet<>();

  public RemainingClusters(
      Supplier<List<Integer>> trustedClusterIds,
      IntFunction<Configuration> newestConfigurations,
      Supplier<Confirmations> confirmationsFactory) {
    this.trustedClusterIds = trustedClusterIds;
    this.newestConfigurations = newestConfigurations;
    this.confirmationsFactory = confirmationsFactory;
  }

  List<Integer> listClusterIds() {
    return trustedClusterIds.get().stream()
        .filter(clusterId -> !retiredIds.contains(clusterId))
        .toList();
  }

  /** Asks the voters of {@code witnessId} whether {@code clusterId} is retired. */
  void pollRetirement(int clusterId, int witnessId) {
    Confirmations confirmations =
        confirmationsByClusterId.computeIfAbsent(clusterId, _ -> confirmationsFactory.get());
    Configuration witness = newestConfigurations.apply(witnessId);
    List<PublicKey> voters = witness.voters().stream().map(Voter::getIdentityKey).toList();
    for (PublicKey voter : voters) {
      confirmations.renewConfirmation(
          voter,
          new SyncRequest.ConfirmRetired(clusterId),
          () -> {
            if (voters.stream().filter(confirmations::hasConfirmed).count()
                >= witness.getWeakQuorumSize()) {
              retiredIds.add(clusterId);
            }
          });
    }
  }
}
