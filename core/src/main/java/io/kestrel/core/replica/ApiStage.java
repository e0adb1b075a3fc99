package io.kestrel.core.replica;

import io.kestrel.core.api.ClientService;
import io.kestrel.core.execution.sync.StateSync;
import io.kestrel.core.replica.MessageDispatcher.Senders;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.stage.StageId;
import io.kestrel.protocol.command.RulesReport;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.Rules;

/** Constructs and connects the parts of {@link StageId#API}. */
final class ApiStage {
  final ClientService service;

  private final ReplicatedState state;

  ApiStage(
      ReplicaContext context,
      Environment environment,
      ReplicatedState state,
      Ordering ordering,
      StateSync sync) {
    this.state = state;
    SigningContext signing = context.signing();
    service =
        new ClientService(
            signing,
            new ClientService.Backend(
                state.ledger,
                state.chains,
                state.executor,
                state.directory,
                ordering.requests,
                ordering.controlRecords,
                ordering.availability,
                ordering.agreement,
                ordering.readBarriers,
                ordering.pacer,
                ordering.coordinatorMonitor,
                ordering.evidence,
                ordering.epochChanges,
                sync.getIdIndex(),
                sync::getIndexCoverage,
                sync::confirmStoredHistory,
                sync::confirmClusterHistory,
                sync::startRetirementPoll,
                sync::pollNewHome,
                RulesReport.create(
                    signing, context.settings().clusterId(), context.identityKey(), Rules.LATEST)),
            context.storage(),
            environment);
  }

  /** Binds this stage's ports, and adds its routes. */
  void connect(MessageDispatcher dispatcher) {
    state.executor.addListener(service);
    dispatcher.addRoute(StageId.API, Topic.CHECKPOINTS, Senders.OWN_CLUSTER, service::onMessage);
  }

  void start() {
    service.start();
  }
}
