package io.kestrel.core.api.call;

import io.kestrel.core.stage.ApiToOrdering;
import io.kestrel.core.stage.ApiView;
import io.kestrel.core.stage.OrderingToApi;
import io.kestrel.core.stage.Refusal;
import io.kestrel.core.stage.RefusalCode;
import io.kestrel.core.stage.StagePort;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.LedgerView;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.ReplicaState;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.TreeHead;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The newest view from execution and the newest status from ordering, as the client protocol
 * reports them. The entry store and the ID index may be ahead of the view, never behind it.
 */
public final class ExecutedState {
  /** A pause of the whole process counts as one tick at most, so it refuses no write. */
  private static final int MAX_SILENT_TICKS = 8;

  private static final Refusal SILENT_ORDERING =
      new Refusal(
          RefusalCode.NOT_READY,
          "this replica's stage=ordering does not respond; use another replica");

  private final int clusterId;
  private ApiView view;
  private OrderingToApi.WriteStatus writeStatus =
      new OrderingToApi.WriteStatus(0, SILENT_ORDERING, false, 1, 1, 0, 0, 0, List.of());
  private TreeHead treeHead = new MerkleFrontier().getTreeHead();
  private int silentTickCount;

  public ExecutedState(int clusterId, ApiView view) {
    this.clusterId = clusterId;
    this.view = view;
  }

  public int getClusterId() {
    return clusterId;
  }

  public ApiView getView() {
    return view;
  }

  public void setView(ApiView newView) {
    view = newView;
  }

  /** Returns the newest hashed cut of the view's epoch. It may be older than the view. */
  public TreeHead getTreeHead() {
    return treeHead;
  }

  public void setTreeHead(TreeHead head) {
    treeHead = head;
  }

  public LedgerView getLedger() {
    return view.ledger();
  }

  public OrderingToApi.WriteStatus getWriteStatus() {
    return writeStatus;
  }

  public void setWriteStatus(OrderingToApi.WriteStatus status) {
    writeStatus = status;
    silentTickCount = 0;
  }

  public void onTick() {
    silentTickCount = Math.min(silentTickCount + 1, MAX_SILENT_TICKS);
  }

  public long getSize() {
    return view.ledger().getSize();
  }

  /** See {@link ApiView#findConfiguration}. */
  public @Nullable Configuration findConfiguration() {
    return view.findConfiguration(clusterId);
  }

  public Configuration requireConfiguration() {
    Configuration configuration = findConfiguration();
    if (configuration == null) {
      throw new CallException(
          ErrorCode.NOT_A_VOTER,
          "clusterId=%d is not part of the network at networkEpoch=%d; use another region"
              .formatted(clusterId, getLedger().getTopology().networkEpoch()));
    }
    return configuration;
  }

  public long getEpoch() {
    Configuration configuration = findConfiguration();
    return configuration == null ? 0 : configuration.epoch();
  }

  /** Returns a time that the own chain has reached. */
  public long getChainTimeMillis() {
    return Math.max(writeStatus.chainTimeMillis(), getExecutedTimeMillis(clusterId));
  }

  public long getNetworkTimeMillis() {
    return view.point().networkTimeMillis();
  }

  /** Returns the height up to which the own chain has executed. */
  public long getExecutedHeight() {
    BatchHeader header = view.findExecutedHeader(clusterId);
    return header == null ? 0 : header.height();
  }

  /** Returns the timestamp of the last executed batch of {@code chainClusterId}, or 0. */
  public long getExecutedTimeMillis(int chainClusterId) {
    BatchHeader header = view.findExecutedHeader(chainClusterId);
    return header == null ? 0 : header.timestampMillis();
  }

  /**
   * Returns the active regions whose unexecuted batches may have a timestamp up to {@code
   * timeMillis}.
   */
  public List<String> listRegionsNotExecutedBeyond(long timeMillis) {
    return getLedger().getTopology().clusterIds().stream()
        .filter(activeId -> getExecutedTimeMillis(activeId) <= timeMillis)
        .map(activeId -> getLedger().getClusters().get(activeId).getName())
        .toList();
  }

  /** Refuses a write that would only wait in {@code port}, so that its client turns elsewhere. */
  public void requireResponsiveOrdering(StagePort<ApiToOrdering> port) {
    if (isOrderingSilent()) {
      throw new CallException(Failures.convertRefusal(SILENT_ORDERING));
    }
    if (port.isFull()) {
      throw new CallException(
          ErrorCode.OVERLOADED,
          "this replica's stage=ordering has yet to take pendingBytes=%d; retry later"
              .formatted(port.getPendingCost()));
    }
  }

  private boolean isOrderingSilent() {
    return silentTickCount == MAX_SILENT_TICKS;
  }

  public @Nullable Failure findWriteRefusal() {
    Refusal refusal = isOrderingSilent() ? SILENT_ORDERING : writeStatus.refusal();
    return refusal == null ? null : Failures.convertRefusal(refusal);
  }

  public ReplicaState describeReplica() {
    LedgerView ledger = getLedger();
    ReplicaState.Builder state =
        ReplicaState.newBuilder()
            .setChainTimeMillis(getChainTimeMillis())
            .setNetworkTimeMillis(getNetworkTimeMillis())
            .setEpoch(getEpoch())
            .setMoveCount(ledger.getMoveCount())
            .setDraining(writeStatus.isDraining())
            .setBatchIntervalMillis(convertToMillis(writeStatus.batchIntervalNanos()))
            .setLingerMillis(convertToMillis(writeStatus.lingerNanos()))
            .setExtraDelayMillis(convertToMillis(writeStatus.extraDelayNanos()))
            .setLedgerSize(getSize())
            .setExecutedTimeMillis(getExecutedTimeMillis(clusterId))
            .setNetworkEpoch(ledger.getTopology().networkEpoch());
    for (ClusterState cluster : ledger.getClusters()) {
      Configuration configuration = cluster.findConfiguration();
      state.addClusterEpochs(configuration == null ? 0 : configuration.epoch());
    }
    Failure refusal = findWriteRefusal();
    return (refusal == null ? state : state.setWriteRefusal(refusal)).build();
  }

  private static int convertToMillis(long nanos) {
    return (int) TimeUnit.NANOSECONDS.toMillis(nanos);
  }
}
