package io.kestrel.core.stage;

import io.kestrel.core.runtime.Workers;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.concurrent.Executor;

/**
 * What the server and the simulator provide for one stage. Its timers, its workers' results and its
 * messages run one at a time.
 *
 * @param inbox runs tasks in the order of their submission by all senders. Thread-safe.
 */
public record StageRuntime(StageId stage, Scheduler scheduler, Workers workers, Executor inbox) {
  public StageRuntime withScheduler(Scheduler newScheduler) {
    return new StageRuntime(stage, newScheduler, workers, inbox);
  }

  public StageRuntime withWorkers(Workers newWorkers) {
    return new StageRuntime(stage, scheduler, newWorkers, inbox);
  }
}
