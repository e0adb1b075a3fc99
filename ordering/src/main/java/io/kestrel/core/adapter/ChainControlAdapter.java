package io.kestrel.core.adapter;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainLink;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.ReplicaLog;
import io.kestrel.core.chain.ViewHolder;
import io.kestrel.core.deduplication.RequestKeys;
import io.kestrel.core.merge.CutDispatcher;
import io.kestrel.core.stage.ChainControl;
import io.kestrel.core.stage.ExecutionPoint;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** Applies execution's {@link ChainControl} calls on the ordering stage. */
public final class ChainControlAdapter implements ChainControl {
  private final ChainStore chains;
  private final ReplicaLog log;
  private final ViewHolder views;
  private final CutDispatcher dispatcher;

  public ChainControlAdapter(
      ChainStore chains, ReplicaLog log, ViewHolder views, CutDispatcher dispatcher) {
    this.chains = chains;
    this.log = log;
    this.views = views;
    this.dispatcher = dispatcher;
  }

  @Override
  public void executeHeldCuts(ExecutionPoint point, Runnable onExecuted) {
    dispatcher.executeHeldCuts(point, onExecuted);
  }

  @Override
  public boolean holdsOwnBatches(ExecutionPoint point) {
    Long height = point.getHeights().get(chains.getOwnClusterId());
    return height != null && chains.getHeight(chains.getOwnClusterId()) >= height;
  }

  @Override
  public @Nullable List<CertifiedKeys> listOwnKeys(ExecutionPoint point, int maxKeyCount) {
    if (!holdsOwnBatches(point)) {
      return null;
    }
    Chain chain = chains.getChain(chains.getOwnClusterId());
    long lastHeight = point.getHeights().getOrDefault(chain.getClusterId(), 0L);
    List<CertifiedKeys> requests = new ArrayList<>();
    int keyCount = 0;
    for (long height = views.getExecutedHeight(chain.getClusterId()) + 1;
        height <= lastHeight;
        height++) {
      for (CertifiedKeys request : listKeys(chain.getLink(height))) {
        requests.add(request);
        keyCount += request.keys().size();
      }
      if (keyCount > maxKeyCount) {
        return null;
      }
    }
    return requests;
  }

  @Override
  public void syncLog(Runnable onDurable) {
    log.sync(onDurable);
  }

  @Override
  public void pruneLog(ExecutionPoint point) {
    NavigableMap<Integer, Long> heights = point.getHeights();
    List<Integer> activeIds = views.getLedger().getTopology().clusterIds();
    chains.prune(
        ChainHeights.create(heights),
        clusterId ->
            clusterId != chains.getOwnClusterId()
                && !heights.containsKey(clusterId)
                && !activeIds.contains(clusterId));
  }

  private List<CertifiedKeys> listKeys(ChainLink link) {
    long height = link.getHeader().height();
    List<CertifiedKeys> requests = new ArrayList<>();
    RequestKeys.forEachNewKey(
        chains.loadPayload(link),
        request -> requests.add(new CertifiedKeys(height, request.getHeader(), new ArrayList<>())),
        (bankId, idHigh, idLow, _) ->
            requests.getLast().keys().add(new TransferKey(bankId, idHigh, idLow)));
    return requests;
  }
}
