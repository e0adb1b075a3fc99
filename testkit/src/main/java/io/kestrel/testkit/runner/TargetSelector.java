package io.kestrel.testkit.runner;

import io.kestrel.protocol.membership.HostPort;
import io.kestrel.server.local.RunFailure;
import io.kestrel.testkit.network.ReplicaPlan;
import io.kestrel.testkit.workload.Action.OnReplicas;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Chooses the voters that an event acts on. Thread-safe. */
final class TargetSelector {
  private final StateTracker tracker;
  private final LeaderLocator leaderLocator;

  TargetSelector(StateTracker tracker, LeaderLocator leaderLocator) {
    this.tracker = tracker;
    this.leaderLocator = leaderLocator;
  }

  /** Chooses the targets and gives them the action's effect in the {@link NetworkState}. */
  List<ReplicaPlan> claimTargets(EventExecution execution, OnReplicas action) {
    return claimTargets(execution, action, /* signal= */ null);
  }

  /** Does the same for an effect that {@code signal} brings about, unless that is null. */
  List<ReplicaPlan> claimTargets(
      EventExecution execution, OnReplicas action, @Nullable Consumer<List<ReplicaPlan>> signal) {
    List<ReplicaPlan> voters = tracker.queryState(state -> state.getVoters(action.region()));
    if (voters.isEmpty()) {
      throw new RunFailure("region=" + action.region() + " is not part of the network yet");
    }
    String leaderName =
        action.target().dependsOnLeader() ? leaderLocator.findLeaderName(execution, voters) : "";
    List<ReplicaPlan> targets = new ArrayList<>();
    Consumer<NetworkState> change =
        state -> {
          targets.addAll(selectTargets(action, state, leaderName, execution.getRandom()));
          targets.forEach(target -> state.setEffect(target, action.effect(), true));
          execution.setTargets(targets);
        };
    if (signal == null) {
      tracker.changeState(change);
    } else {
      tracker.changeStateBySignal(change, () -> signal.accept(targets));
    }
    return targets;
  }

  /**
   * Returns up to {@code action.count} voters: the leader if it is the target, then others in an
   * order that {@code random} fixes. Those that another event affects come last.
   */
  static List<ReplicaPlan> selectTargets(
      OnReplicas action, NetworkState state, String leaderName, RandomGenerator random) {
    List<ReplicaPlan> candidates = new ArrayList<>(state.getVoters(action.region()));
    Collections.shuffle(candidates, random);
    candidates.sort(Comparator.comparing(voter -> !state.getEffects(voter).isEmpty()));
    switch (action.target()) {
      case LEADER ->
          candidates.sort(Comparator.comparing(voter -> !voter.getName().equals(leaderName)));
      case FOLLOWER -> candidates.removeIf(voter -> voter.getName().equals(leaderName));
      case NEWEST -> candidates.sort(Comparator.comparingInt(ReplicaPlan::index).reversed());
      case MACHINE -> {
        List<String> hosts = candidates.stream().map(TargetSelector::getHost).distinct().toList();
        candidates.sort(Comparator.comparingInt(voter -> hosts.indexOf(getHost(voter))));
      }
      case ANY -> {}
    }
    return candidates.stream().limit(action.count()).toList();
  }

  private static String getHost(ReplicaPlan replica) {
    return HostPort.parse(replica.member().peerAddress()).host();
  }
}
