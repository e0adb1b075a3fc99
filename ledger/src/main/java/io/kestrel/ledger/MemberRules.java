package io.kestrel.ledger;

import io.kestrel.protocol.command.MemberOperation;
import io.kestrel.protocol.crypto.SignatureScheme;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.membership.Member;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies the requests of a region's operators. It refuses a request that is unsafe as the cluster
 * stands, and queues the others; {@link ConfigurationRules} decides them when their conditions
 * hold.
 */
final class MemberRules {
  private final SignatureScheme scheme;
  private final Governance draft;
  private final ClusterState cluster;
  private final long position;

  MemberRules(SignatureScheme scheme, Governance draft, int clusterId, long position) {
    this.scheme = scheme;
    this.draft = draft;
    this.cluster = draft.editCluster(clusterId);
    this.position = position;
  }

  void applyOperation(MemberOperation operation) {
    cluster.requireStatus(ClusterStatus.ACTIVE);
    switch (operation) {
      case MemberOperation.AddMember(Member member) -> queueLearner(member, null);
      case MemberOperation.ReplaceMember(String name, Member replacement) -> {
        requireVoterWithoutChange(cluster.requireMember(name));
        queueLearner(replacement, name);
      }
      case MemberOperation.RemoveMember(String name, boolean allowLowerFaultTolerance) ->
          removeMember(cluster.requireMember(name), allowLowerFaultTolerance);
      case MemberOperation.SetMemberAddresses(Member member) -> setAddresses(member);
      case MemberOperation.CancelChange(String name) -> cancelChange(name);
    }
  }

  private void queueLearner(Member member, @Nullable String replacedName) {
    draft.admitLearner(scheme, cluster, member, position);
    queueChange(new PendingChange(position, member.name(), replacedName, false));
  }

  private void removeMember(MemberState member, boolean allowLowerFaultTolerance) {
    if (member.role == MemberRole.RETIRING) {
      cluster.members.remove(member);
      return;
    }
    requireVoterWithoutChange(member);
    // Queued removals count as done. Queued additions do not, since a learner may never be ready.
    List<MemberState> voters = new ArrayList<>(cluster.listLatestVoters());
    for (PendingChange change : cluster.pendingChanges) {
      if (change.addedName() == null) {
        voters.removeIf(voter -> change.changesVoteOf(voter.getName()));
      }
    }
    int voterCount = voters.size();
    voters.remove(member);
    ConfigurationRules.requireSafeVoters(voterCount, voters, allowLowerFaultTolerance);
    // Any of them may be decided first, though, and the removal would then wait for ever.
    for (PendingChange change : cluster.pendingChanges) {
      if (change.addedName() != null && change.removedName() == null) {
        voterCount++;
        ConfigurationRules.requireFaultTolerance(
            voterCount, voterCount - 1, allowLowerFaultTolerance);
      }
    }
    queueChange(new PendingChange(position, null, member.getName(), allowLowerFaultTolerance));
  }

  private void setAddresses(Member moved) {
    MemberState member = cluster.requireMember(moved.name());
    if (!member.getIdentityKey().equals(moved.identityKey())) {
      throw new CommandRejection(
          ResultCode.UNKNOWN_MEMBER,
          "identityKey=%s, expected %s of member %s; replace the member to change its key",
          moved.identityKey(),
          member.getIdentityKey(),
          moved.name());
    }
    if (moved.equals(member.member)) {
      throw new CommandRejection(
          ResultCode.WRONG_MEMBER_STATE, "member %s has these addresses already", moved.name());
    }
    CommandRejection.requireValidAddresses(moved);
    if (member.role == MemberRole.LEARNER) {
      member.member = moved;
      cluster.decisions.removeIf(
          decision -> decision.configuration().findVoter(moved.identityKey()) != null);
    } else {
      requireVoterWithoutChange(member);
      queueChange(new PendingChange(position, null, null, false, moved));
    }
  }

  private void cancelChange(String name) {
    PendingChange change = cluster.findPendingChange(name);
    if (RotationRules.cancelReplacement(cluster, name, position)) {
      return;
    }
    if (change == null) {
      throw new CommandRejection(
          ResultCode.NO_PENDING_CHANGE,
          "member %s has no pending change; if it has taken effect, request its reverse",
          name);
    }
    cluster.withdrawChange(change);
    String addedName = change.addedName();
    if (addedName != null) {
      cluster.members.remove(cluster.requireMember(addedName));
      // Rules version 1 accepted the removal of a learner whose promotion was decided.
      if (cluster.findPendingChange(addedName) != null) {
        cancelChange(addedName);
      }
    }
  }

  private void queueChange(PendingChange change) {
    cluster.pendingChanges.add(change);
    CommandRejection.requireCapacity(
        "pendingChangeCount", cluster.pendingChanges.size(), ClusterState.MAX_PENDING_CHANGE_COUNT);
  }

  private void requireVoterWithoutChange(MemberState member) {
    PendingChange change = cluster.findPendingChange(member.getName());
    if (change != null) {
      throw new CommandRejection(
          ResultCode.CHANGE_PENDING,
          "member %s is in the change requested at position=%d; wait for it or cancel it",
          member.getName(),
          change.position());
    }
    if (cluster.rotation.findSpare(member.getIdentityKey()) != null) {
      throw new CommandRejection(
          ResultCode.WRONG_MEMBER_STATE,
          "member %s is a spare, expected a voter; see 'kestrel spare revoke'",
          member.getName());
    }
    if (cluster.findLatestVoter(member) == null) {
      throw new CommandRejection(
          ResultCode.WRONG_MEMBER_STATE,
          "member %s is leaving or has left, expected a voter",
          member.getName());
    }
  }
}
