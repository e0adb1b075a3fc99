package io.kestrel.ledger;

import io.kestrel.protocol.command.RotationOperation;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SignatureScheme;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.membership.Member;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds spares to an edited cluster's pool, and removes unused ones. */
final class SpareRules {
  private SpareRules() {}

  static void approveSpares(
      SignatureScheme scheme,
      Governance draft,
      ClusterState cluster,
      RotationOperation.ApproveSpares approval,
      long timeMillis) {
    if (approval.expiryMillis() < timeMillis) {
      throw new CommandRejection(
          ResultCode.SPARE_NOT_ELIGIBLE,
          "the approval has expiry=%s, expected a time after the chain time %s",
          Instant.ofEpochMilli(approval.expiryMillis()),
          Instant.ofEpochMilli(timeMillis));
    }
    List<Spare> spares = cluster.rotation.spares;
    for (Member member : approval.members()) {
      Spare approved = new Spare(member, approval.expiryMillis(), false);
      Spare listed = cluster.rotation.findSpare(member.identityKey());
      if (listed != null && listed.member().equals(member)) {
        spares.set(spares.indexOf(listed), approved);
        continue;
      }
      requireUnused(cluster, member);
      MemberState nameHolder = cluster.findMemberByName(member.name());
      draft.requireNewMember(
          scheme, cluster, member, nameHolder != null && nameHolder.role != MemberRole.RETIRING);
      cluster.rotation.removeFormerMember(member.identityKey());
      spares.add(approved);
    }
    CommandRejection.requireCapacity(
        "spareCount", spares.size(), RotationOperation.MAX_SPARE_COUNT);
  }

  private static void requireUnused(ClusterState cluster, Member member) {
    PublicKey key = member.identityKey();
    FormerMember formerSpare = cluster.rotation.findFormerSpare(key);
    boolean isRevoked = formerSpare != null && formerSpare.reason() == DepartureReason.REVOKED;
    if (isRevoked
        || cluster.rotation.findFormerVoter(key) != null
        || cluster.getConfiguration().findVoter(key) != null) {
      throw new CommandRejection(
          ResultCode.SPARE_NOT_ELIGIBLE,
          "%s with identityKey=%s %s, expected an unused key; create a new spare with 'kestrel"
              + " init'",
          member.name(),
          key,
          isRevoked ? "was revoked" : "is or was a voter");
    }
  }

  /**
   * Revokes what former operators have approved. Any chain can order that, so the spare of a
   * pending replacement is only marked, and the own chain withdraws its decision.
   */
  static void revokeAll(ClusterState cluster, long position) {
    for (Spare spare : List.copyOf(cluster.rotation.spares)) {
      if (findReplacement(cluster, spare) == null) {
        removeSpare(cluster, spare, DepartureReason.OPERATORS_CHANGED, position);
      }
    }
    cluster.rotation.spares.replaceAll(
        spare -> new Spare(spare.member(), spare.expiryMillis(), true));
  }

  /** Removes an unused spare, with its learner and its pending replacement. */
  static void removeSpare(
      ClusterState cluster, Spare spare, DepartureReason reason, long position) {
    PendingChange change = findReplacement(cluster, spare);
    if (change != null) {
      cluster.withdrawChange(change);
    }
    cluster.members.removeIf(member -> member.getIdentityKey().equals(spare.getIdentityKey()));
    cluster.rotation.spares.remove(spare);
    RotationState.appendFormerMember(
        cluster.rotation.formerSpares, spare.member(), position, reason);
  }

  private static @Nullable PendingChange findReplacement(ClusterState cluster, Spare spare) {
    return cluster.findMember(spare.getIdentityKey()) == null
        ? null
        : cluster.findPendingChange(spare.getName());
  }
}
