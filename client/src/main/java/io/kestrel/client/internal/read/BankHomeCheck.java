package io.kestrel.client.internal.read;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.Verified;
import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.internal.session.Router;
import io.kestrel.client.internal.session.VoterPoll;
import io.kestrel.client.state.ClusterRecord;
import io.kestrel.client.state.TrustedState;
import io.kestrel.protocol.api.Authenticate;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Has a bank's own home confirm its reads, also on a connection to another region, which may not
 * have executed the bank's latest transfers. Runs on the connection's thread.
 */
final class BankHomeCheck {
  private final Scheduler scheduler;
  private final Router router;
  private final TrustedState trustedState;
  private final FreshnessCheck regionCheck;
  private final Map<Integer, FreshnessCheck> checksByClusterId = new HashMap<>();

  /** The latest poll for each bank's home. The router follows the banks that have moved. */
  private final Map<Integer, CompletableFuture<Optional<Integer>>> homePollsByBankId =
      new HashMap<>();

  BankHomeCheck(
      Scheduler scheduler, Router router, TrustedState trustedState, FreshnessCheck regionCheck) {
    this.scheduler = scheduler;
    this.router = router;
    this.trustedState = trustedState;
    this.regionCheck = regionCheck;
  }

  /**
   * Runs {@code read} on the check of the connection's region, and then on that of another home.
   */
  CompletableFuture<Verified<Checkpoint>> readHead(
      CallContext callContext,
      Function<FreshnessCheck, CompletableFuture<Verified<Checkpoint>>> read) {
    OptionalInt bankId = requireNonNull(callContext.getPrincipal()).findBankId();
    return read.apply(regionCheck)
        .thenCompose(
            head -> {
              if (bankId.isEmpty()) {
                return CompletableFuture.completedFuture(head);
              }
              if (head.freshness().isStale()) {
                ClusterSession home = router.findSettledBankSession(bankId.getAsInt());
                // A moved bank's home can confirm its reads without the connection's region.
                return home == null || home.equals(router.findHomeSession()) || !home.isWritable()
                    ? CompletableFuture.completedFuture(head)
                    : read.apply(getRemoteCheck(home.getClusterId()));
              }
              return callContext
                  .retryUntilPresent(scheduler, () -> findHome(callContext, bankId.getAsInt()))
                  .thenCompose(
                      clusterId ->
                          clusterId == head.value().clusterId()
                              ? CompletableFuture.completedFuture(head)
                              : read.apply(getRemoteCheck(clusterId)));
            });
  }

  /** Runs the check of the cluster that takes the transfers of {@code bankId}. */
  CompletableFuture<Verified<Checkpoint>> readHomeHead(CallContext callContext, int bankId) {
    return callContext
        .waitUntilPresent(
            scheduler, Router.TICK_NANOS, () -> Optional.ofNullable(router.findBankSession(bankId)))
        .thenCompose(
            session ->
                (session.equals(router.findHomeSession())
                        ? regionCheck
                        : getRemoteCheck(session.getClusterId()))
                    .readHead(callContext));
  }

  private FreshnessCheck getRemoteCheck(int clusterId) {
    return checksByClusterId.computeIfAbsent(clusterId, regionCheck::createRemoteCheck);
  }

  private CompletableFuture<Optional<Integer>> findHome(CallContext callContext, int bankId) {
    if (router.getHomeGeneration(bankId) > 0) {
      return CompletableFuture.completedFuture(
          Optional.ofNullable(router.findSettledBankSession(bankId))
              .map(ClusterSession::getClusterId));
    }
    CompletableFuture<Optional<Integer>> poll = homePollsByBankId.get(bankId);
    if (poll == null
        || poll.isCompletedExceptionally()
        || (poll.isDone() && poll.join().filter(this::isActive).isEmpty())) {
      poll = pollHome(new CallContext(callContext::getPrincipal));
      homePollsByBankId.put(bankId, poll);
    }
    return poll;
  }

  private boolean isActive(int clusterId) {
    ClusterRecord cluster = trustedState.getState().findCluster(clusterId);
    return cluster != null && !cluster.isRetired();
  }

  /** Completes with the home on which f + 1 voters agree. */
  private CompletableFuture<Optional<Integer>> pollHome(CallContext callContext) {
    ClusterSession session = router.findReadSession();
    if (session == null || !session.isConfirmed()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    int voterCount = session.getConfiguration().getWeakQuorumSize();
    List<Integer> answers = new ArrayList<>();
    VoterPoll.Counter counter =
        (link, reply) -> {
          Failure refusal = reply.getAcknowledgement().getWriteRefusal();
          int clusterId =
              refusal.getCode() == ErrorCode.WRONG_REGION
                  ? refusal.getHomeClusterId()
                  : session.getClusterId();
          answers.add(clusterId);
          return Collections.frequency(answers, clusterId) >= voterCount;
        };
    ClientFrame.Builder call =
        ClientFrame.newBuilder().setAuthenticate(Authenticate.getDefaultInstance());
    return VoterPoll.start(scheduler, callContext, session, call, voterCount, counter)
        .thenApply(
            isDecided ->
                isDecided ? Optional.of(answers.get(answers.size() - 1)) : Optional.empty());
  }
}
