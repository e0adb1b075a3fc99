package io.kestrel.server.runtime;

import static io.kestrel.server.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.core.runtime.Workers;
import io.kestrel.core.runtime.Workers.Pool;
import io.kestrel.protocol.VerificationException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ReplicaThreadTest {
  private final EventLoops loops = new EventLoops();
  private final ReplicaThread thread = new ReplicaThread(loops.getReplicaLoop());
  private final WorkerPools pools = new WorkerPools(2);
  private final Workers workers = pools.createWorkers(thread);
  private final List<String> events = new CopyOnWriteArrayList<>();

  @AfterEach
  void stopThreads() {
    pools.close();
    loops.close();
  }

  @Test
  void runsTimersInOrderAfterTheCurrentEventUnlessCancelled() {
    thread.execute(
        () -> {
          thread.schedule(0, () -> events.add("immediate"));
          thread.schedule(0, () -> events.add("cancelled")).cancel();
          thread.schedule(200_000, () -> events.add("delayed"));
          events.add("current");
        });

    waitUntil(() -> events.contains("delayed"));

    assertThat(events).containsExactly("current", "immediate", "delayed");
  }

  @Test
  void runsNoEventAfterAnException() throws Exception {
    thread.execute(
        () -> {
          throw new IllegalStateException("invariant");
        });
    thread.execute(() -> events.add("later"));

    loops.getReplicaLoop().submit(() -> {}).sync();

    assertThat(events).isEmpty();
    assertThat(thread.getTermination().exceptionNow()).hasMessage("invariant");
  }

  @Test
  void stopsWhenWorkerTaskThrows() {
    workers.submit(Pool.READS, () -> Integer.parseInt("damaged"), _ -> events.add("result"));

    waitUntil(() -> thread.getTermination().isDone());

    assertThat(thread.getTermination().exceptionNow()).isInstanceOf(NumberFormatException.class);
    assertThat(events).isEmpty();
  }

  @Test
  void deliversEveryBatchedResultWithNoOtherWakeup() {
    AtomicInteger resultCount = new AtomicInteger();

    for (int index = 0; index < 10_000; index++) {
      workers.submit(
          Pool.VERIFICATION,
          () -> 1,
          result -> resultCount.addAndGet(loops.getReplicaLoop().inEventLoop() ? result : 0));
    }

    waitUntil(() -> resultCount.get() == 10_000);
  }

  @Test
  void subtasksKeepTheirOrderAndTheTypeOfTheirException() {
    List<Supplier<Integer>> subtasks = new ArrayList<>();
    IntStream.range(0, 100).forEach(index -> subtasks.add(() -> index));
    assertThat(workers.runSubtasks(subtasks)).hasSize(100).isSorted();

    subtasks.set(
        1,
        () -> {
          throw new VerificationException("invalid proof");
        });

    assertThatThrownBy(() -> workers.runSubtasks(subtasks))
        .isInstanceOf(VerificationException.class)
        .hasMessageContaining("invalid proof");
  }

  @Test
  void verifiesWhileMaintenanceIsBlocked() {
    CompletableFuture<String> release = new CompletableFuture<>();
    for (int index = 0; index < 20; index++) {
      workers.submit(Pool.MAINTENANCE, release::join, events::add);
    }

    workers.submit(Pool.VERIFICATION, () -> "verified", events::add);

    waitUntil(() -> events.contains("verified"));
    release.complete("maintained");
  }
}
