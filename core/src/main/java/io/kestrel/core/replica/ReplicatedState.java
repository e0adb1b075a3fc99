package io.kestrel.core.replica;

import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.ClusterClock;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.chain.ReplicaLog;
import io.kestrel.core.chain.VerificationBudgets;
import io.kestrel.core.chain.ViewHolder;
import io.kestrel.core.merge.CutExecutor;
import io.kestrel.core.merge.MergeProtocol;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.stage.OrderingView;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;

/** Connects the chains, the ledger that they are executed into, and the peers that both name. */
final class ReplicatedState {
  final ReplicaLog log;
  final ChainStore chains;
  final Ledger ledger;
  final ViewHolder views;
  final CutExecutor executor;
  final PeerDirectory directory;
  final VerificationBudgets budgets;
  final ClusterClock clock;

  ReplicatedState(
      Genesis genesis,
      int clusterId,
      PublicKey identityKey,
      MergeProtocol.Factory mergeProtocol,
      ReplicaStorage storage,
      Environment environment) {
    Scheduler scheduler = environment.scheduler();
    log = new ReplicaLog(storage.log());
    chains = new ChainStore(clusterId, log, scheduler);
    ledger = new Ledger(genesis, environment.signatureScheme(), storage.createEntrySink());
    views = new ViewHolder(OrderingView.createInitial(genesis, clusterId, ledger.createView()));
    executor =
        new CutExecutor(
            genesis.getNetworkId(),
            chains,
            ledger,
            mergeProtocol,
            storage.proofs(),
            scheduler,
            environment.diagnostics());
    executor.setPauseCondition(storage::hasWriteBacklog);
    directory = new PeerDirectory(identityKey, chains, views, scheduler);
    budgets = new VerificationBudgets(directory, scheduler);
    clock = new ClusterClock(directory, scheduler);
    chains.addListener(directory);
    chains.addListener(executor);
  }

  void replayLog(Diagnostics diagnostics) {
    replayLog(log, chains, executor, diagnostics);
  }

  static void replayLog(
      ReplicaLog log, ChainStore chains, CutExecutor executor, Diagnostics diagnostics) {
    // Executing during the replay creates the chains of added clusters before their batches.
    log.replay(
        (batch, location) -> {
          chains.appendReplayed(batch, location);
          executor.executeAll();
        },
        cut -> {
          executor.getProtocol().recordCommitted(cut);
          executor.executeAll();
        },
        diagnostics);
  }
}
