package io.kestrel.testkit.runner;

import io.kestrel.testkit.emulation.PacketLossFilter;
import io.kestrel.testkit.fixture.StateCorruption;
import io.kestrel.testkit.load.RunClock;
import io.kestrel.testkit.network.LocalNetwork;
import io.kestrel.testkit.network.LocalReplica;
import io.kestrel.testkit.network.ReplicaPlan;
import io.kestrel.testkit.workload.Action;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * Injects a fault, waits for its end and undoes it. What a replica process emulates by itself
 * follows from the {@link NetworkState}; signals and disks are handled here.
 */
final class FaultActions {
  private static final double SLOW_PERIOD_SECONDS = 0.1;

  private final LocalNetwork network;
  private final StateTracker tracker;
  private final TargetSelector selector;
  private final RunClock clock;

  FaultActions(
      LocalNetwork network, StateTracker tracker, TargetSelector selector, RunClock clock) {
    this.network = network;
    this.tracker = tracker;
    this.selector = selector;
    this.clock = clock;
  }

  void runPartition(EventExecution execution, Action.Partition partition)
      throws InterruptedException {
    tracker.changeState(state -> state.setPartition(partition, true));
    clock.sleepUntil(execution.getEvent().endSeconds());
    tracker.changeState(state -> state.setPartition(partition, false));
    execution.markCompleted(clock.getSeconds());
  }

  void runFault(EventExecution execution, Action.OnReplicas action)
      throws IOException, InterruptedException {
    switch (action.effect()) {
      case Action.Kill(Action.Disk disk) -> runKill(execution, action, disk);
      case Action.Pause _ -> runPause(execution, action);
      default -> runImpairment(execution, action);
    }
    execution.markCompleted(clock.getSeconds());
  }

  private void runKill(EventExecution execution, Action.OnReplicas action, Action.Disk disk)
      throws IOException, InterruptedException {
    List<ReplicaPlan> targets = claimTargetsBySignal(execution, action, LocalReplica::kill);
    List<LocalReplica> replicas = network.findReplicas(targets);
    for (LocalReplica replica : replicas) {
      replica.replaceDisk(disk);
    }
    clock.sleepUntil(execution.getEvent().endSeconds());
    try (StateTracker.Transition _ = tracker.beginTransition()) {
      startReplicas(replicas);
      targets.forEach(target -> tracker.startRecovery(target, disk));
      removeEffect(targets, action);
    }
  }

  private void runPause(EventExecution execution, Action.OnReplicas action)
      throws InterruptedException {
    List<ReplicaPlan> targets =
        claimTargetsBySignal(execution, action, replica -> replica.setSuspended(true));
    try {
      clock.sleepUntil(execution.getEvent().endSeconds());
    } finally {
      try (StateTracker.Transition _ = tracker.beginTransition()) {
        network.findReplicas(targets).forEach(replica -> replica.setSuspended(false));
        removeEffect(targets, action);
      }
    }
  }

  /**
   * Signals all targets at once, since each signal waits for a process, and then dates the event.
   */
  private List<ReplicaPlan> claimTargetsBySignal(
      EventExecution execution, Action.OnReplicas action, Consumer<LocalReplica> signal) {
    return selector.claimTargets(
        execution,
        action,
        targets -> {
          try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            network.findReplicas(targets).stream()
                .map(replica -> CompletableFuture.runAsync(() -> signal.accept(replica), executor))
                .toList()
                .forEach(CompletableFuture::join);
          }
          execution.markStarted(clock.getSeconds());
        });
  }

  private void runImpairment(EventExecution execution, Action.OnReplicas action)
      throws IOException, InterruptedException {
    List<ReplicaPlan> targets = selector.claimTargets(execution, action);
    List<LocalReplica> replicas = network.findReplicas(targets);
    double endSeconds = execution.getEvent().endSeconds();
    switch (action.effect()) {
      case Action.Slow(double cpuShare) ->
          pausePeriodically(
              replicas, (1 - cpuShare) * SLOW_PERIOD_SECONDS, SLOW_PERIOD_SECONDS, endSeconds);
      case Action.PeriodicPause(double pauseSeconds, double periodSeconds) ->
          pausePeriodically(replicas, pauseSeconds, periodSeconds, endSeconds);
      case Action.PacketLoss(double lossRate) -> dropPackets(replicas, lossRate, endSeconds);
      case Action.Restart _ -> {
        for (LocalReplica replica : replicas) {
          replica.shutDown();
        }
        clock.sleepUntil(endSeconds);
        startReplicas(replicas);
      }
      case Action.Corrupt(StateCorruption corruption) -> {
        replicas.forEach(replica -> replica.corruptState(corruption).join());
        clock.sleepUntil(endSeconds);
      }
      default -> clock.sleepUntil(endSeconds);
    }
    removeEffect(targets, action);
  }

  private void removeEffect(List<ReplicaPlan> targets, Action.OnReplicas action) {
    tracker.changeState(
        state -> targets.forEach(target -> state.setEffect(target, action.effect(), false)));
  }

  private static void startReplicas(List<LocalReplica> replicas) throws IOException {
    for (LocalReplica replica : replicas) {
      replica.start();
    }
  }

  private void suspendReplicas(List<LocalReplica> replicas, double endSeconds)
      throws InterruptedException {
    replicas.forEach(replica -> replica.setSuspended(true));
    try {
      clock.sleepUntil(endSeconds);
    } finally {
      replicas.forEach(replica -> replica.setSuspended(false));
    }
  }

  private void dropPackets(List<LocalReplica> replicas, double lossRate, double endSeconds)
      throws IOException, InterruptedException {
    List<PacketLossFilter> filters =
        replicas.stream()
            .map(LocalReplica::findProcessId)
            .filter(Objects::nonNull)
            .map(processId -> new PacketLossFilter(processId, lossRate))
            .toList();
    try {
      while (clock.getSeconds() < endSeconds) {
        for (PacketLossFilter filter : filters) {
          filter.updateSockets();
        }
        clock.sleepUntil(Math.min(endSeconds, clock.getSeconds() + 1));
      }
    } finally {
      for (PacketLossFilter filter : filters) {
        filter.close();
      }
    }
  }

  private void pausePeriodically(
      List<LocalReplica> replicas, double pauseSeconds, double periodSeconds, double endSeconds)
      throws InterruptedException {
    for (double start = clock.getSeconds(); start < endSeconds; start += periodSeconds) {
      double pauseEnd = Math.min(endSeconds, start + pauseSeconds);
      if (clock.getSeconds() < pauseEnd) {
        suspendReplicas(replicas, pauseEnd);
      }
      clock.sleepUntil(Math.min(endSeconds, start + periodSeconds));
    }
  }
}
