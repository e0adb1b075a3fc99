package io.kestrel.core.membership;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.ViewHolder;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.MemberRole;
import io.kestrel.ledger.MemberState;
import io.kestrel.protocol.crypto.PublicKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Erases each epoch key once the executed ledger has no further use for it, so that removed
 * replicas cannot forge an ended epoch. Used on the ordering stage.
 *
 * <p>A key that the ledger does not list has not necessarily ended: its registration may be in a
 * batch that has yet to execute. It has ended if the ledger listed it before, or lists a newer key,
 * because keys are registered and used in the order in which they were stored.
 */
final class EpochKeyEraser {
  private final int clusterId;
  private final PublicKey identityKey;
  private final ViewHolder views;
  private final ChainStore chains;
  private final ReplicaStorage storage;
  private final Environment environment;
  private final Set<PublicKey> previouslyListedKeys = new HashSet<>();
  private boolean erasing;

  EpochKeyEraser(
      int clusterId,
      PublicKey identityKey,
      ViewHolder views,
      ChainStore chains,
      ReplicaStorage storage,
      Environment environment) {
    this.clusterId = clusterId;
    this.identityKey = identityKey;
    this.views = views;
    this.chains = chains;
    this.storage = storage;
    this.environment = environment;
  }

  /** Notes the keys that the ledger lists now. Called after each change of its membership. */
  void recordListedKeys() {
    previouslyListedKeys.addAll(listLedgerKeys());
    previouslyListedKeys.retainAll(storage.epochKeys().listPublicKeys());
  }

  boolean areEndedKeysErased() {
    return !erasing && listEndedKeys().isEmpty();
  }

  /** Starts to erase the ended keys, if there are any, and calls {@code onErased} afterwards. */
  void eraseEndedKeys(Runnable onErased) {
    List<PublicKey> endedKeys = listEndedKeys();
    if (erasing || endedKeys.isEmpty()) {
      return;
    }
    erasing = true;
    // The certificate that ended the epoch has to outlive the keys that could sign it again.
    storage.log().sync(() -> submitErasure(endedKeys, onErased));
  }

  private void submitErasure(List<PublicKey> endedKeys, Runnable onErased) {
    environment
        .workers()
        .submit(
            Workers.Pool.MAINTENANCE,
            () -> {
              storage.epochKeys().erase(endedKeys);
              return endedKeys.size();
            },
            keyCount -> {
              erasing = false;
              environment.diagnostics().recordEvent("epoch_keys_erased", "keyCount=%d", keyCount);
              onErased.run();
            });
  }

  private List<PublicKey> listEndedKeys() {
    List<PublicKey> heldKeys = storage.epochKeys().listPublicKeys();
    if (hasLeft() || views.getHistory().handoverComplete()) {
      return heldKeys;
    }
    List<PublicKey> listedKeys = listLedgerKeys();
    List<PublicKey> endedKeys = new ArrayList<>();
    boolean newerKeyListed = false;
    for (PublicKey key : heldKeys.reversed()) {
      if (listedKeys.contains(key)) {
        newerKeyListed = true;
      } else if (newerKeyListed || previouslyListedKeys.contains(key)) {
        endedKeys.add(key);
      }
    }
    // A batch of Kestrel 0.1.0 can begin an epoch whose decision the ledger has just withdrawn.
    Chain chain = chains.findOwnChain();
    if (chain != null
        && chain.getConfiguration().epoch()
            > views.getLedger().getConfiguration(clusterId).epoch()) {
      endedKeys.remove(chain.getConfiguration().findSigningKey(identityKey));
    }
    return endedKeys;
  }

  private List<PublicKey> listLedgerKeys() {
    MemberState member = views.getLedger().findMember(clusterId, identityKey);
    return member == null
        ? List.of()
        : views.getLedger().getClusters().get(clusterId).listKeys(member);
  }

  private boolean hasLeft() {
    ClusterState cluster = views.getLedger().findCluster(clusterId);
    MemberState member = views.getLedger().findMember(clusterId, identityKey);
    return (cluster != null && !cluster.isListed())
        || (member != null && member.getRole() == MemberRole.RETIRING);
  }
}
