package io.kestrel.testkit.runner;

import io.kestrel.testkit.history.AvailabilityInterval;
import io.kestrel.testkit.network.ReplicaPlan;
import io.kestrel.testkit.workload.Action;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Records, for each region, the maximal intervals in which its banks must get receipts. Guarded by
 * its owner.
 */
final class ServedIntervals {
  private record Recovery(ReplicaPlan replica, long endMicros) {}

  private final NetworkState state;
  private final Queue<Recovery> recoveries =
      new PriorityQueue<>(Comparator.comparingLong(Recovery::endMicros));
  private final Map<String, Long> startMicrosByRegion = new TreeMap<>();
  private final List<AvailabilityInterval> endedIntervals = new ArrayList<>();

  ServedIntervals(NetworkState state) {
    this.state = state;
    recordState(Long.MIN_VALUE);
  }

  /**
   * Gives a killed replica, whose process started at {@code nowMicros}, time to regain its vote.
   */
  void startRecovery(ReplicaPlan replica, Action.Disk disk, long nowMicros) {
    long durationMicros = TimeUnit.SECONDS.toMicros(disk == Action.Disk.INTACT ? 5 : 15);
    recoveries.add(new Recovery(replica, nowMicros + durationMicros));
  }

  /** Must precede each change of the state. */
  void endRecoveries(long nowMicros) {
    while (!recoveries.isEmpty() && recoveries.element().endMicros() <= nowMicros) {
      recordState(recoveries.remove().endMicros());
    }
  }

  /** Must follow each change of the state. */
  void recordState(long nowMicros) {
    Set<String> served = Availability.findServedRegions(state, this::isRecovering);
    startMicrosByRegion.forEach(
        (region, startMicros) -> {
          if (!served.contains(region)) {
            endedIntervals.add(createInterval(region, startMicros, nowMicros));
          }
        });
    startMicrosByRegion.keySet().retainAll(served);
    served.forEach(region -> startMicrosByRegion.putIfAbsent(region, nowMicros));
  }

  /** Returns all intervals, after the last change of the state. */
  List<AvailabilityInterval> finishIntervals() {
    endRecoveries(Long.MAX_VALUE);
    List<AvailabilityInterval> intervals = new ArrayList<>(endedIntervals);
    startMicrosByRegion.forEach(
        (region, startMicros) ->
            intervals.add(createInterval(region, startMicros, Long.MAX_VALUE)));
    return intervals;
  }

  private boolean isRecovering(ReplicaPlan replica) {
    return recoveries.stream().anyMatch(recovery -> recovery.replica().index() == replica.index());
  }

  private static AvailabilityInterval createInterval(
      String region, long startMicros, long endMicros) {
    return new AvailabilityInterval(startMicros, endMicros, Set.of(), Set.of(region));
  }
}
