package io.kestrel.client.internal.read;

import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.CallFailedException;
import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.internal.session.FailoverCall;
import io.kestrel.client.internal.session.Router;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.GetAdditionProofs;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.receipt.AdditionStatement;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Endorsement;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Fetches and verifies the endorsements that lead from the genesis to an added cluster. Runs on the
 * connection's thread.
 */
final class EndorsementFetcher {
  private final Scheduler scheduler;
  private final SigningContext signing;
  private final Router router;
  private final ProofExporter exporter;
  private final Map<Integer, List<Endorsement>> chainsByClusterId = new HashMap<>();

  EndorsementFetcher(
      Scheduler scheduler, SigningContext signing, Router router, ProofExporter exporter) {
    this.scheduler = scheduler;
    this.signing = signing;
    this.router = router;
    this.exporter = exporter;
  }

  CompletableFuture<List<Endorsement>> fetchChain(CallContext callContext, int clusterId) {
    List<Endorsement> known =
        exporter.isInGenesis(clusterId) ? List.of() : chainsByClusterId.get(clusterId);
    if (known != null) {
      return CompletableFuture.completedFuture(known);
    }
    return callContext
        .retryUntilPresent(scheduler, () -> tryFetchStep(callContext, clusterId))
        .thenCompose(
            step ->
                fetchChain(callContext, step.getSignerId())
                    .thenApply(
                        earlier -> {
                          List<Endorsement> chain =
                              Stream.concat(earlier.stream(), Stream.of(step)).toList();
                          chainsByClusterId.put(clusterId, chain);
                          return chain;
                        }));
  }

  /** Is empty after a forged statement, and then has the next attempt ask another voter. */
  private CompletableFuture<Optional<Endorsement>> tryFetchStep(
      CallContext callContext, int clusterId) {
    return FailoverCall.start(
            scheduler,
            callContext,
            router::findReadSession,
            FailoverCall.READ_TIMEOUT_NANOS,
            new AdditionCall(exporter, clusterId))
        .thenCompose(
            addition -> {
              Configuration first =
                  exporter.getFirstConfiguration(addition.statement().clusterId());
              return exporter
                  .collectProofs(callContext, first, addition.statement().epoch())
                  .thenApply(
                      proofs -> {
                        addition.verify(
                            signing,
                            proofs.isEmpty()
                                ? first
                                : proofs.get(proofs.size() - 1).nextConfiguration());
                        return Optional.of(new Endorsement(addition, proofs));
                      });
            })
        .exceptionally(
            failure -> {
              callContext.advanceSpreadOffset();
              return Optional.empty();
            });
  }

  /** Selects the statement of the oldest cluster, whose epoch a correct voter has reached. */
  private record AdditionCall(ProofExporter exporter, int addedId)
      implements FailoverCall.Exchange<Certified<AdditionStatement>> {
    @Override
    public ClientFrame.Builder createFrame(ClusterSession session) {
      return ClientFrame.newBuilder()
          .setGetAdditionProofs(GetAdditionProofs.newBuilder().setClusterId(addedId));
    }

    @Override
    public Certified<AdditionStatement> verifyReply(ClusterSession session, ServerFrame reply) {
      return reply.getAdditionProofs().getProofsList().stream()
          .map(
              bytes ->
                  FrameBytes.decode(
                      bytes, reader -> Certified.decode(reader, AdditionStatement::decode)))
          .filter(proof -> isUsable(session, proof.statement()))
          .min(Comparator.comparingInt(proof -> proof.statement().clusterId()))
          .orElseThrow(
              () ->
                  new CallFailedException(
                      ErrorCode.BEHIND,
                      "reply lacks an older cluster's proof of the addition of clusterId="
                          + addedId));
    }

    private boolean isUsable(ClusterSession session, AdditionStatement statement) {
      int signerId = statement.clusterId();
      return statement.getAddedClusterId() == addedId
          && (!exporter.isAdditionKnown(addedId)
              || statement.firstConfiguration().equals(exporter.getFirstConfiguration(addedId)))
          && exporter.getActivationPosition(signerId) < exporter.getActivationPosition(addedId)
          && statement.epoch()
              <= session.computeLowerBound(
                  state ->
                      signerId < state.getClusterEpochsCount()
                          ? state.getClusterEpochs(signerId)
                          : 0);
    }
  }
}
