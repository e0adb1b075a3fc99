package io.kestrel.testkit.runner;

import io.kestrel.protocol.membership.Configuration;
import io.kestrel.testkit.network.ReplicaPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * Which regions certainly cannot commit, and which must be able to, judged by the injected faults
 * alone. A region in doubt, such as one whose voters are changing, is in neither set.
 */
record Availability(Set<String> lostRegions, Set<String> healthyRegions) {

  static Availability evaluate(NetworkState state) {
    Set<String> lost = new TreeSet<>();
    Set<String> healthy = new TreeSet<>();
    if (state.isTopologyChanging()) {
      return new Availability(lost, healthy);
    }
    List<String> regions = state.getRegions();
    List<String> possiblyLive =
        regions.stream()
            .filter(
                region ->
                    state.isMembershipChanging(region)
                        || hasQuorum(state, region, voter -> !state.isSilent(voter)))
            .toList();
    List<String> certainlyLive =
        regions.stream()
            .filter(region -> hasQuorum(state, region, voter -> state.getEffects(voter).isEmpty()))
            .toList();

    for (String region : regions) {
      // Any replica can relay, but the network is only required to use clusters with a quorum.
      if (!reachesMajority(state, region, regions, possiblyLive)) {
        lost.add(region);
      } else if (reachesMajority(state, region, certainlyLive, certainlyLive)) {
        healthy.add(region);
      }
    }
    return new Availability(lost, healthy);
  }

  /**
   * Returns the regions whose banks must get receipts, also during changes of the membership.
   *
   * @param isRecovering whether a voter has just restarted, and need not vote yet
   */
  static Set<String> findServedRegions(NetworkState state, Predicate<ReplicaPlan> isRecovering) {
    Predicate<ReplicaPlan> mustVote = isRecovering.or(state::isImpaired).negate();
    List<String> regions = state.getRegions();
    List<String> live =
        regions.stream().filter(region -> hasQuorum(state, region, mustVote)).toList();
    Set<String> served = new TreeSet<>(live);
    served.removeIf(region -> !reachesMajority(state, region, live, live));
    state
        .getSuccessors()
        .forEach(
            (retired, successor) -> {
              if (served.contains(successor)) {
                served.add(retired);
              }
            });
    return served;
  }

  private static boolean hasQuorum(
      NetworkState state, String region, Predicate<ReplicaPlan> participates) {
    List<ReplicaPlan> voters = state.getVoters(region);
    return voters.stream().filter(participates).count()
        >= voters.size() - Configuration.computeFaultTolerance(voters.size());
  }

  /**
   * Returns whether the {@code live} regions that exchange messages with {@code region}, itself
   * included, have a majority of the acceptors.
   */
  private static boolean reachesMajority(
      NetworkState state, String region, List<String> relays, List<String> live) {
    if (!live.contains(region)) {
      return false;
    }
    List<String> receivers = findReachable(region, relays, state::isCut);
    List<String> senders = findReachable(region, relays, (to, from) -> state.isCut(from, to));
    return state.hasMajority(
        other -> live.contains(other) && receivers.contains(other) && senders.contains(other));
  }

  private static List<String> findReachable(
      String start, List<String> regions, BiPredicate<String, String> isCut) {
    List<String> reached = new ArrayList<>(List.of(start));
    for (int i = 0; i < reached.size(); i++) {
      for (String next : regions) {
        if (!reached.contains(next) && !isCut.test(reached.get(i), next)) {
          reached.add(next);
        }
      }
    }
    return reached;
  }
}
