package io.kestrel.client.admin;

import io.kestrel.protocol.api.ClusterMembership;
import io.kestrel.protocol.api.MemberStatus;
import io.kestrel.protocol.api.Membership;
import io.kestrel.protocol.api.Operators;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Member;
import java.util.List;
import java.util.Optional;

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
}
