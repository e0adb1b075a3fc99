package io.kestrel.ledger;

import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.membership.Voter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides the configurations that may follow a cluster's executed one, and applies the one that its
 * chain certifies.
 *
 * <p>Each pending change whose conditions hold gets a decision, and so does each voter that needs a
 * new key. They are alternatives, so one that cannot take effect delays no other. A decision stands
 * unchanged until the epoch ends or one of the {@link Withdrawals} removes it. It has at least 4
 * voters, of which at most f are incomplete.
 */
final class ConfigurationRules {
  private ConfigurationRules() {}

  /** Adds the decisions that have become possible. */
  static void decideNext(ClusterState cluster, int rulesVersion) {
    if (cluster.status != ClusterStatus.ACTIVE) {
      return;
    }
    if (!new Rules(rulesVersion).hasAlternativeDecisions()) {
      Version1ConfigurationRules.decideNext(cluster);
      return;
    }
    List<MemberState> voters = cluster.listLatestVoters();
    for (MemberState voter : voters) {
      PublicKey identityKey = voter.getIdentityKey();
      if (isRenewalDue(cluster, voter)
          && cluster.decisions.stream()
              .map(Decision::renewedVoter)
              .noneMatch(identityKey::equals)) {
        cluster.decisions.add(
            new Decision(createConfiguration(cluster, voters, identityKey), identityKey));
      }
    }
    for (PendingChange change : cluster.pendingChanges) {
      if (cluster.findDecision(change) == null && findUnmetCondition(cluster, change) == null) {
        cluster.decisions.add(new Decision(applyChange(cluster, change), null));
      }
    }
  }

  private static Configuration applyChange(ClusterState cluster, PendingChange change) {
    List<MemberState> voters = new ArrayList<>(listVoters(cluster, change));
    Member movedMember = change.movedMember();
    if (movedMember != null) {
      MemberState current = cluster.requireMember(movedMember.name());
      MemberState moved = current.copy();
      moved.member = movedMember;
      voters.set(voters.indexOf(current), moved);
    }
    return createConfiguration(cluster, voters, null);
  }

  /** Returns why {@code change} cannot follow the latest configuration, or null if it can. */
  static @Nullable String findUnmetCondition(ClusterState cluster, PendingChange change) {
    String addedName = change.addedName();
    if (addedName != null && !isReady(cluster.requireMember(addedName))) {
      return "learner " + addedName + " has not reported that it is ready";
    }
    Spare spare = addedName == null ? null : cluster.rotation.findSpareByName(addedName);
    if (spare != null && spare.isRevoked()) {
      return "spare " + addedName + " was approved by former operators";
    }
    String removedName = change.removedName();
    if (removedName != null
        && cluster.findLatestVoter(cluster.requireMember(removedName)) == null) {
      return "member " + removedName + " is not a voter yet";
    }
    List<MemberState> voters = listVoters(cluster, change);
    try {
      requireSafeVoters(
          cluster.listLatestVoters().size(), voters, change.allowLowerFaultTolerance());
    } catch (CommandRejection rejection) {
      return rejection.getMessage();
    }
    return null;
  }

  /** Rejects a step from {@code previousVoterCount} voters to {@code voters} that is unsafe. */
  static void requireSafeVoters(
      int previousVoterCount, List<MemberState> voters, boolean allowLowerFaultTolerance) {
    if (voters.size() < Configuration.MIN_VOTER_COUNT) {
      throw new CommandRejection(
          ResultCode.TOO_FEW_VOTERS,
          "voterCount would be %d, expected at least %d; replace the member instead",
          voters.size(),
          Configuration.MIN_VOTER_COUNT);
    }
    requireFaultTolerance(previousVoterCount, voters.size(), allowLowerFaultTolerance);
    if (exceedsIncompleteLimit(voters)) {
      throw new CommandRejection(
          ResultCode.TOO_MANY_INCOMPLETE_VOTERS,
          "voters %s would be incomplete, expected at most f=%d; wait for a backfill to finish",
          listIncompleteNames(voters),
          Configuration.computeFaultTolerance(voters.size()));
    }
  }

  static void requireFaultTolerance(
      int previousVoterCount, int voterCount, boolean allowLowerFaultTolerance) {
    int previousFaultTolerance = Configuration.computeFaultTolerance(previousVoterCount);
    int faultTolerance = Configuration.computeFaultTolerance(voterCount);
    if (faultTolerance < previousFaultTolerance && !allowLowerFaultTolerance) {
      throw new CommandRejection(
          ResultCode.LOWERS_FAULT_TOLERANCE,
          "f would fall from %d to %d; replace the member, or allow a lower fault tolerance",
          previousFaultTolerance,
          faultTolerance);
    }
  }

  static boolean exceedsIncompleteLimit(List<MemberState> voters) {
    return listIncompleteNames(voters).size() > Configuration.computeFaultTolerance(voters.size());
  }

