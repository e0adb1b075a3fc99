package io.kestrel.testkit.runner;

import io.kestrel.testkit.history.AvailabilityInterval;
import io.kestrel.testkit.load.RunClock;
import io.kestrel.testkit.network.LocalNetwork;
import io.kestrel.testkit.network.ReplicaPlan;
import io.kestrel.testkit.workload.Action;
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
  interface Transition extends AutoCloseable {
    @Override
    void close();
  }

  private final NetworkState state;
  private final LocalNetwork network;
  private final ImpairmentPlanner planner;
  private final RunClock clock;
  private final OutageIntervals outages;
  private final ServedIntervals servedIntervals;

  StateTracker(
      NetworkState state, LocalNetwork network, ImpairmentPlanner planner, RunClock clock) {
    this.state = state;
    this.network = network;
    this.planner = planner;
    this.clock = clock;
    outages = new OutageIntervals(Availability.evaluate(state));
    servedIntervals = new ServedIntervals(state);
  }

  synchronized <T> T queryState(Function<NetworkState, T> query) {
    return query.apply(state);
  }

  /** Applies {@code change}, and waits briefly until the replicas emulate its consequences. */
  void changeState(Consumer<NetworkState> change) {
    try (Transition _ = beginTransition()) {
      List<CompletableFuture<?>> answers;
      synchronized (this) {
        recordChange(change);
        answers = planner.impairReplicas(network, state);
      }
      LocalNetwork.awaitAnswers(answers);
    }
  }

  /**
   * Applies {@code change}, and then runs {@code signal}, which brings it about. It changes no
   * impairment, so it waits for no other replica.
   */
  void changeStateBySignal(Consumer<NetworkState> change, Runnable signal) {
    try (Transition _ = beginTransition()) {
      recordChange(change);
      signal.run();
    }
  }

  /** Precedes the first step that injects or undoes a fault; see {@link OutageIntervals}. */
  synchronized Transition beginTransition() {
    long startMicros = clock.getMicros();
    outages.beginTransition(startMicros);
    return () -> endTransition(startMicros);
  }

  private synchronized void endTransition(long startMicros) {
    outages.endTransition(startMicros, clock.getMicros());
  }

  /** Reports the start of a killed replica, before its fault is removed from the state. */
  synchronized void startRecovery(ReplicaPlan replica, Action.Disk disk) {
    servedIntervals.startRecovery(replica, disk, clock.getMicros());
  }

  /** Returns the outages and the {@link ServedIntervals}, after the last event. */
  synchronized List<AvailabilityInterval> finishIntervals() {
    return Stream.concat(
            outages.listIntervals().stream(), servedIntervals.finishIntervals().stream())
        .toList();
  }

  private synchronized void recordChange(Consumer<NetworkState> change) {
    long nowMicros = clock.getMicros();
    servedIntervals.endRecoveries(nowMicros);
    change.accept(state);
    servedIntervals.recordState(nowMicros);
    outages.recordAvailability(Availability.evaluate(state));
  }
}
