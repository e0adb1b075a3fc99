package io.kestrel.testkit.runner;

import io.kestrel.testkit.load.RunClock;
import io.kestrel.testkit.network.LocalNetwork;
import io.kestrel.testkit.network.LocalReplica;
import io.kestrel.testkit.network.Operators;
import io.kestrel.testkit.network.ReplicaPlan;
import io.kestrel.testkit.workload.Action;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Changes the voters of a region and the set of regions, and starts and stops their processes. */
final class ChangeActions {
  private static final Action.Lie STALE_EPOCH = new Action.Lie(Action.Behavior.STALE_EPOCH);

  private final LocalNetwork network;
  private final StateTracker tracker;
  private final TargetSelector selector;
  private final Operators operators;
  private final @Nullable ArchiveSetup archives;
  private final RunClock clock;
  private final Map<String, Queue<ReplicaPlan>> unstartedSparesByRegion = new ConcurrentHashMap<>();

  ChangeActions(
      LocalNetwork network,
      StateTracker tracker,
      TargetSelector selector,
      Operators operators,
      @Nullable ArchiveSetup archives,
      RunClock clock) {
    this.archives = archives;
    this.network = network;
    this.tracker = tracker;
    this.selector = selector;
    this.operators = operators;
    this.clock = clock;
  }

  void addVoters(EventExecution execution) throws IOException, InterruptedException {
    for (ReplicaPlan learner : execution.getNewReplicas()) {
      tracker.changeState(state -> state.setMembershipChanging(learner.region(), true));
      network.startReplicas(List.of(learner));
      operators.addMember(learner);
      tracker.changeState(
          state -> {
            state.addVoter(learner);
            state.setMembershipChanging(learner.region(), false);
          });
    }
    execution.markCompleted(clock.getSeconds());
  }

  /** Starts the spares that will be warm, and the next. Each replacement starts one more. */
  void approveSpares(EventExecution execution, Action.ApproveSpares approval)
      throws IOException, InterruptedException {
    getUnstartedSpares(approval.region()).addAll(execution.getNewReplicas());
    for (int count = 0; count <= approval.policy().warmSpareCount(); count++) {
      startNextSpare(approval.region());
    }
    operators.approveSpares(execution.getNewReplicas(), approval.policy());
    execution.markCompleted(clock.getSeconds());
  }

  private Queue<ReplicaPlan> getUnstartedSpares(String region) {
    return unstartedSparesByRegion.computeIfAbsent(region, _ -> new ConcurrentLinkedQueue<>());
  }

  private void startNextSpare(String region) throws IOException {
    network.startReplicas(Stream.ofNullable(getUnstartedSpares(region).poll()).toList());
  }

  /** Makes the region's policy replace {@code voter}, and returns once {@code spare} votes. */
  private void rotateVoter(ReplicaPlan voter, ReplicaPlan spare, Action.Trigger trigger)
      throws IOException, InterruptedException {
    List<LocalReplica> machines = network.findReplicas(List.of(voter));
    if (trigger == Action.Trigger.DEATH) {
      tracker.changeStateBySignal(
          state -> state.setEffect(voter, new Action.Kill(Action.Disk.EMPTY), true),
          () -> machines.forEach(LocalReplica::kill));
    } else {
      for (LocalReplica machine : machines) {
        machine.requestRetirement();
      }
    }
    operators.awaitVoter(spare, true);
    startNextSpare(voter.region());
  }

  /** Runs a {@code leave}, a {@code replace}, a {@code retire} or a {@code destroy}. */
  void removeVoters(EventExecution execution, Action.OnReplicas action)
      throws IOException, InterruptedException {
    List<ReplicaPlan> targets = selector.claimTargets(execution, action);
    long startNanos = System.nanoTime();
    for (int i = 0; i < targets.size(); i++) {
      ReplicaPlan voter = targets.get(i);
      List<ReplicaPlan> learners = execution.getNewReplicas().stream().skip(i).limit(1).toList();
      tracker.changeState(state -> state.setMembershipChanging(voter.region(), true));
      if (!(action.effect() instanceof Action.Replace(Action.Trigger trigger))) {
        operators.removeMember(voter);
      } else if (trigger == Action.Trigger.OPERATORS) {
        network.startReplicas(learners);
        operators.replaceMember(voter, learners.getFirst());
      } else {
        rotateVoter(voter, learners.getFirst(), trigger);
      }
      tracker.changeState(
          state -> {
            state.removeVoter(voter);
            learners.forEach(state::addVoter);
            state.setMembershipChanging(voter.region(), false);
          });
    }
    execution.markCompleted(clock.getSeconds());
    if (archives != null) {
      for (LocalReplica joiner : network.findReplicas(execution.getNewReplicas())) {
        archives.reportCompletion(joiner, startNanos);
      }
    }
    disposeRemovedVoters(action.region(), targets);
  }

  void addRegion(EventExecution execution) throws IOException, InterruptedException {
    List<ReplicaPlan> voters = execution.getNewReplicas();
    String viaRegion = findHealthyRegion("");
    tracker.changeState(state -> state.setTopologyChanging(true));
    network.startReplicas(voters);
    operators.addRegion(voters, viaRegion);
    tracker.changeState(
        state -> {
          voters.forEach(state::addVoter);
          state.setTopologyChanging(false);
        });
    execution.markCompleted(clock.getSeconds());
  }

  /** The retired replicas keep running, as those of a region that comes back would. */
  void retireRegion(EventExecution execution, Action.RetireRegion retirement)
      throws InterruptedException {
    String viaRegion = findHealthyRegion(retirement.region());
    execution.setTargets(tracker.queryState(state -> state.getVoters(retirement.region())));
    tracker.changeState(state -> state.setTopologyChanging(true));
    operators.retireRegion(retirement.region(), retirement.successor(), viaRegion);
    tracker.changeState(
        state -> {
          state.removeRegion(retirement.region(), retirement.successor());
          state.setTopologyChanging(false);
        });
    execution.markCompleted(clock.getSeconds());
  }

  /** Stops removed voters and deletes their data, unless they are to sign for ended epochs. */
  private void disposeRemovedVoters(String region, List<ReplicaPlan> removed)
      throws IOException, InterruptedException {
    if (tracker.queryState(state -> state.hasEffectIn(region, STALE_EPOCH))) {
      tracker.changeState(
          state -> removed.forEach(replica -> state.setEffect(replica, STALE_EPOCH, true)));
      return;
    }
    for (LocalReplica replica : network.findReplicas(removed)) {
      operators.awaitRelease(replica.getPlan());
      LocalNetwork.refreshObservations(List.of(replica));
      replica.shutDown();
      replica.replaceDisk(Action.Disk.EMPTY);
    }
  }

  /** Returns the first region, other than {@code excluded}, that can order a command if any can. */
  private String findHealthyRegion(String excluded) {
    return tracker.queryState(
        state -> {
          List<String> regions =
              state.getRegions().stream().filter(region -> !region.equals(excluded)).toList();
          return regions.stream()
              .filter(Availability.evaluate(state).healthyRegions()::contains)
              .findFirst()
              .orElse(regions.getFirst());
        });
  }
}
