package io.kestrel.core.sync.request;

import io.kestrel.core.stage.Peer;
import io.kestrel.core.stage.PeerControl;
import io.kestrel.core.stage.PeerSnapshot;
import io.kestrel.core.stage.StagePort;
import io.kestrel.ledger.ClusterStatus;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.membership.Voter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Execution's copy of what ordering knows of the peers; see {@link PeerSnapshot}. */
public final class KnownPeers {
  private final int ownClusterId;
  private final PublicKey identityKey;
  private final Ledger ledger;
  private final StagePort<PeerControl> ordering;
  private PeerSnapshot snapshot = PeerSnapshot.EMPTY;
  private List<Member> retiredSources = List.of();

  public KnownPeers(
      int ownClusterId, PublicKey identityKey, Ledger ledger, StagePort<PeerControl> ordering) {
    this.ownClusterId = ownClusterId;
    this.identityKey = identityKey;
    this.ledger = ledger;
    this.ordering = ordering;
  }

  public void setSnapshot(PeerSnapshot newSnapshot) {
    snapshot = newSnapshot;
  }

  public PeerSnapshot getSnapshot() {
    return snapshot;
  }

  public int getOwnClusterId() {
    return ownClusterId;
  }

  public PublicKey getIdentityKey() {
    return identityKey;
  }

  public @Nullable Peer findPeer(PublicKey peerKey) {
    return snapshot.table().peers().get(peerKey);
  }

  public boolean isLocalPeer(PublicKey peerKey) {
    Peer peer = findPeer(peerKey);
    return peer != null && peer.clusterId() == ownClusterId;
  }

  public List<PublicKey> getLocalPeers() {
    return snapshot.table().localPeers();
  }

  public List<PublicKey> getVoters(int clusterId) {
    return snapshot.table().votersByClusterId().getOrDefault(clusterId, List.of());
  }

  /** Returns whether {@code peerKey} is this replica, or is connected and was heard recently. */
  public boolean isResponsive(PublicKey peerKey) {
    return peerKey.equals(identityKey) || snapshot.responsivePeers().contains(peerKey);
  }

  /**
   * Lets later messages reach the voters of a proved configuration. Only a newer epoch or a new
   * cluster causes this call, so the proofs bound the messages.
   */
  public void addDiscovered(Configuration configuration) {
    ordering.send(control -> control.addDiscovered(configuration));
  }

  /** Returns the last voters of the retired clusters, and lets later messages reach them. */
  public List<PublicKey> listRetiredSources() {
    List<Member> members =
        ledger.getClusters().stream()
            .filter(cluster -> cluster.getStatus() == ClusterStatus.RETIRED)
            .flatMap(cluster -> cluster.getConfiguration().voters().stream())
            .map(Voter::member)
            .filter(member -> !member.identityKey().equals(identityKey))
            .toList();
    if (!members.equals(retiredSources)) {
      retiredSources = members;
      ordering.send(control -> control.addRetiredSources(members));
    }
    return members.stream().map(Member::identityKey).distinct().toList();
  }
}
