package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.chain.LogRecord;
import io.kestrel.core.health.Cause;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.IdStore;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.core.store.WriteAheadLog;
import io.kestrel.server.ServerHooks;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store with a write backlog gets no append, since that would block its stage. */
class WriteBacklogTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration BACKLOG_DURATION = Duration.ofSeconds(4);

  private final Simulation simulation = new Simulation(SimulationSettings.create(1, 4, 4));
  private boolean hasBacklog;
  private long pendingWritePosition = EntryStore.NO_PENDING_WRITE;
  private int appendCount;

  @ParameterizedTest
  @ValueSource(classes = {EntryStore.class, IdStore.class})
  void replicasKeepOrderingAndReplaceNoRoleWhileExecutionIsPaused(Class<?> backloggedType) {
    startTraffic(simulation.getReplicas(), backloggedType);
    long startHeight = getChainHeight();

    hasBacklog = true;
    appendCount = 0;
    simulation.runFor(BACKLOG_DURATION);

    assertThat(appendCount).isZero();
    assertThat(getChainHeight()).isGreaterThan(startHeight + 20);
    endBacklog();
    assertThat(simulation.getLog().getCounts()).doesNotContainKeys("term_changed", "view_changed");
  }

  /** The buffer of unwritten entries lasts longer than the detection. */
  @Test
  void leaderWhoseEntryWritesHangDrainsBeforeItsExecutionPauses() {
    SimulatedReplica leader = startTrafficWithBackloggedLeader(EntryStore.class);

    pendingWritePosition = 0;
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(simulation.findLeader(0)).isNotEqualTo(leader);
    hasBacklog = true;

    assertThat(measureMaxLatency()).isLessThan(Duration.ofMillis(380));
    assertThat(leader.getReplica().getStatus().health().diagnosis().cause())
        .isEqualTo(Cause.SLOW_DISK);
    endBacklog();
  }

  @ParameterizedTest
  @ValueSource(classes = {EntryStore.class, IdStore.class})
  void leaderWhoseExecutionPausesAloneDrains(Class<?> backloggedType) {
    SimulatedReplica leader = startTrafficWithBackloggedLeader(backloggedType);

    hasBacklog = true;
    simulation.runFor(Duration.ofMillis(600));

    assertThat(simulation.findLeader(0)).isNotEqualTo(leader);
    assertThat(measureMaxLatency()).isLessThan(Duration.ofMillis(380));
    endBacklog();
  }

  @Test
  void followerStoresNoBatchDuringALogBacklogAndThenCatchesUp() {
    startTraffic(List.of(simulation.getReplicas().getLast()), WriteAheadLog.class);

    hasBacklog = true;
    simulation.runFor(Duration.ofMillis(100));
    appendCount = 0;
    simulation.runFor(BACKLOG_DURATION);

    assertThat(appendCount).isZero();
    endBacklog();
  }

  private SimulatedReplica startTrafficWithBackloggedLeader(Class<?> backloggedType) {
    SimulatedReplica leader = simulation.getReplicas().getFirst();
    startTraffic(List.of(leader), backloggedType);
    assertThat(simulation.findLeader(0)).isEqualTo(leader);
    return leader;
  }

  private Duration measureMaxLatency() {
    return Stream.generate(() -> simulation.getBanks().awaitReceipts(List.of(0, 1), TIMEOUT))
        .limit(10)
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }

  private long getChainHeight() {
    return simulation
        .getReplicas()
        .getFirst()
        .getReplica()
        .getStatus()
        .chains()
        .getFirst()
        .height();
  }

  private void endBacklog() {
    hasBacklog = false;
    assertThat(simulation.getBanks().awaitReceipts(List.of(0, 1), TIMEOUT))
        .isLessThan(Duration.ofSeconds(2));
    simulation.finish(TIMEOUT);
  }

  private void startTraffic(List<SimulatedReplica> replicas, Class<?> backloggedType) {
    ServerHooks hooks =
        new ServerHooks() {
          @Override
          public ReplicaStorage decorateStorage(ReplicaStorage storage) {
            return new ReplicaStorage(
                decorateStore(WriteAheadLog.class, storage.log(), backloggedType),
                decorateStore(EntryStore.class, storage.entries(), backloggedType),
                decorateStore(IdStore.class, storage.idIndex(), backloggedType),
                storage.balanceIndex(),
                storage.snapshots(),
                storage.proofs(),
                storage.epochKeys(),
                storage.evidence(),
                storage.archives());
          }
        };
    replicas.forEach(replica -> replica.setHooks(hooks));
    simulation.start().getBanks().startTraffic(50);
    simulation.runFor(Duration.ofSeconds(2));
  }

  private <T> T decorateStore(Class<T> type, T store, Class<?> backloggedType) {
    if (!type.equals(backloggedType)) {
      return store;
    }
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("hasWriteBacklog")) {
            return hasBacklog;
          }
          if (method.getName().equals("getPendingWritePosition")) {
            return pendingWritePosition;
          }
          if (method.getName().startsWith("append")
              && !(arguments[0] instanceof LogRecord.VoteState)) {
            appendCount++;
          }
          try {
            return method.invoke(store, arguments);
          } catch (InvocationTargetException exception) {
            throw exception.getCause();
          }
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
