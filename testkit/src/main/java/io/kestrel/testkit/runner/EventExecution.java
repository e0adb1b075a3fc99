package io.kestrel.testkit.runner;

import static java.util.Objects.requireNonNull;

import io.kestrel.testkit.history.EventRecord;
import io.kestrel.testkit.network.NetworkPlan;
import io.kestrel.testkit.network.ReplicaPlan;
import io.kestrel.testkit.traffic.Seeds;
import io.kestrel.testkit.workload.Action;
import io.kestrel.testkit.workload.Event;
import io.kestrel.testkit.workload.Workload;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One event of a run: what was planned for it, and how far it got. Its thread changes it. */
final class EventExecution {
  private final int index;
  private final Event event;
  private final List<ReplicaPlan> newReplicas;
  private final RandomGenerator random;
  private final CountDownLatch targetsChosen = new CountDownLatch(1);
  private final CountDownLatch over = new CountDownLatch(1);
  private List<ReplicaPlan> targets = List.of();
  private double startedSeconds;
  private @Nullable Double completedSeconds;
  private @Nullable String error;

  private EventExecution(
      int index, Event event, List<ReplicaPlan> newReplicas, RandomGenerator random) {
    this.index = index;
    this.event = event;
    this.newReplicas = newReplicas;
    this.random = random;
    startedSeconds = event.startSeconds();
  }

  /** Prepares the workload's events, and adds the replicas that they start to {@code plan}. */
  static List<EventExecution> planEvents(Workload workload, NetworkPlan plan) {
    List<EventExecution> executions = new ArrayList<>();
    Map<String, Deque<ReplicaPlan>> sparesByRegion = new HashMap<>();
    for (Event event : workload.events()) {
      RandomGenerator random =
          Seeds.createRandom(workload.seed(), Seeds.Purpose.EVENT_TARGETS, 0, executions.size());
      executions.add(
          new EventExecution(
              executions.size(),
              event,
              planNewReplicas(event.action(), plan, sparesByRegion),
              random));
    }
    return executions;
  }

  int getIndex() {
    return index;
  }

  Event getEvent() {
    return event;
  }

  List<ReplicaPlan> getNewReplicas() {
    return newReplicas;
  }

  RandomGenerator getRandom() {
    return random;
  }

  void markStarted(double timeSeconds) {
    startedSeconds = timeSeconds;
    if (!(event.action() instanceof Action.OnReplicas)) {
      targetsChosen.countDown();
    }
  }

  void setTargets(List<ReplicaPlan> chosenTargets) {
    targets = chosenTargets;
    targetsChosen.countDown();
  }

  void markCompleted(double timeSeconds) {
    completedSeconds = timeSeconds;
    markOver();
  }

  void markFailed(String message) {
    error = message;
  }

  void markOver() {
    targetsChosen.countDown();
    over.countDown();
  }

  boolean isOver() {
    return over.getCount() == 0;
  }

  void awaitTargets() throws InterruptedException {
    targetsChosen.await();
  }

  void awaitEnd() throws InterruptedException {
    over.await();
  }

  EventRecord toRecord() {
    List<String> names =
        Stream.concat(targets.stream(), newReplicas.stream()).map(ReplicaPlan::getName).toList();
    return new EventRecord(
        event.actionName(), event.findRegion(), names, startedSeconds, completedSeconds, error);
  }

  private static List<ReplicaPlan> planNewReplicas(
      Action action, NetworkPlan plan, Map<String, Deque<ReplicaPlan>> sparesByRegion) {
    return switch (action) {
      case Action.Join(String region, int count) -> planLearners(plan, region, count);
      case Action.ApproveSpares(String region, int count, _) -> {
        List<ReplicaPlan> spares = planLearners(plan, region, count);
        sparesByRegion.computeIfAbsent(region, _ -> new ArrayDeque<>()).addAll(spares);
        yield spares;
      }
      case Action.OnReplicas(String region, _, int count, Action.Replace replace) ->
          replace.trigger() == Action.Trigger.OPERATORS
              ? planLearners(plan, region, count)
              : Stream.generate(requireNonNull(sparesByRegion.get(region))::removeFirst)
                  .limit(count)
                  .toList();
      case Action.AddRegion(String region, int count) -> plan.planRegion(region, count);
      default -> List.of();
    };
  }

  private static List<ReplicaPlan> planLearners(NetworkPlan plan, String region, int count) {
    return Stream.generate(() -> plan.planLearner(region)).limit(count).toList();
  }
}
