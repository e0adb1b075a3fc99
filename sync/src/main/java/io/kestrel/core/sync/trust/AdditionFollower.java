package io.kestrel.core.sync.trust;

import io.kestrel.core.runtime.PinnedConfiguration;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.stage.Peer;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.request.KnownPeers;
import io.kestrel.core.sync.request.RequestOutcome;
import io.kestrel.core.sync.request.SyncClient;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.ClusterStatus;
import io.kestrel.ledger.Ledger;
import io.kestrel.ledger.LedgerSnapshot;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.command.RegionOperation;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.receipt.AdditionStatement;
import io.kestrel.protocol.receipt.Certified;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Learns of clusters that were added beyond this replica's ledger, from the proofs of their {@link
 * AdditionCollector}s. A proof counts if f + 1 voters of a trusted cluster have signed it, which is
 * what a snapshot needs too. Used on the execution stage.
 */
public final class AdditionFollower {
  private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Ledger ledger;
  private final KnownPeers directory;
  private final ProofImporter importer;
  private final SyncClient client;
  private final BiConsumer<PublicKey, Integer> proofRequester;
  private final SkippedProofFetcher skippedProofs;
  private final Map<Integer, Configuration> firstConfigurations = new TreeMap<>();
  private final Set<PublicKey> pendingPeers = new HashSet<>();

  /** Replace the ledger's clusters while the ledger has fewer than {@link #backupSize} entries. */
  private List<ClusterState> backupClusters = List.of();

  private long backupSize;

  /** A peer's statements about one cluster, and the one that is proved, if any. */
  private record Page(List<AdditionStatement> claims, Optional<AdditionStatement> proved) {}

  /** {@code proofRequester} asks a peer for the configuration proofs of a trusted cluster. */
  public AdditionFollower(
      Ledger ledger,
      KnownPeers directory,
      ProofImporter importer,
      SyncClient client,
      @Nullable PinnedConfiguration pin,
      BiConsumer<PublicKey, Integer> proofRequester) {
    this.ledger = ledger;
    this.directory = directory;
    this.importer = importer;
    this.client = client;
    this.proofRequester = proofRequester;
    this.skippedProofs = new SkippedProofFetcher(pin, importer, client);
  }

  public void startFromBackup(LedgerSnapshot backupState) {
    backupClusters = backupState.getClusters();
    backupSize = backupState.getSize();
    listTrustedClusterIds().forEach(id -> directory.addDiscovered(getBaseConfiguration(id)));
  }

  /** Returns the clusters of the executed topology, and then those that are proved beyond it. */
  public List<Integer> listTrustedClusterIds() {
    List<Integer> clusterIds = new ArrayList<>(listExecutedClusterIds());
    firstConfigurations.keySet().stream()
        .filter(clusterId -> findExecutedConfiguration(clusterId) == null)
        .forEach(clusterIds::add);
    return clusterIds;
  }

  /** Returns the executed configuration of a cluster that is or was trusted, or else its first. */
  public Configuration getBaseConfiguration(int clusterId) {
    Configuration executed = findExecutedConfiguration(clusterId);
    return executed != null ? executed : Objects.requireNonNull(firstConfigurations.get(clusterId));
  }

  /** Asks {@code peer} for its proofs, unless it belongs to a cluster of the executed topology. */
  public void pollPeer(PublicKey peer) {
    Peer known = directory.findPeer(peer);
    if (known == null || findExecutedConfiguration(known.clusterId()) == null) {
      requestPage(peer, 0, ChainHeights.MAX_CLUSTER_COUNT);
    }
  }

  /** {@code maxPageCount} limits only the pages whose cluster stays untrusted. */
  private void requestPage(PublicKey peer, int firstClusterId, int maxPageCount) {
    if (maxPageCount == 0
        || firstClusterId > RegionOperation.MAX_CLUSTER_ID
        || !pendingPeers.add(peer)) {
      return;
    }
    Map<Integer, Configuration> trusted = new TreeMap<>();
    listTrustedClusterIds().forEach(id -> trusted.put(id, getBaseConfiguration(id)));
    client.<Page>sendRequest(
        peer,
        Topic.SYNC,
        new SyncRequest.GetAdditions(firstClusterId),
        REQUEST_TIMEOUT_NANOS,
        response -> verifyPage(ProofImporter.requireAdditions(response), trusted),
        outcome -> {
          pendingPeers.remove(peer);
          if (outcome instanceof RequestOutcome.Verified<Page> verified) {
            applyPage(peer, verified.value());
            int addedId = verified.value().claims().getFirst().getAddedClusterId();
            boolean isUseful = addedId >= firstClusterId && isKnown(addedId);
            requestPage(
                peer, Math.max(addedId, firstClusterId) + 1, maxPageCount - (isUseful ? 0 : 1));
          }
        });
  }

  /** Blocks. */
  private Page verifyPage(
      List<Certified<AdditionStatement>> proofs, Map<Integer, Configuration> trusted) {
    return new Page(
        proofs.stream().map(Certified::statement).toList(),
        proofs.stream()
            .filter(
                proof -> {
                  Configuration signer = trusted.get(proof.statement().clusterId());
                  return signer != null
                      && !trusted.containsKey(proof.statement().getAddedClusterId())
                      && proof.statement().epoch() >= signer.epoch()
                      && importer.verifyAddition(signer, proof);
                })
            .map(Certified::statement)
            .findFirst());
  }

  /**
   * A claim may be of an epoch that this replica has yet to prove, so that a later poll succeeds.
   */
  private void applyPage(PublicKey peer, Page page) {
    page.proved().map(AdditionStatement::firstConfiguration).ifPresent(this::addCluster);
    List<Integer> trustedIds = listTrustedClusterIds();
    for (AdditionStatement claim : page.claims()) {
      if (trustedIds.contains(claim.getAddedClusterId())) {
        proofRequester.accept(peer, claim.getAddedClusterId());
      } else if (trustedIds.contains(claim.clusterId())) {
        proofRequester.accept(peer, claim.clusterId());
        skippedProofs.fetchProofs(
            peer,
            getBaseConfiguration(claim.clusterId()),
            claim.epoch(),
            () -> !isKnown(claim.getAddedClusterId()));
      }
    }
  }

  private boolean isKnown(int clusterId) {
    return firstConfigurations.containsKey(clusterId)
        || findExecutedConfiguration(clusterId) != null;
  }

  private void addCluster(Configuration first) {
    firstConfigurations.putIfAbsent(first.clusterId(), first);
    directory.addDiscovered(first);
  }

  private @Nullable Configuration findExecutedConfiguration(int clusterId) {
    List<ClusterState> clusters =
        ledger.getSize() < backupSize ? backupClusters : ledger.getClusters();
    return clusterId < clusters.size() ? clusters.get(clusterId).findConfiguration() : null;
  }

  private List<Integer> listExecutedClusterIds() {
    return ledger.getSize() >= backupSize
        ? ledger.getTopology().clusterIds()
        : backupClusters.stream()
            .filter(cluster -> cluster.getStatus() == ClusterStatus.ACTIVE)
            .map(ClusterState::getClusterId)
            .toList();
  }
}
