package io.kestrel.server.runtime;

import io.kestrel.core.stage.StageId;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Assigns a replica's stages to threads. A failure on one of them stops all. */
public final class StageThreads {
  public static final int MAX_THREAD_COUNT = StageId.values().length;

  private final ReplicaThread ordering;
  private final ReplicaThread execution;
  private final ReplicaThread api;
  private final CompletableFuture<Void> started = new CompletableFuture<>();

  /**
   * Only ordering's thread runs tasks until {@link #start}.
   *
   * @param threadCount with 2, execution and the API share a thread; with 1, all stages do
   */
  public StageThreads(EventLoops loops, int threadCount) {
    ordering = new ReplicaThread(loops.getReplicaLoop());
    execution = threadCount < 2 ? ordering : ordering.createSibling(loops.getExecutionLoop());
    api = threadCount < 3 ? execution : ordering.createSibling(loops.getApiLoop());
    CompletableFuture<?> released =
        CompletableFuture.anyOf(started, ordering.getTermination()).exceptionally(_ -> null);
    Stream.of(execution, api)
        .distinct()
        .filter(thread -> !thread.equals(ordering))
        .forEach(thread -> thread.execute(released::join));
  }

  public ReplicaThread getThread(StageId stage) {
    return switch (stage) {
      case ORDERING -> ordering;
      case EXECUTION -> execution;
      case API -> api;
    };
  }

  /** Lets the other threads run, once ordering's has constructed and recovered all stages. */
  public void start() {
    started.complete(null);
  }

  /** Returns a future that completes once each thread has run a task, and never after a stop. */
  public CompletableFuture<Void> awaitResponses() {
    return CompletableFuture.allOf(
        Stream.of(StageId.values())
            .map(stage -> getThread(stage).submitQuery(() -> stage))
            .toArray(CompletableFuture<?>[]::new));
  }
}
