package io.kestrel.testkit.runner;

import io.kestrel.testkit.history.AvailabilityInterval;
import io.kestrel.testkit.network.LocalNetwork;
import io.kestrel.testkit.network.ReplicaPlan;
import io.kestrel.testkit.workload.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Owns the {@link NetworkState}. Each change of it is passed on to this machine's replicas and, if
 * it changes which regions can commit, noted for the check of P6. Thread-safe.
 */
final class StateTracker {
  /** A fault takes effect a little after it is noted, on other machines a little before too. */
  private static final long BOUNDARY_MARGIN_MICROS = 250_000;

  private final NetworkState state;
  private final LocalNetwork network;
  private final ImpairmentPlanner planner;
  private final RunClock clock;
  private final List<AvailabilityInterval> outages = new ArrayList<>();
  private final ServedIntervals servedIntervals;
  private Availability availability;
  private long availabilityStartMicros;

  StateTracker(
      NetworkState state, LocalNetwork network, ImpairmentPlanner planner, RunClock clock) {
    this.state = state;
    this.network = network;
    this.planner = planner;
    this.clock = clock;
    availability = Availability.evaluate(state);
    servedIntervals = new ServedIntervals(state);
  }

  synchronized <T> T queryState(Function<NetworkState, T> query) {
    return query.apply(state);
  }

  /** Applies {@code change}, and waits briefly until the replicas emulate its consequences. */
  void changeState(Consumer<NetworkState> change) {
    List<CompletableFuture<?>> answers;
    synchronized (this) {
      long nowMicros = clock.getMicros();
      servedIntervals.endRecoveries(nowMicros);
      change.accept(state);
      servedIntervals.recordState(nowMicros);
      noteAvailability(Availability.evaluate(state));
      answers = planner.impairReplicas(network, state);
    }
    LocalNetwork.awaitAnswers(answers);
  }

  /** Reports the start of a killed replica, before its fault is removed from the state. */
  synchronized void startRecovery(ReplicaPlan replica, Action.Disk disk) {
    servedIntervals.startRecovery(replica, disk, clock.getMicros());
  }

  /** Returns the outages and the {@link ServedIntervals}, after the last event. */
  synchronized List<AvailabilityInterval> finishIntervals() {
    return Stream.concat(outages.stream(), servedIntervals.finishIntervals().stream()).toList();
  }

  private void noteAvailability(Availability current) {
    if (current.equals(availability)) {
      return;
    }
    long nowMicros = clock.getMicros();
    if (!availability.lostRegions().isEmpty()) {
      outages.add(
          new AvailabilityInterval(
              availabilityStartMicros + BOUNDARY_MARGIN_MICROS,
              nowMicros - BOUNDARY_MARGIN_MICROS,
              availability.lostRegions(),
              availability.healthyRegions()));
    }
    availability = current;
    availabilityStartMicros = nowMicros;
  }
}
