package io.kestrel.client.admin;

import io.kestrel.client.AgreedMembership;
import io.kestrel.client.Verified;
import io.kestrel.client.admin.ChangeProgress.State;
import io.kestrel.protocol.api.ClusterMembership;
import io.kestrel.protocol.api.MemberStatus;
import io.kestrel.protocol.api.MemberStatus.MemberRole;
import io.kestrel.protocol.api.RequestedChange;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.MemberOperation;
import io.kestrel.protocol.command.MemberOperation.AddMember;
import io.kestrel.protocol.command.MemberOperation.RemoveMember;
import io.kestrel.protocol.command.MemberOperation.ReplaceMember;
import io.kestrel.protocol.command.MemberOperation.SetMemberAddresses;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegionOperation.AddRegion;
import io.kestrel.protocol.command.RegionOperation.SetAcceptors;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.genesis.OperatorSet;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.membership.Voter;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reads the progress of a recorded command from the state on which f + 1 voters agree.
 *
 * <p>A removal completes, and so releases a disk, only if f + 1 current voters of its region
 * confirm in the same read that they store the whole history. What the removed replica has
 * reported, and whether it responds, tell only whether it may still hold keys.
 */
public final class ChangeAssessor {
  private final AgreedMembership membership;
  private final List<Configuration> laterConfigurations;

  private ChangeAssessor(AgreedMembership membership, List<Configuration> laterConfigurations) {
    this.laterConfigurations = laterConfigurations;
    this.membership = membership;
  }

  /**
   * Returns the progress of {@code command}, whose entry is among the first {@code minLedgerSize}.
   *
   * @param laterConfigurations those of its region since that entry. Without them, a change that a
   *     later one has undone looks cancelled.
   */
  public static ChangeProgress assessProgress(
      Command command,
      long minLedgerSize,
      Verified<AgreedMembership> answer,
      List<Configuration> laterConfigurations) {
    if (answer.freshness().isStale() || answer.value().view().getLedgerSize() < minLedgerSize) {
      return new ChangeProgress(
          State.WAITING,
          "Waiting for the region to confirm its current members; wipe no disk yet.");
    }
    return new ChangeAssessor(answer.value(), laterConfigurations).assessCommand(command);
  }

  /** Returns the progress of the removal of the member {@code name}, whoever has requested it. */
  public static ChangeProgress assessRemoval(
      int clusterId, String name, Verified<AgreedMembership> answer) {
    var removal =
        new Command(new Scope.RegionScope(clusterId), 0, List.of(new RemoveMember(name, true)));
    return assessProgress(removal, 0, answer, List.of());
  }

  /** Returns whether all of {@code command} takes effect with its entry. */
  static boolean isImmediate(Command command) {
    return command.operations().stream()
        .noneMatch(
            operation ->
                operation instanceof AddRegion
                    || operation instanceof SetAcceptors
                    || (operation instanceof MemberOperation
                        && !(operation instanceof MemberOperation.CancelChange)));
  }

  private ChangeProgress assessCommand(Command command) {
    ChangeProgress progress = ChangeProgress.IMMEDIATE;
    for (Operation operation : command.operations()) {
      if (command.scope() instanceof Scope.RegionScope scope) {
        progress =
            progress.combine(
                MembershipViews.findCluster(membership.view(), scope.clusterId())
                    .filter(cluster -> cluster.getState() == ClusterMembership.State.STATE_ACTIVE)
                    .map(cluster -> assessMemberOperation(cluster, operation))
                    .orElse(new ChangeProgress(State.CANCELLED, "The region is retired.")));
      } else if (operation instanceof AddRegion addition) {
        progress = progress.combine(assessRegionAddition(addition));
        if (progress.state() == State.COMPLETED
            && MembershipViews.getTopology(membership.view()).hasNonAcceptors()) {
          progress = progress.combine(assessLossBound());
        }
      } else if (operation instanceof SetAcceptors) {
        progress = progress.combine(assessLossBound());
      }
    }
    return progress;
  }

