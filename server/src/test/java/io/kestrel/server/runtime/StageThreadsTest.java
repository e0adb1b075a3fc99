package io.kestrel.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.runtime.Workers;
import io.kestrel.core.stage.StageId;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StageThreadsTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @AutoClose private final EventLoops loops = new EventLoops();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void usesTheRequestedNumberOfThreads(int threadCount) {
    StageThreads threads = new StageThreads(loops, threadCount);
    threads.start();

    assertThat(
            Stream.of(StageId.values()).map(stage -> findThread(threads, stage).join()).distinct())
        .hasSize(threadCount);
  }

  @Test
  void onlyOrderingRunsBeforeTheStart() {
    StageThreads threads = new StageThreads(loops, 3);
    CompletableFuture<Void> responses = threads.awaitResponses();
    assertThat(findThread(threads, StageId.ORDERING)).succeedsWithin(TIMEOUT);
    assertThat(responses).failsWithin(Duration.ofMillis(200));

    threads.start();

    assertThat(responses).succeedsWithin(TIMEOUT);
  }

  @Test
  void failureOfOneStageStopsAll() {
    StageThreads threads = new StageThreads(loops, 3);
    threads.start();

    threads
        .getThread(StageId.API)
        .execute(
            () -> {
              throw new IllegalStateException("injected");
            });

    assertThat(threads.getThread(StageId.ORDERING).getTermination())
        .failsWithin(TIMEOUT)
        .withThrowableThat()
        .withMessageContaining("injected");
  }

  @Test
  void workerReturnsItsResultToTheSubmittingStage() {
    StageThreads threads = new StageThreads(loops, 3);
    threads.start();
    CompletableFuture<Thread> resultThread = new CompletableFuture<>();

    try (WorkerPools pools = new WorkerPools(1)) {
      pools
          .createWorkers(threads.getThread(StageId.EXECUTION))
          .submit(
              Workers.Pool.VERIFICATION,
              () -> 1,
              _ -> resultThread.complete(Thread.currentThread()));

      assertThat(resultThread)
          .succeedsWithin(TIMEOUT)
          .isSameAs(findThread(threads, StageId.EXECUTION).join());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void orderingSeesTheRunningTimeOfTheOtherThreads(int threadCount) {
    StageThreads threads = new StageThreads(loops, threadCount);
    threads.start();
    threads.awaitResponses().join();
    ReplicaThread ordering = threads.getThread(StageId.ORDERING);

    assertThat(ordering.submitQuery(ordering::getSiblingsRunNanos).join() > 0)
        .isEqualTo(threadCount > 1);
  }

  private static CompletableFuture<Thread> findThread(StageThreads threads, StageId stage) {
    return threads.getThread(stage).submitQuery(Thread::currentThread);
  }
}
