package io.kestrel.core.api;

import io.kestrel.core.api.call.ExecutedState;
import io.kestrel.core.api.session.ClientSession;
import io.kestrel.core.runtime.Environment;
import io.kestrel.protocol.api.ReplicaState;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Pushes the replica's state to its sessions. Every bank of a region has a session with every
 * voter, so the interval grows with their number, and the pushes leave in slices between which
 * other work runs (journal/connected-banks.md).
 */
final class StatePusher {
  private static final int TARGET_PUSHES_PER_TICK = 256;

  /** With this interval a client still refuses writes within 5 s when all its voters hang. */
  private static final int MAX_INTERVAL_TICKS = 10;

  // A tick's pushes are spread over most of it, so that no receipt waits behind many of them.
  private static final int MAX_SLICES_PER_TICK = 100;
  private static final int MIN_SLICE_SESSION_COUNT = 8;
  private static final int CHANGE_SLICE_SESSION_COUNT = 32;
  private static final long SLICE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private final ExecutedState state;
  private final Scheduler scheduler;

  /** A view of the open sessions. */
  private final Collection<ClientSession> sessions;

  /** Is told of a session that is found closed when its interval ends. */
  private final Consumer<ClientSession> closeListener;

  private final SequencedSet<ClientSession> dueSessions = new LinkedHashSet<>();
  private final SequencedSet<ClientSession> outdatedSessions = new LinkedHashSet<>();

  /**
   * A timing wheel: a session that is not due is in the slot of the tick that ends its interval.
   */
  private final List<Set<ClientSession>> sessionsByDueTick =
      Stream.<Set<ClientSession>>generate(LinkedHashSet::new)
          .limit(MAX_INTERVAL_TICKS + 1)
          .toList();

  private long tick;
  private int periodicSliceSessionCount = MIN_SLICE_SESSION_COUNT;
  private boolean isSliceScheduled;

  StatePusher(
      ExecutedState state,
      Environment environment,
      Collection<ClientSession> sessions,
      Consumer<ClientSession> closeListener) {
    this.closeListener = closeListener;
    this.state = state;
    this.scheduler = environment.scheduler();
    this.sessions = Collections.unmodifiableCollection(sessions);
  }

  /** Ignores back-pressure, since a transport may report a new stream as not yet writable. */
  void pushFirstState(ClientSession session) {
    startInterval(session);
    sendState(session, state.describeReplica());
  }

  void removeSession(ClientSession session) {
    getSlot(session.getDueTick()).remove(session);
    dueSessions.remove(session);
    outdatedSessions.remove(session);
  }

  /** Pushes the state to the sessions whose interval has ended, or to all if it has changed. */
  void onTick(boolean hasChanged) {
    if (hasChanged) {
      outdatedSessions.addAll(sessions);
    }
    Set<ClientSession> slot = getSlot(++tick);
    dueSessions.addAll(slot);
    slot.clear();
    periodicSliceSessionCount =
        Math.max(MIN_SLICE_SESSION_COUNT, Math.ceilDiv(dueSessions.size(), MAX_SLICES_PER_TICK));
    pushUnlessScheduled();
  }

  /** Pushes a changed state to all sessions. Their intervals continue, and so stay staggered. */
  void pushChange() {
    outdatedSessions.addAll(sessions);
    pushUnlessScheduled();
  }

  private void pushUnlessScheduled() {
    if (!isSliceScheduled) {
      pushSlice();
    }
  }

  private void pushSlice() {
    ReplicaState current = state.describeReplica();
    int maxCount =
        Math.max(
            periodicSliceSessionCount, outdatedSessions.isEmpty() ? 0 : CHANGE_SLICE_SESSION_COUNT);
    for (int count = 0; count < maxCount && hasWaitingSessions(); count++) {
      ClientSession session;
      if (dueSessions.isEmpty()) {
        session = outdatedSessions.removeFirst();
      } else {
        session = dueSessions.removeFirst();
        outdatedSessions.remove(session);
        startInterval(session);
        if (session.outbox.isClosed()) {
          closeListener.accept(session);
        }
      }
      // A client can do without a state, so a session with a backlog is skipped.
      if (session.outbox.isWritable()) {
        sendState(session, current);
      }
    }
    isSliceScheduled = hasWaitingSessions();
    if (isSliceScheduled) {
      var _ = scheduler.schedule(SLICE_INTERVAL_NANOS, this::pushSlice);
    }
  }

  private void startInterval(ClientSession session) {
    int tickCount = computeIntervalTicks();
    // The timeouts may close the session, which then leaves its slot.
    getSlot(tick + tickCount).add(session);
    session.startInterval(tick, tickCount);
  }

  private Set<ClientSession> getSlot(long dueTick) {
    return sessionsByDueTick.get((int) (dueTick % sessionsByDueTick.size()));
  }

  private boolean hasWaitingSessions() {
    return !dueSessions.isEmpty() || !outdatedSessions.isEmpty();
  }

  private int computeIntervalTicks() {
    return Math.clamp(Math.ceilDiv(sessions.size(), TARGET_PUSHES_PER_TICK), 1, MAX_INTERVAL_TICKS);
  }

  private void sendState(ClientSession session, ReplicaState current) {
    int intervalMillis = session.getIntervalTicks() * ClientService.TICK_MILLIS;
    // A configuration proof with every voter's state would reach all banks of a large region at
    // once. Each needs it only from the voter that it uses.
    session.outbox.send(
        ServerFrame.newBuilder()
            .setState(current.toBuilder().setPushIntervalMillis(intervalMillis)),
        /* sendsDeferredFrames= */ session.getIntervalTicks() == 1 || session.expectsEntries());
  }
}
