package io.kestrel.core.execution;

import io.kestrel.core.stage.CutResult;
import io.kestrel.core.stage.CutResultReceiver;
import io.kestrel.core.stage.HistoryStatus;
import io.kestrel.core.stage.IndexCoverage;
import io.kestrel.core.stage.OrderingView;
import io.kestrel.core.stage.StagePort;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.Payload;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Builds an {@link OrderingView} after each cut and restore, and sends it to ordering. Used on the
 * execution stage. It must follow the listeners that update the coverage and the history status.
 */
public final class CutResultPublisher implements ExecutionListener {
  private final int ownClusterId;
  private final CutExecutor executor;
  private final Supplier<IndexCoverage> coverage;
  private final Supplier<HistoryStatus> history;
  private final StagePort<CutResultReceiver> ordering;
  private final List<CutResult.ExecutedBatch> batches = new ArrayList<>();
  private @Nullable OrderingView lastView;

  public CutResultPublisher(
      int ownClusterId,
      CutExecutor executor,
      Supplier<IndexCoverage> coverage,
      Supplier<HistoryStatus> history,
      StagePort<CutResultReceiver> ordering) {
    this.ownClusterId = ownClusterId;
    this.executor = executor;
    this.coverage = coverage;
    this.history = history;
    this.ordering = ordering;
  }

  @Override
  public void onBatchExecuted(BatchHeader header, Payload payload, long firstPosition) {
    long requestSizeBytes = 0;
    for (MarkedRequest marked : payload.requests()) {
      requestSizeBytes += marked.request().getSizeBytes();
    }
    Payload retained =
        header.clusterId() == ownClusterId ? payload : payload.withRequests(List.of());
    batches.add(new CutResult.ExecutedBatch(header, retained, requestSizeBytes, firstPosition));
  }

  @Override
  public void onCutExecuted(BatchHeader cut, boolean endsNetworkEpoch) {
    CutResult result =
        new CutResult.Executed(
            createView(),
            executor.getLedger().takeReservationDelta(),
            cut,
            List.copyOf(batches),
            endsNetworkEpoch);
    batches.clear();
    publishResult(result);
  }

  @Override
  public void onRestored() {
    publishResult(
        new CutResult.Restored(createView(), executor.getLedger().takeReservationDelta()));
  }

  /**
   * Publishes a change of the coverage or the history status, which need no cut. Called between
   * cuts.
   */
  public void refreshView() {
    if (lastView == null || ordering.isFull()) {
      return;
    }
    OrderingView view =
        new OrderingView(lastView.ledger(), lastView.point(), coverage.get(), history.get());
    if (!view.equals(lastView)) {
      lastView = view;
      ordering.send(receiver -> receiver.onViewRefreshed(view));
    }
  }

  private OrderingView createView() {
    return new OrderingView(
        executor.getLedger().createView(),
        executor.getExecutionPoint(),
        coverage.get(),
        history.get());
  }

  private void publishResult(CutResult result) {
    lastView = result.view();
    ordering.send(receiver -> receiver.onCutResult(result));
  }
}
