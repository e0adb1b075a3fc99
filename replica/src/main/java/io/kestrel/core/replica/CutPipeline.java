package io.kestrel.core.replica;

import io.kestrel.core.adapter.ChainControlAdapter;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.ReplicaLog;
import io.kestrel.core.chain.ViewHolder;
import io.kestrel.core.execution.CutExecutor;
import io.kestrel.core.execution.CutResultPublisher;
import io.kestrel.core.merge.CutDispatcher;
import io.kestrel.core.merge.MergeProtocol;
import io.kestrel.core.stage.ChainControl;
import io.kestrel.core.stage.CommittedCut;
import io.kestrel.core.stage.CutResult;
import io.kestrel.core.stage.CutResultReceiver;
import io.kestrel.core.stage.HistoryStatus;
import io.kestrel.core.stage.IndexCoverage;
import io.kestrel.core.stage.OrderingView;
import io.kestrel.core.stage.StageId;
import io.kestrel.core.stage.StageLinks;
import io.kestrel.core.stage.StagePort;
import io.kestrel.core.store.ConfigurationProofStore;
import io.kestrel.core.store.WriteAheadLog;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The path from the log to the ledger: the chains and the commit rule on the ordering stage, the
 * executor on the execution stage, and the ports between them.
 */
public final class CutPipeline {
  public final ReplicaLog log;
  public final ChainStore chains;
  public final ViewHolder views;
  public final CutDispatcher dispatcher;
  public final CutExecutor executor;

  /** Execution's port to the chains and the log. Each of its callers has one call at a time. */
  public final StagePort<ChainControl> chainControl;

  private final StageLinks links;
  private final StagePort<CutResultReceiver> results;
  private final Diagnostics diagnostics;

  public CutPipeline(
      Genesis genesis,
      int clusterId,
      MergeProtocol.Factory mergeProtocol,
      WriteAheadLog writeAheadLog,
      Ledger ledger,
      ConfigurationProofStore proofs,
      StageLinks links,
      Scheduler orderingScheduler,
      Scheduler executionScheduler,
      Diagnostics diagnostics) {
    this.links = links;
    this.diagnostics = diagnostics;
    StagePort<Consumer<CommittedCut>> cuts =
        links.createPort(
            "committed_cuts",
            StageId.ORDERING,
            StageId.EXECUTION,
            CutDispatcher.MAX_IN_FLIGHT_COUNT);
    // The window of the cuts bounds their results too.
    results =
        links.createPort(
            "cut_results", StageId.EXECUTION, StageId.ORDERING, CutDispatcher.MAX_IN_FLIGHT_COUNT);
    chainControl =
        links.createPort("chain_control", StageId.EXECUTION, StageId.ORDERING, Long.MAX_VALUE);

    log = new ReplicaLog(writeAheadLog);
    chains = new ChainStore(clusterId, log, orderingScheduler);
    views = new ViewHolder(OrderingView.createInitial(genesis, clusterId, ledger.createView()));
    dispatcher = new CutDispatcher(chains, views, mergeProtocol, cuts, orderingScheduler);
    executor =
        new CutExecutor(genesis.getNetworkId(), ledger, proofs, executionScheduler, diagnostics);
    chains.addListener(dispatcher);
    cuts.bind(executor::onCutCommitted);
    chainControl.bind(new ChainControlAdapter(chains, log, views, dispatcher));
  }

  /**
   * Adds the publisher of the results as the executor's next listener.
   *
   * @param onResult runs on the ordering stage, once the view and the chains have the result
   */
  public CutResultPublisher connectResults(
      Supplier<IndexCoverage> coverage,
      Supplier<HistoryStatus> history,
      Consumer<CutResult> onResult) {
    results.bind(
        new CutResultReceiver() {
          @Override
          public void onCutResult(CutResult result) {
            views.applyResult(result);
            dispatcher.onCutResult(result);
            onResult.accept(result);
          }

          @Override
          public void onViewRefreshed(OrderingView view) {
            views.refreshView(view);
          }
        });
    CutResultPublisher publisher =
        new CutResultPublisher(chains.getOwnClusterId(), executor, coverage, history, results);
    executor.addListener(publisher);
    return publisher;
  }

  /** Executes all that is committed and held, inside this call. Only before the stages start. */
  public void executeAll() {
    links.deliverPending();
    dispatcher.dispatchCuts();
    links.deliverPending();
  }

  /** Executes the log, once the executor has been restored. Only before the stages start. */
  void replayLog() {
    links.deliverPending();
    // Executing during the replay creates the chains of added clusters before their batches.
    log.replay(
        (batch, location) -> {
          chains.appendReplayed(batch, location);
          executeAll();
        },
        cut -> {
          dispatcher.getProtocol().recordCommitted(cut);
          executeAll();
        },
        diagnostics);
  }
}
