package io.kestrel.client.admin;

import io.kestrel.client.admin.ChangeProgress.State;
import io.kestrel.protocol.api.ClusterMembership;
import io.kestrel.protocol.api.MemberStatus;
import io.kestrel.protocol.api.Membership;
import io.kestrel.protocol.api.RequestedChange;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.MemberOperation.AddMember;
import io.kestrel.protocol.command.MemberOperation.RemoveMember;
import io.kestrel.protocol.command.MemberOperation.ReplaceMember;
import io.kestrel.protocol.command.MemberOperation.SetMemberAddresses;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegionOperation.AddRegion;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import java.util.Optional;
import java.util.function.Function;

/**
 * Reads the progress of a recorded command from one replica's view. That replica may lie, so only a
 * verified configuration shows that a member has joined or left.
 */
final class ChangeAssessor {
  private final Membership membership;
  private final Function<ClusterMembership, Configuration> configurationVerifier;

  /**
   * {@code configurationVerifier} returns a verified configuration as new as the cluster's view.
   */
  ChangeAssessor(
      Membership membership, Function<ClusterMembership, Configuration> configurationVerifier) {
    this.membership = membership;
    this.configurationVerifier = configurationVerifier;
  }

  ChangeProgress assessCommand(Command command) {
    ChangeProgress progress = ChangeProgress.IMMEDIATE;
    for (Operation operation : command.operations()) {
      if (command.scope() instanceof Scope.RegionScope scope) {
        progress =
            progress.combine(
                MembershipViews.findCluster(membership, scope.clusterId())
                    .map(cluster -> assessMemberOperation(cluster, operation))
                    .orElse(new ChangeProgress(State.WAITING, "The region is not listed.")));
      } else if (operation instanceof AddRegion addition) {
        progress = progress.combine(assessRegionAddition(addition.name()));
      }
    }
    return progress;
  }

  private ChangeProgress assessMemberOperation(ClusterMembership cluster, Operation operation) {
    if (operation instanceof AddMember addition) {
      return assessAddition(cluster, addition.member().name());
    } else if (operation instanceof RemoveMember removal) {
      return assessRemoval(cluster, removal.name());
    } else if (operation instanceof SetMemberAddresses change) {
      return assessAddresses(cluster, change.member());
    } else if (operation instanceof ReplaceMember replacement) {
      ChangeProgress addition = assessAddition(cluster, replacement.replacement().name());
      return addition.state() == State.COMPLETED
          ? addition.combine(assessRemoval(cluster, replacement.name()))
          : addition;
    }
    return ChangeProgress.IMMEDIATE;
  }

  private ChangeProgress assessAddition(ClusterMembership cluster, String name) {
    if (isVoter(cluster, name)) {
      return new ChangeProgress(State.COMPLETED, name + " is a voter.");
    }
    return MembershipViews.findMember(cluster, name).isPresent()
        ? describeWait(cluster, name)
        : new ChangeProgress(State.CANCELLED, "The admission of " + name + " was cancelled.");
  }

  private ChangeProgress assessAddresses(ClusterMembership cluster, Member member) {
    String name = member.name();
    if (!isVoter(cluster, name) || configurationVerifier.apply(cluster).hasMember(member)) {
      return new ChangeProgress(State.COMPLETED, name + " has its new addresses.");
    }
    return findRequest(cluster, name).isPresent()
        ? describeWait(cluster, name)
        : new ChangeProgress(State.CANCELLED, "The change of " + name + " was cancelled.");
  }

  private ChangeProgress assessRemoval(ClusterMembership cluster, String name) {
    if (isVoter(cluster, name)) {
      return findRequest(cluster, name).isPresent() || cluster.getHasDecidedConfiguration()
          ? describeWait(cluster, name)
          : new ChangeProgress(State.CANCELLED, "The removal of " + name + " was cancelled.");
    }
    Optional<MemberStatus> retiring = MembershipViews.findMember(cluster, name);
    if (retiring.isEmpty()) {
      // The handover of a later member shortens the list, and covers a dropped member's history.
      return countRetiringMembers(cluster) < Configuration.MAX_RETIRING_COUNT
          ? new ChangeProgress(State.COMPLETED, name + " has left and can be switched off.")
          : new ChangeProgress(
              State.WAITING,
              name
                  + " has left, but its history may be needed until one of the retiring members has"
                  + " handed over its own.");
    }
    return retiring.get().getResponsive()
        ? new ChangeProgress(
            State.WAITING,
            name + " no longer votes, and is erasing its keys and handing over its history.")
        : new ChangeProgress(
            State.COMPLETED,
            name + " has left, but does not respond and may still hold keys: wipe its disk.");
  }

  private static long countRetiringMembers(ClusterMembership cluster) {
    return cluster.getMembersList().stream()
        .filter(member -> member.getRole() == MemberStatus.MemberRole.MEMBER_ROLE_RETIRING)
        .count();
  }

  private ChangeProgress assessRegionAddition(String name) {
    ClusterMembership cluster =
        MembershipViews.findCluster(membership, name)
            .orElse(ClusterMembership.getDefaultInstance());
    if (cluster.getState() == ClusterMembership.State.STATE_PENDING) {
      long syncedCount =
          cluster.getMembersList().stream().filter(MemberStatus::getComplete).count();
      return new ChangeProgress(
          State.WAITING,
          "Region %s has cluster_id=%d; %d of its %d replicas hold the whole ledger."
                  .formatted(name, cluster.getClusterId(), syncedCount, cluster.getMembersCount())
              + (syncedCount < cluster.getMembersCount()
                  ? ""
                  : " Each must now reach the peer and API addresses of the others."));
    }
    return cluster.getState() == ClusterMembership.State.STATE_ACTIVE
        ? new ChangeProgress(State.COMPLETED, "Region " + name + " is active.")
        : new ChangeProgress(State.CANCELLED, "The addition of region " + name + " was cancelled.");
  }

  private boolean isVoter(ClusterMembership cluster, String name) {
    return configurationVerifier.apply(cluster).voters().stream()
        .anyMatch(voter -> voter.member().name().equals(name));
  }

  private static ChangeProgress describeWait(ClusterMembership cluster, String name) {
    String reason =
        findRequest(cluster, name)
            .map(RequestedChange::getWaitReason)
            .orElse("the new configuration is being ordered");
    return new ChangeProgress(State.WAITING, "Waiting for " + name + ": " + reason + ".");
  }

  private static Optional<RequestedChange> findRequest(ClusterMembership cluster, String name) {
    return cluster.getRequestedChangesList().stream()
        .filter(
            change ->
                change.getAddedName().equals(name)
                    || change.getRemovedName().equals(name)
                    || change.getMovedName().equals(name))
        .findFirst();
  }
}
