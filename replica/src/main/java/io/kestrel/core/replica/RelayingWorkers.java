package io.kestrel.core.replica;

import io.kestrel.core.runtime.Workers;
import io.kestrel.core.stage.StageId;
import io.kestrel.core.stage.StageLinks;
import io.kestrel.core.stage.StagePort;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The workers of a stage other than execution, with a port for their tasks that need the archive.
 */
record RelayingWorkers(Workers delegate, StagePort<StageId> execution) implements Workers {
  /** Each caller bounds its tasks, so the port has no capacity of its own. */
  static RelayingWorkers create(StageId stage, StageLinks links, Workers delegate) {
    StagePort<StageId> port =
        links.createPort("archive_tasks", stage, StageId.EXECUTION, Long.MAX_VALUE);
    port.bind(StageId.EXECUTION);
    return new RelayingWorkers(delegate, port);
  }

  @Override
  public void callExecution(Consumer<Runnable> call, Runnable onFinished) {
    execution.<Boolean>request(
        (_, reply) -> call.accept(() -> reply.accept(true)), _ -> onFinished.run());
  }

  @Override
  public <T> void submit(Pool pool, Supplier<T> task, Consumer<T> onResult) {
    delegate.submit(pool, task, onResult);
  }

  @Override
  public long sampleCpuPressurePercent() {
    return delegate.sampleCpuPressurePercent();
  }

  @Override
  public long getMaxHeapBytes() {
    return delegate.getMaxHeapBytes();
  }

  @Override
  public int getCheckCostFactor() {
    return delegate.getCheckCostFactor();
  }

  @Override
  public <T> List<T> runSubtasks(List<Supplier<T>> subtasks) {
    return delegate.runSubtasks(subtasks);
  }
}
