package io.kestrel.core.replica;

import io.kestrel.core.api.ClientService;
import io.kestrel.core.api.call.ExecutedState;
import io.kestrel.core.api.call.StageQueries;
import io.kestrel.core.api.submission.Submissions;
import io.kestrel.core.apiadapter.OrderingAdapter;
import io.kestrel.core.apiadapter.WriteStatusPublisher;
import io.kestrel.core.execution.apiadapter.ApiViewPublisher;
import io.kestrel.core.execution.apiadapter.ExecutionAdapter;
import io.kestrel.core.execution.sync.StateSync;
import io.kestrel.core.replica.MessageDispatcher.Senders;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.stage.ApiToExecution;
import io.kestrel.core.stage.ExecutionToApi;
import io.kestrel.core.stage.OrderingToApi;
import io.kestrel.core.stage.StageId;
import io.kestrel.core.stage.StageLinks;
import io.kestrel.core.stage.StagePort;
import io.kestrel.protocol.command.RulesReport;
import io.kestrel.protocol.genesis.Rules;

/** Constructs {@link StageId#API}, and the ports and adapters between it and the other stages. */
final class ApiStage {
  final ClientService service;

  /** Ordering's access to the API. */
  final WriteStatusPublisher statusPublisher;

  /** Execution's access to the API. */
  final StagePort<ExecutionToApi> fromExecution;

  final OrderingAdapter orderingAdapter;

  private final StageLinks links;
  private final ReplicatedState state;
  private final ApiViewPublisher viewPublisher;

  ApiStage(
      ReplicaContext context,
      Environment environment,
      Environment orderingEnvironment,
      ReplicatedState state,
      Ordering ordering,
      StateSync sync) {
    this.links = context.links();
    this.state = state;
    int clusterId = context.settings().clusterId();
    fromExecution =
        links.createPort(
            "api_views", StageId.EXECUTION, StageId.API, ApiViewPublisher.PORT_CAPACITY);
    viewPublisher =
        new ApiViewPublisher(
            clusterId,
            state.ledger,
            state.executor,
            context.storage().entries(),
            fromExecution,
            environment.diagnostics());
    StagePort<OrderingToApi> fromOrdering =
        links.createPort(
            "api_statuses", StageId.ORDERING, StageId.API, WriteStatusPublisher.PORT_CAPACITY);
    statusPublisher =
        new WriteStatusPublisher(
            fromOrdering,
            state.chains,
            state.views,
            state.directory,
            ordering.availability,
            ordering.pacer);
    orderingAdapter =
        new OrderingAdapter(
            new OrderingAdapter.Backend(
                state.chains,
                state.views,
                state.directory,
                ordering.requests,
                ordering.controlRecords,
                ordering.availability,
                ordering.agreement,
                ordering.readBarriers,
                ordering.coordinatorMonitor,
                ordering.evidence,
                ordering.epochChanges),
            orderingEnvironment);
    ApiToExecution executionAdapter =
        new ExecutionAdapter(clusterId, state.ledger, sync, viewPublisher);
    service =
        new ClientService(
            context.signing(),
            new ExecutedState(clusterId, viewPublisher.getView()),
            new ClientService.Backend(
                createPort(
                    "api_submission_bytes",
                    StageId.ORDERING,
                    Submissions.MAX_WAITING_BYTES,
                    orderingAdapter),
                createPort(
                    "api_ordering_queries",
                    StageId.ORDERING,
                    StageQueries.MAX_COST,
                    orderingAdapter),
                createPort(
                    "api_execution_queries",
                    StageId.EXECUTION,
                    StageQueries.MAX_COST,
                    executionAdapter),
                sync.getIdIndex()::findPositions,
                state.directory.getIdentityKey(),
                RulesReport.create(
                    context.signing(), clusterId, context.identityKey(), Rules.LATEST)),
            context.settings().shareMechanism(),
            context.storage(),
            environment);
    fromExecution.bind(service);
    fromOrdering.bind(service);
  }

  private <T> StagePort<T> createPort(String name, StageId receiver, long capacity, T adapter) {
    StagePort<T> port = links.createPort(name, StageId.API, receiver, capacity);
    port.bind(adapter);
    return port;
  }

  /**
   * Adds this stage's listeners and routes. Ordering's listener of execution must come first, so
   * that a request reaches the pool after the result of each cut that the API had seen.
   */
  void connect(MessageDispatcher dispatcher) {
    state.executor.addListener(viewPublisher);
    state.chains.addListener(statusPublisher);
    dispatcher.addRoute(StageId.API, Topic.CHECKPOINTS, Senders.OWN_CLUSTER, service::onMessage);
  }

  /** Delivers the recovered state at once, since a session may open before any message runs. */
  void start() {
    viewPublisher.publishView();
    statusPublisher.publishStatus();
    links.deliverPending();
    service.start();
  }
}