  /** The renewal of a later network epoch covers the command's too. */
  private ChangeProgress assessLossBound() {
    boolean isRenewed = membership.view().getLossBoundRenewed();
    return new ChangeProgress(
        isRenewed ? State.COMPLETED : State.WAITING,
        (isRenewed ? "The bound on losses has renewed. " : "")
            + MembershipViews.describeLossBound(membership.view()));
  }

  private ChangeProgress assessMemberOperation(ClusterMembership cluster, Operation operation) {
    if (operation instanceof AddMember addition) {
      return assessAddition(cluster, addition.member());
    } else if (operation instanceof RemoveMember removal) {
      return assessRemoval(cluster, removal.name());
    } else if (operation instanceof SetMemberAddresses change) {
      return assessAddresses(cluster, change.member());
    } else if (operation instanceof ReplaceMember replacement) {
      ChangeProgress addition = assessAddition(cluster, replacement.replacement());
      return addition.state() == State.COMPLETED
          ? addition.combine(assessRemoval(cluster, replacement.name()))
          : addition;
    }
    return ChangeProgress.IMMEDIATE;
  }

  private ChangeProgress assessAddition(ClusterMembership cluster, Member member) {
    String name = member.name();
    boolean isListed =
        findMember(cluster, name)
            .filter(listed -> listed.identityKey().equals(member.identityKey()))
            .isPresent();
    if (isListed && hasRole(cluster, name, MemberRole.MEMBER_ROLE_LEARNER)) {
      return describeWait(cluster, name);
    }
    if (isListed && hasRole(cluster, name, MemberRole.MEMBER_ROLE_VOTER)) {
      return new ChangeProgress(State.COMPLETED, name + " is a voter.");
    }
    return isListed
            || laterConfigurations.stream()
                .anyMatch(later -> later.findVoter(member.identityKey()) != null)
        ? new ChangeProgress(State.COMPLETED, name + " became a voter, and has left since.")
        : new ChangeProgress(State.CANCELLED, "The admission of " + name + " was cancelled.");
  }

  private ChangeProgress assessAddresses(ClusterMembership cluster, Member member) {
    String name = member.name();
    if (findMember(cluster, name).filter(member::equals).isPresent()) {
      return new ChangeProgress(State.COMPLETED, name + " has its new addresses.");
    }
    if (findRequest(cluster, name).isPresent()) {
      return describeWait(cluster, name);
    }
    return laterConfigurations.stream().anyMatch(later -> later.hasMember(member))
        ? new ChangeProgress(
            State.COMPLETED, name + " got these addresses, and has moved or left since.")
        : new ChangeProgress(State.CANCELLED, "The change of " + name + " was cancelled.");
  }

  private ChangeProgress assessRemoval(ClusterMembership cluster, String name) {
    boolean isVoter = hasRole(cluster, name, MemberRole.MEMBER_ROLE_VOTER);
    if (isVoter && laterConfigurations.stream().allMatch(later -> hasVoter(later, name))) {
      return findRequest(cluster, name).isPresent() || cluster.getHasDecidedConfiguration()
          ? describeWait(cluster, name)
          : new ChangeProgress(State.CANCELLED, "The removal of " + name + " was cancelled.");
    }
    if (isVoter || hasRole(cluster, name, MemberRole.MEMBER_ROLE_LEARNER)) {
      return new ChangeProgress(State.CANCELLED, name + " left, and has been admitted again.");
    }
    Configuration source = membership.source();
    if (source.clusterId() != cluster.getClusterId()) {
      return new ChangeProgress(
          State.WAITING,
          "%s no longer votes. Keep its disk: only the voters of %s can confirm that they store its history."
              .formatted(name, cluster.getName()));
    }
    if (!AgreedMembership.confirmsHistory(membership.view(), name)) {
      return new ChangeProgress(
          State.WAITING,
          "%s no longer votes. Keep it running, and keep its disk: %d voter(s) confirm that they store the whole history, expected %d. They wait for a new voter's backfill, or read their disks back; `kestrel archive status` shows the read-back of an archive."
              .formatted(name, membership.storingVoterCount(), source.getWeakQuorumSize()));
    }
    Optional<MemberStatus> retiring = MembershipViews.findMember(cluster, name);
    if (retiring.isEmpty()) {
      // A full list drops its oldest member without a report.
      return new ChangeProgress(
          State.COMPLETED,
          countRetiringMembers(cluster) < Configuration.MAX_RETIRING_COUNT
              ? name + " has left and can be switched off."
              : name + " has left, but may still hold keys: wipe its disk.");
    }
    return retiring.get().getResponsive()
        ? new ChangeProgress(
            State.WAITING,
            name + " no longer votes, and is erasing its keys and handing over its history.")
        : new ChangeProgress(
            State.COMPLETED,
            "%s has left, but does not respond and may still hold keys: wipe its disk. Then run 'kestrel member remove %s', unless the region has a rotation policy."
                .formatted(name, name));
  }

