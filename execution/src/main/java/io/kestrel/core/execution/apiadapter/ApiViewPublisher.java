package io.kestrel.core.execution.apiadapter;

import io.kestrel.core.execution.CutExecutor;
import io.kestrel.core.execution.ExecutionListener;
import io.kestrel.core.stage.ApiView;
import io.kestrel.core.stage.ExecutionToApi;
import io.kestrel.core.stage.StagePort;
import io.kestrel.core.store.EntryStore;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.protocol.runtime.Diagnostics;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Sends the API each cut's {@link ApiView} and own batches, and then its tree head. The API never
 * delays execution: while the port is full, cuts are skipped, and one view later stands for all of
 * them. Used on the execution stage.
 */
public final class ApiViewPublisher implements ExecutionListener {
  /** The API's largest lag, in entries. Each may retain about 100 bytes of a payload. */
  public static final int PORT_CAPACITY = 524_288;

  /** Limits the lag to 2,048 messages. */
  private static final int MESSAGE_COST = 256;

  private final int clusterId;
  private final Ledger ledger;
  private final CutExecutor executor;
  private final EntryStore store;
  private final StagePort<ExecutionToApi> api;
  private final Diagnostics diagnostics;
  private final List<ExecutionToApi.OwnBatch> ownBatches = new ArrayList<>();
  private long ownTransferCount;
  private ApiView view;

  /** Whether the state has changed since {@link #view}. The replay of the log is not reported. */
  private boolean hasSkippedCuts = true;

  public ApiViewPublisher(
      int clusterId,
      Ledger ledger,
      CutExecutor executor,
      EntryStore store,
      StagePort<ExecutionToApi> api,
      Diagnostics diagnostics) {
    this.clusterId = clusterId;
    this.ledger = ledger;
    this.executor = executor;
    this.store = store;
    this.api = api;
    this.diagnostics = diagnostics;
    this.view = captureView(Set.copyOf(ledger.listAuditors()));
  }

  /** Returns the last published view, or that of the genesis. */
  public ApiView getView() {
    return view;
  }

  /** Sends the current view if cuts were skipped. Its first call ends the replica's startup. */
  public void publishView() {
    if (hasSkippedCuts) {
      hasSkippedCuts = false;
      ApiView current = updateView();
      TreeHead head = store.copyFrontier().getTreeHead();
      api.send(MESSAGE_COST, target -> target.onCutsSkipped(current, head));
    }
  }

  @Override
  public void onBatchExecuted(BatchHeader header, Payload payload, long firstPosition) {
    if (header.clusterId() == clusterId && !hasSkippedCuts && !payload.requests().isEmpty()) {
      ownBatches.add(new ExecutionToApi.OwnBatch(payload, firstPosition));
      for (MarkedRequest marked : payload.requests()) {
        ownTransferCount += marked.request().getTransferCount();
      }
    }
  }

  @Override
  public void onCutExecuted(BatchHeader cut, boolean endsNetworkEpoch) {
    if (!hasSkippedCuts && api.isFull()) {
      diagnostics.countEvent("api_cuts_skipped");
      skipCuts();
    }
    if (!hasSkippedCuts) {
      publishCut(cut.timestampMillis());
    }
    ownBatches.clear();
    ownTransferCount = 0;
  }

  @Override
  public void onRestored() {
    if (!hasSkippedCuts) {
      skipCuts();
    }
  }

  private void skipCuts() {
    hasSkippedCuts = true;
    api.awaitDelivery(this::publishView);
  }

  private void publishCut(long cutMillis) {
    ApiView previous = view;
    ApiView current = updateView();
    long entryCount = current.ledger().getSize() - previous.ledger().getSize();

    // Clients learn of a new epoch from this view, so no later receipt may use the ended one.
    TreeHead epochStartHead =
        getEpoch(current) == getEpoch(previous) ? null : store.copyFrontier().getTreeHead();
    List<ExecutionToApi.OwnBatch> batches = List.copyOf(ownBatches);
    api.send(
        MESSAGE_COST + Math.max(entryCount, ownTransferCount),
        target -> target.onCutExecuted(current, batches, epochStartHead));
    if (epochStartHead == null && entryCount > 0) {
      store.computeTreeHead(
          head -> api.send(MESSAGE_COST, target -> target.onTreeHead(head, cutMillis)));
    }
  }

  private ApiView updateView() {
    boolean hasOnlyNewTransfers =
        ledger.getMembershipVersion() == view.ledger().getMembershipVersion();
    view = captureView(hasOnlyNewTransfers ? view.auditors() : Set.copyOf(ledger.listAuditors()));
    return view;
  }

  private ApiView captureView(Set<PublicKey> auditors) {
    return new ApiView(
        ledger.createView(), executor.getExecutionPoint(), auditors, ledger.getDirectoryRevision());
  }

  /** Returns -1 while the own cluster is not in the topology. */
  private long getEpoch(ApiView source) {
    Configuration configuration = source.findConfiguration(clusterId);
    return configuration == null ? -1 : configuration.epoch();
  }
}
