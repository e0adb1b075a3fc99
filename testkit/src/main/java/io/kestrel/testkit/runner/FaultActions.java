package io.kestrel.testkit.runner;

import io.kestrel.testkit.emulation.PacketLossFilter;
import io.kestrel.testkit.fixture.StateCorruption;
import io.kestrel.testkit.network.LocalNetwork;
import io.kestrel.testkit.network.LocalReplica;
import io.kestrel.testkit.network.ReplicaPlan;
import io.kestrel.testkit.workload.Action;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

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
    List<ReplicaPlan> targets = selector.claimTargets(execution, action);
    List<LocalReplica> replicas = network.findReplicas(targets);
    double endSeconds = execution.getEvent().endSeconds();
    switch (action.effect()) {
      case Action.Kill(Action.Disk disk) -> {
        killReplicas(replicas, disk, endSeconds);
        targets.forEach(target -> tracker.startRecovery(target, disk));
      }
      case Action.Pause _ -> suspendReplicas(replicas, endSeconds);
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
        startReplicasAt(replicas, endSeconds);
      }
      case Action.Corrupt(StateCorruption corruption) -> {
        replicas.forEach(replica -> replica.corruptState(corruption).join());
        clock.sleepUntil(endSeconds);
      }
      default -> clock.sleepUntil(endSeconds);
    }
    tracker.changeState(
        state -> targets.forEach(target -> state.setEffect(target, action.effect(), false)));
    execution.markCompleted(clock.getSeconds());
  }

  private void killReplicas(List<LocalReplica> replicas, Action.Disk disk, double endSeconds)
      throws IOException, InterruptedException {
    // Each kill waits for an exit, which can outlast the margin that StateTracker gives a fault.
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      replicas.forEach(replica -> executor.execute(replica::kill));
    }
    for (LocalReplica replica : replicas) {
      replica.replaceDisk(disk);
    }
    startReplicasAt(replicas, endSeconds);
  }

  private void startReplicasAt(List<LocalReplica> replicas, double startSeconds)
      throws IOException, InterruptedException {
    clock.sleepUntil(startSeconds);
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
