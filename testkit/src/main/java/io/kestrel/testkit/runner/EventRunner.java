package io.kestrel.testkit.runner;

import io.kestrel.server.local.RunFailure;
import io.kestrel.testkit.history.EventRecord;
import io.kestrel.testkit.load.RunClock;
import io.kestrel.testkit.workload.Action;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Fires a workload's events, each on a thread of its own that blocks until the event is over.
 * Changes of one region's voters are serialized, and so are changes of the set of regions.
 */
final class EventRunner {
  private static final String TOPOLOGY_QUEUE = "";

  private final List<EventExecution> executions;
  private final FaultActions faults;
  private final ChangeActions changes;
  private final RunClock clock;
  private final List<Thread> threads = new ArrayList<>();
  private final Map<String, EventExecution> lastChangeByQueue = new HashMap<>();

  EventRunner(
      List<EventExecution> executions, FaultActions faults, ChangeActions changes, RunClock clock) {
    this.executions = executions;
    this.faults = faults;
    this.changes = changes;
    this.clock = clock;
  }

  /** Returns when the last event has fired. */
  void fireEvents() throws InterruptedException {
    for (EventExecution execution : executions) {
      clock.sleepUntil(execution.getEvent().startSeconds());
      String queue = findQueue(execution.getEvent().action());
      EventExecution previous = queue == null ? null : lastChangeByQueue.put(queue, execution);
      threads.add(
          Thread.ofPlatform()
              .name("event-" + threads.size())
              .daemon()
              .start(() -> runEvent(execution, previous)));
      // Targets are chosen in the order of the events, so that they depend on the seed alone.
      if (previous == null || previous.isOver()) {
        execution.awaitTargets();
      }
    }
  }

  boolean areEventsOver() {
    return executions.stream().allMatch(EventExecution::isOver);
  }

  /** Abandons the events that are still in progress, and returns the records of all by index. */
  Map<Integer, EventRecord> stopEvents() throws InterruptedException {
    threads.forEach(Thread::interrupt);
    for (Thread thread : threads) {
      thread.join();
    }
    return executions.stream()
        .collect(Collectors.toMap(EventExecution::getIndex, EventExecution::toRecord));
  }

  private void runEvent(EventExecution execution, @Nullable EventExecution previous) {
    try {
      if (previous != null) {
        previous.awaitEnd();
      }
      execution.markStarted(clock.getSeconds());
      switch (execution.getEvent().action()) {
        case Action.Partition partition -> faults.runPartition(execution, partition);
        case Action.OnReplicas action when isChange(action) ->
            changes.removeVoters(execution, action);
        case Action.OnReplicas action -> faults.runFault(execution, action);
        case Action.ApproveSpares approval -> changes.approveSpares(execution, approval);
        case Action.Join _ -> changes.addVoters(execution);
        case Action.AddRegion _ -> changes.addRegion(execution);
        case Action.RetireRegion retirement -> changes.retireRegion(execution, retirement);
      }
    } catch (InterruptedException _) {
      // The run is over, and the record shows that the event did not complete.
    } catch (IOException | RuntimeException exception) {
      execution.markFailed(
          exception instanceof RunFailure
              ? String.valueOf(exception.getMessage())
              : exception.toString());
    } finally {
      execution.markOver();
    }
  }

  private static @Nullable String findQueue(Action action) {
    return switch (action) {
      case Action.Partition _ -> null;
      case Action.OnReplicas onReplicas -> isChange(onReplicas) ? onReplicas.region() : null;
      case Action.ApproveSpares approval -> approval.region();
      case Action.Join join -> join.region();
      case Action.AddRegion _, Action.RetireRegion _ -> TOPOLOGY_QUEUE;
    };
  }

  private static boolean isChange(Action.OnReplicas action) {
    return action.effect() instanceof Action.Leave || action.effect() instanceof Action.Replace;
  }
}
