package io.kestrel.core.api.read;

import io.kestrel.core.api.call.Call;
import io.kestrel.core.stage.ApiToExecution;
import io.kestrel.core.stage.IndexCoverage;
import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;

/** Looks up keys in the ID index, which may be ahead of the API's view. */
public final class IdLookups {
  private final Function<List<TransferKey>, long[]> firstStage;
  private final ReadSteps steps;

  /** {@code firstStage} is the thread-safe {@link TransferIdIndex#findPositions}. */
  public IdLookups(Function<List<TransferKey>, long[]> firstStage, ReadSteps steps) {
    this.firstStage = firstStage;
    this.steps = steps;
  }

  /**
   * Passes on the index's current coverage. That of a view would not do: the index may have gaps
   * since, among the batches that ordering reports as executed.
   */
  public void queryCoverage(Call call, Consumer<IndexCoverage> step) {
    steps.execution.ask(call, 0, ApiToExecution::getIndexCoverage, step);
  }

  /** Passes on the results for {@code keys}. After a timeout, some are unresolved. */
  public void findPositions(Call call, int queueId, List<TransferKey> keys, Consumer<long[]> step) {
    steps.runOnWorker(
        call,
        () -> firstStage.apply(keys),
        positions -> {
          if (TransferIdIndex.hasUnresolved(positions)) {
            resolvePositions(call, queueId, keys, positions, step);
          } else {
            step.accept(positions);
          }
        });
  }

  private void resolvePositions(
      Call call, int queueId, List<TransferKey> keys, long[] positions, Consumer<long[]> step) {
    AtomicBoolean isNeeded = new AtomicBoolean(true);
    call.setCurrentWait(() -> isNeeded.set(false));
    steps
        .execution
        .getPort()
        .<long[]>request(
            (execution, reply) ->
                execution.resolvePositions(queueId, keys, positions, isNeeded::get, reply),
            resolved -> call.runStep(() -> step.accept(resolved)));
  }
}