  /** Returns whether the member is a voter without a key, or with a lost or a reused one. */
  static boolean needsKey(ClusterState cluster, MemberState member) {
    Voter voter = cluster.findLatestVoter(member);
    return voter != null
        && (voter.signingKey() == null || member.signingKeyLost || member.signingKeyReused);
  }

  static boolean isRenewalDue(ClusterState cluster, MemberState member) {
    return needsKey(cluster, member) && !member.epochKeys.isEmpty();
  }

  /** Builds a configuration of {@code members} for the cluster's next epoch. */
  static Configuration createConfiguration(
      ClusterState cluster, List<MemberState> members, @Nullable PublicKey renewedVoter) {
    List<Voter> voters = new ArrayList<>();
    for (MemberState member : members) {
      voters.add(
          new Voter(
              member.getMember(), selectKey(cluster, member, renewedVoter), member.knowsAllIds()));
    }
    return createConfiguration(cluster, voters);
  }

  static Configuration createConfiguration(ClusterState cluster, List<Voter> voters) {
    // At most f voters have no key and at most f are incomplete, so one can lead.
    int firstLeaderIndex = voters.stream().map(Voter::canLead).toList().indexOf(true);
    long epoch = cluster.configuration == null ? 0 : cluster.configuration.epoch() + 1;
    return new Configuration(cluster.getClusterId(), epoch, voters, firstLeaderIndex);
  }

  /**
   * Returns the member's oldest registered key. A voter keeps its current key if it has registered
   * none, as after a long outage. It also keeps it after reporting a loss, until its own renewal:
   * the report may come from a process on a temporary disk, while the real disk still has the key.
   */
  private static @Nullable PublicKey selectKey(
      ClusterState cluster, MemberState member, @Nullable PublicKey renewedVoter) {
    boolean awaitsRenewal = member.signingKeyLost && !member.getIdentityKey().equals(renewedVoter);
    if (!member.epochKeys.isEmpty() && !awaitsRenewal) {
      return member.epochKeys.getFirst();
    }
    Voter voter = cluster.findLatestVoter(member);
    return voter == null ? null : voter.signingKey();
  }

  static boolean isDecided(ClusterState cluster, Configuration next) {
    return cluster.getDecisions().stream()
        .anyMatch(decision -> decision.matchesConfiguration(next));
  }

  /** Makes {@code next} the executed configuration from the entry at {@code position} on. */
  static void beginEpoch(ClusterState cluster, Configuration next, long position) {
    if (cluster.finalConfiguration == null) {
      cluster.members.forEach(member -> consumeKey(cluster, member, next));
    }
    cluster.pendingChanges.removeIf(
        change -> change.isMadeBetween(cluster.getConfiguration(), next));
    cluster.configuration = next;
    cluster.finalConfiguration = null;
    cluster.decisions.clear();
    cluster.epochStartPosition = position;
    for (MemberState member : List.copyOf(cluster.members)) {
      Voter voter = next.findVoter(member.getIdentityKey());
      if (voter != null) {
        member.member = voter.member();
        member.role = MemberRole.VOTER;
      } else if (member.role == MemberRole.VOTER) {
        retireMember(cluster, member);
      }
    }
  }

  private static void consumeKey(ClusterState cluster, MemberState member, Configuration next) {
    PublicKey key = next.findSigningKey(member.getIdentityKey());
    Voter previous = cluster.findLatestVoter(member);
    member.signingKeyReused = key != null && previous != null && key.equals(previous.signingKey());
    if (!member.epochKeys.isEmpty() && member.epochKeys.getFirst().equals(key)) {
      member.consumeOldestKey();
    }
  }

  /** A member that is removed because it is dead never reports, so the oldest ones are dropped. */
  private static void retireMember(ClusterState cluster, MemberState member) {
    member.role = MemberRole.RETIRING;
    member.epochKeys = List.of();
    cluster.members.remove(member);
    cluster.members.add(member);
    List<MemberState> retiring =
        cluster.members.stream().filter(state -> state.role == MemberRole.RETIRING).toList();
    if (retiring.size() > Configuration.MAX_RETIRING_COUNT) {
      cluster.members.remove(retiring.getFirst());
    }
  }

  static List<MemberState> listVoters(ClusterState cluster, PendingChange change) {
    return cluster.members.stream()
        .filter(
            member ->
                (cluster.findLatestVoter(member) != null) != change.changesVoteOf(member.getName()))
        .toList();
  }

  private static List<String> listIncompleteNames(List<MemberState> voters) {
    return voters.stream().filter(voter -> !voter.complete).map(MemberState::getName).toList();
  }

  private static boolean isReady(MemberState learner) {
    return learner.ready && !learner.epochKeys.isEmpty();
  }
}
