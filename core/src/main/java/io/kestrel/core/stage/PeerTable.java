package io.kestrel.core.stage;

import io.kestrel.protocol.crypto.PublicKey;
import java.util.List;
import java.util.Map;

/**
 * The replicas that this one talks to. It changes only with the membership. It decides routing and
 * access alone: no signature is checked against it.
 *
 * @param localPeers the other voters, learners and retiring members of this replica's cluster
 * @param votersByClusterId each cluster's newest known voters, in order
 */
public record PeerTable(
    Map<PublicKey, Peer> peers,
    List<PublicKey> localPeers,
    Map<Integer, List<PublicKey>> votersByClusterId) {
  public static final PeerTable EMPTY = new PeerTable(Map.of(), List.of(), Map.of());

  public PeerTable {
    peers = Map.copyOf(peers);
    localPeers = List.copyOf(localPeers);
    votersByClusterId = Map.copyOf(votersByClusterId);
  }
}
