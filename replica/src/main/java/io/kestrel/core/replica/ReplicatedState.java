package io.kestrel.core.replica;

import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.ClusterClock;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.chain.ReplicaLog;
import io.kestrel.core.chain.VerificationBudgets;
import io.kestrel.core.chain.ViewHolder;
import io.kestrel.core.execution.CutExecutor;
import io.kestrel.core.merge.CutDispatcher;
import io.kestrel.core.merge.MergeProtocol;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.crypto.SignatureScheme;
import io.kestrel.protocol.runtime.Scheduler;

/** Connects the chains, the ledger that they are executed into, and the peers that both name. */
final class ReplicatedState {
  final CutPipeline pipeline;
  final ReplicaLog log;
  final ChainStore chains;
  final Ledger ledger;
  final ViewHolder views;
  final CutDispatcher dispatcher;
  final CutExecutor executor;
  final PeerDirectory directory;
  final VerificationBudgets budgets;
  final ClusterClock clock;

  ReplicatedState(
      ReplicaContext context,
      MergeProtocol.Factory mergeProtocol,
      Environment environment,
      Scheduler executionScheduler) {
    Scheduler scheduler = environment.scheduler();
    SignatureScheme scheme = environment.signatureScheme();
    ReplicaStorage storage = context.storage();
    ledger = new Ledger(context.genesis(), scheme, storage.createEntrySink());
    pipeline =
        new CutPipeline(
            context.genesis(),
            context.settings().clusterId(),
            mergeProtocol,
            storage.log(),
            ledger,
            storage.proofs(),
            context.links(),
            scheduler,
            executionScheduler,
            environment.diagnostics());
    log = pipeline.log;
    chains = pipeline.chains;
    views = pipeline.views;
    dispatcher = pipeline.dispatcher;
    executor = pipeline.executor;
    directory =
        new PeerDirectory(scheme.derivePublicKey(context.identityKey()), chains, views, scheduler);
    budgets = new VerificationBudgets(directory, scheduler);
    clock = new ClusterClock(directory, scheduler);
    chains.addListener(directory);
  }
}
