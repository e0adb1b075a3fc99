package io.kestrel.client.admin;

import io.kestrel.protocol.api.ClusterMembership;
import io.kestrel.protocol.api.MemberStatus;
import io.kestrel.protocol.api.Membership;
import io.kestrel.protocol.api.Operators;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.genesis.Topology;
import io.kestrel.protocol.membership.Member;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Look-ups in a replica's view of the membership. */
public final class MembershipViews {
  private MembershipViews() {}

  public static Optional<ClusterMembership> findCluster(Membership membership, int clusterId) {
    return membership.getClustersList().stream()
        .filter(cluster -> cluster.getClusterId() == clusterId)
        .findFirst();
  }

  /** Returns the newest cluster of {@code regionName}: a cancelled one frees its name. */
  public static Optional<ClusterMembership> findCluster(Membership membership, String regionName) {
    return membership.getClustersList().stream()
        .filter(cluster -> cluster.getName().equals(regionName))
        .reduce((older, newer) -> newer);
  }

  public static Optional<MemberStatus> findMember(ClusterMembership cluster, String memberName) {
    return cluster.getMembersList().stream()
        .filter(status -> decodeMember(status).name().equals(memberName))
        .findFirst();
  }

  /** Returns no keys and a threshold of 0 for a region that is not listed. */
  static Operators getOperators(Membership membership, Scope scope) {
    if (scope instanceof Scope.AnyOperatorScope any) {
      return findCluster(membership, any.clusterId())
          .map(
              cluster ->
                  cluster.getOperators().toBuilder()
                      .setThreshold(1)
                      .setNextSequence(cluster.getRotation().getNextSequence())
                      .build())
          .orElse(Operators.getDefaultInstance());
    }
    if (!(scope instanceof Scope.RegionScope region)) {
      return membership.getNetworkOperators();
    }
    return findCluster(membership, region.clusterId())
        .map(ClusterMembership::getOperators)
        .orElse(Operators.getDefaultInstance());
  }

  static List<PublicKey> decodeKeys(Operators operators) {
    return operators.getPublicKeysList().stream()
        .map(key -> ByteReader.decode(key.toByteArray(), PublicKey::decode))
        .toList();
  }

  public static Member decodeMember(MemberStatus status) {
    return ByteReader.decode(status.getMember().toByteArray(), Member::decode);
  }

  /** Returns the active clusters and their roles, in the order of their IDs. */
  public static Topology getTopology(Membership membership) {
    List<ClusterMembership> active =
        membership.getClustersList().stream()
            .filter(cluster -> cluster.getState() == ClusterMembership.State.STATE_ACTIVE)
            .toList();
    return new Topology(
        membership.getNetworkEpoch(),
        active.stream().map(ClusterMembership::getClusterId).toList(),
        active.stream()
            .filter(cluster -> !cluster.getNonAcceptor())
            .map(ClusterMembership::getClusterId)
            .toList());
  }

  /** Returns the acceptors, and which regions the network may lose, in words for an operator. */
  public static String describeLossBound(Membership membership) {
    Topology topology = getTopology(membership);
    String names =
        membership.getClustersList().stream()
            .filter(cluster -> topology.isAcceptor(cluster.getClusterId()))
            .map(ClusterMembership::getName)
            .collect(Collectors.joining(", "));
    String bound =
        "the loss of %d of them%s"
            .formatted(
                topology.getToleratedLossCount(),
                topology.hasNonAcceptors() ? ", and of all other regions" : "");
    return (membership.getLossBoundRenewed()
            ? "The acceptors are %s. Saved data survives %s."
            : "The acceptors are %s. Saved data will survive %s, once a majority of them confirms"
                + " the whole history; until then the earlier acceptors' bound applies too.")
        .formatted(names, bound);
  }
}