  private static long countRetiringMembers(ClusterMembership cluster) {
    return cluster.getMembersList().stream()
        .filter(member -> member.getRole() == MemberRole.MEMBER_ROLE_RETIRING)
        .count();
  }

  private ChangeProgress assessRegionAddition(AddRegion addition) {
    String name = addition.name();
    ClusterMembership cluster =
        MembershipViews.findCluster(membership.view(), name)
            .orElse(ClusterMembership.getDefaultInstance());
    ChangeProgress cancellation =
        new ChangeProgress(State.CANCELLED, "The addition of region " + name + " was cancelled.");
    // Only a cancellation frees a name, so all clusters of one name but the newest are cancelled.
    if (membership.view().getClustersList().stream()
            .filter(other -> other.getName().equals(name))
            .count()
        > 1) {
      if (!listFirstMembers(cluster).equals(Set.copyOf(addition.members()))) {
        return cancellation;
      }
      if (!hasOperators(cluster, addition.operators())) {
        return new ChangeProgress(
            State.CANCELLED,
            "Region %s has these members, but other operators: this addition was cancelled, or its operators have been replaced since."
                .formatted(name));
      }
    }
    if (cluster.getState() == ClusterMembership.State.STATE_PENDING) {
      long syncedCount =
          cluster.getMembersList().stream().filter(MemberStatus::getComplete).count();
      return new ChangeProgress(
          State.WAITING,
          "Region %s has cluster_id=%d; %d of its %d replicas hold the whole ledger."
                  .formatted(name, cluster.getClusterId(), syncedCount, cluster.getMembersCount())
              + (syncedCount < cluster.getMembersCount()
                  ? " Each needs that cluster_id in its replica.toml."
                  : " Each must now reach the peer and API addresses of the others."));
    }
    if (cluster.getState() == ClusterMembership.State.STATE_RETIRED) {
      return new ChangeProgress(
          State.COMPLETED, "Region " + name + " became active, and has been retired since.");
    }
    return cluster.getState() == ClusterMembership.State.STATE_ACTIVE
        ? new ChangeProgress(State.COMPLETED, "Region " + name + " is active.")
        : cancellation;
  }

  /** Returns the members with which {@code cluster} was added. None changes while it is pending. */
  private Set<Member> listFirstMembers(ClusterMembership cluster) {
    Stream<Member> members =
        cluster.getState() == ClusterMembership.State.STATE_PENDING
            ? cluster.getMembersList().stream().map(MembershipViews::decodeMember)
            : laterConfigurations.stream()
                .filter(later -> later.clusterId() == cluster.getClusterId() && later.epoch() == 0)
                .flatMap(first -> first.voters().stream().map(Voter::member));
    return members.collect(Collectors.toSet());
  }

  private static boolean hasOperators(ClusterMembership cluster, OperatorSet expected) {
    return cluster.getOperators().getThreshold() == expected.threshold()
        && Set.copyOf(MembershipViews.decodeKeys(cluster.getOperators()))
            .equals(Set.copyOf(expected.keys()));
  }

  private static Optional<Member> findMember(ClusterMembership cluster, String name) {
    return MembershipViews.findMember(cluster, name).map(MembershipViews::decodeMember);
  }

  private static boolean hasVoter(Configuration configuration, String name) {
    return configuration.voters().stream().anyMatch(voter -> voter.member().name().equals(name));
  }

  private static boolean hasRole(ClusterMembership cluster, String name, MemberRole role) {
    return MembershipViews.findMember(cluster, name)
        .filter(member -> member.getRole() == role)
        .isPresent();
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
