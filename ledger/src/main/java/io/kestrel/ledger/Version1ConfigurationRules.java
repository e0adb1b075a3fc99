package io.kestrel.ledger;

import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.membership.Voter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How rules version 1 decides: one configuration at a time, which is final and consumes its keys at
 * once. A voter without a registered key gets none.
 */
final class Version1ConfigurationRules {
  /** No epoch starts for a renewal while another voter has this many registered keys or fewer. */
  private static final int RESERVED_KEY_COUNT = 2;

  private Version1ConfigurationRules() {}

  /** Decides the oldest pending change whose conditions hold, or else an epoch for a renewal. */
  static void decideNext(ClusterState cluster) {
    if (cluster.finalConfiguration != null) {
      return;
    }
    for (PendingChange change : cluster.pendingChanges) {
      List<MemberState> nextVoters = ConfigurationRules.listVoters(cluster, change);
      if (ConfigurationRules.findUnmetCondition(cluster, change) == null
          && hasKeyedQuorum(nextVoters)) {
        cluster.pendingChanges.remove(change);
        decideVoters(cluster, nextVoters);
        return;
      }
    }
    List<MemberState> voters = cluster.listLatestVoters();
    if (voters.stream().anyMatch(voter -> ConfigurationRules.isRenewalDue(cluster, voter))
        && voters.stream()
            .allMatch(
                voter ->
                    ConfigurationRules.needsKey(cluster, voter)
                        || voter.epochKeys.size() > RESERVED_KEY_COUNT)
        && hasKeyedQuorum(voters)) {
      decideVoters(cluster, voters);
    }
  }

  /**
   * Ends these rules. The final configuration stays decided, as a certified batch may carry it, and
   * its change becomes pending again, so that the operators can withdraw it.
   */
  static void reopenDecision(ClusterState cluster) {
    Configuration next = cluster.finalConfiguration;
    if (next == null) {
      return;
    }
    cluster.finalConfiguration = null;
    cluster.decisions.add(new Decision(next, null));
    String addedName = findNameOnlyIn(next, cluster.getConfiguration());
    String removedName = findNameOnlyIn(cluster.getConfiguration(), next);
    if (addedName != null || removedName != null) {
      // The position of its request was not kept.
      long position = Math.max(cluster.epochStartPosition, 0);
      boolean lowersFaultTolerance =
          next.getFaultTolerance() < cluster.getConfiguration().getFaultTolerance();
      cluster.pendingChanges.addFirst(
          new PendingChange(position, addedName, removedName, lowersFaultTolerance));
    }
  }

  /**
   * Returns an error if a command requests a change for which a remaining voter has no key left.
   * Dropping such a voter is always allowed, so that two of them can be replaced in turn.
   */
  static @Nullable CommandError findKeyShortage(ClusterState before, ClusterState after) {
    if (countChanges(after) <= countChanges(before)) {
      return null;
    }
    List<MemberState> exhausted =
        before.listLatestVoters().stream()
            .filter(
                voter ->
                    !isLeaving(before, voter)
                        && voter.epochKeys.size()
                            < countChanges(after) - (before.finalConfiguration == null ? 0 : 1))
            .toList();
    return exhausted.isEmpty() || exhausted.stream().anyMatch(voter -> isLeaving(after, voter))
        ? null
        : new CommandError(
            ResultCode.TOO_FEW_EPOCH_KEYS,
            0,
            "voter %s has no epoch key left for this change, and would lose its vote; start or replace it, wait for the pending changes, or see 'kestrel rules activate'"
                .formatted(exhausted.getFirst().getName()));
  }

  private static int countChanges(ClusterState cluster) {
    return cluster.pendingChanges.size() + (cluster.finalConfiguration == null ? 0 : 1);
  }

  private static boolean isLeaving(ClusterState cluster, MemberState voter) {
    return cluster.findLatestVoter(voter) == null
        || cluster.pendingChanges.stream()
            .anyMatch(change -> voter.getName().equals(change.removedName()));
  }

  /** Returns why a change whose own conditions hold is not decided. */
  static String explainWait(ClusterState cluster, PendingChange change) {
    if (cluster.finalConfiguration != null) {
      return "the decided change before it has yet to take effect";
    }
    return hasKeyedQuorum(ConfigurationRules.listVoters(cluster, change))
        ? "the region's members have yet to report under the new rules"
        : "fewer than a quorum of the next voters have registered an epoch key";
  }

  private static void decideVoters(ClusterState cluster, List<MemberState> members) {
    List<Voter> voters = new ArrayList<>();
    for (MemberState member : members) {
      PublicKey key = member.epochKeys.isEmpty() ? null : member.epochKeys.getFirst();
      voters.add(new Voter(member.getMember(), key, member.complete));
      member.consumeOldestKey();
    }
    cluster.finalConfiguration = ConfigurationRules.createConfiguration(cluster, voters);
  }

  private static boolean hasKeyedQuorum(List<MemberState> voters) {
    long keylessCount = voters.stream().filter(voter -> voter.epochKeys.isEmpty()).count();
    return keylessCount <= Configuration.computeFaultTolerance(voters.size());
  }

  private static @Nullable String findNameOnlyIn(Configuration listing, Configuration other) {
    return listing.listMembersNotIn(other).stream().map(Member::name).findFirst().orElse(null);
  }
}
