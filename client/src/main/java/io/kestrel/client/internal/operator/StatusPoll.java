package io.kestrel.client.internal.operator;

import io.kestrel.client.ReplicaReport;
import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.CallFailedException;
import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.internal.session.ReplicaLink;
import io.kestrel.client.internal.session.Router;
import io.kestrel.client.internal.session.VoterPoll;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.GetOperatorStatus;
import io.kestrel.protocol.api.OperatorStatus;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Collects the status of every voter of the home cluster, whether or not it has a quorum. */
public final class StatusPoll {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** How long to wait for a hung voter's handshake, and for the current configuration. */
  private static final long MAX_SETUP_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final Scheduler scheduler;
  private final Router router;
  private final CallContext callContext;
  private final long startNanos;

  public StatusPoll(Scheduler scheduler, Router router, CallContext callContext) {
    this.scheduler = scheduler;
    this.router = router;
    this.callContext = callContext;
    this.startNanos = scheduler.getMonotonicNanos();
  }

  public CompletableFuture<List<ReplicaReport>> start() {
    return awaitSession().thenCompose(this::pollVoters);
  }

  /** Sends {@code call} to the same voters, and returns how many acknowledged it. */
  public CompletableFuture<Integer> broadcastCall(ClientFrame.Builder call) {
    Set<ReplicaLink> acknowledged = new HashSet<>();
    return awaitSession()
        .thenCompose(
            session ->
                VoterPoll.start(
                    scheduler,
                    callContext,
                    session,
                    call,
                    session.getLinks().size(),
                    (link, reply) -> {
                      acknowledged.add(link);
                      return false;
                    }))
        .thenApply(ignored -> acknowledged.size());
  }

  /** Fails for a retired region: its successor's voters cannot answer or act in its name. */
  private CompletableFuture<ClusterSession> awaitSession() {
    return callContext
        .waitUntilPresent(scheduler, CHECK_INTERVAL_NANOS, this::findSettledSession)
        .thenApply(
            session -> {
              Failure retirement = router.findRetirement();
              if (retirement != null) {
                throw new CallFailedException(retirement);
              }
              return session;
            });
  }

  private Optional<ClusterSession> findSettledSession() {
    return Optional.ofNullable(router.findHomeSession())
        .filter(session -> !router.isLocatingHome())
        .filter(session -> !router.isStarting(session) || isConnected(session))
        .filter(
            session ->
                scheduler.getMonotonicNanos() - startNanos >= MAX_SETUP_NANOS
                    || ((session.isConfirmed() || session.isUnavailable())
                        && session.getLinks().stream().allMatch(StatusPoll::isSettled)));
  }

  /** Voters that refuse the operator's key confirm no configuration. */
  private static boolean isConnected(ClusterSession session) {
    return session.getLinks().stream().allMatch(ReplicaLink::isResponsive);
  }

  private static boolean isSettled(ReplicaLink link) {
    return link.isResponsive() || link.findWriteProblem() != null;
  }

  private CompletableFuture<List<ReplicaReport>> pollVoters(ClusterSession session) {
    List<Voter> voters = session.getLinkedConfiguration().voters();
    List<ReplicaLink> links = session.getLinks();
    Map<ReplicaLink, OperatorStatus> statuses = new HashMap<>();
    return VoterPoll.start(
            scheduler,
            callContext,
            session,
            ClientFrame.newBuilder().setGetOperatorStatus(GetOperatorStatus.getDefaultInstance()),
            links.size(),
            new VoterPoll.Counter() {
              @Override
              public boolean addReply(ReplicaLink link, ServerFrame reply) {
                statuses.put(link, reply.getOperatorStatus());
                return false;
              }

              @Override
              public boolean areVotersLive() {
                return session.isWritable();
              }
            })
        .thenApply(
            ignored ->
                IntStream.range(0, links.size())
                    .mapToObj(
                        index ->
                            createReport(
                                voters.get(index),
                                links.get(index),
                                statuses.get(links.get(index))))
                    .toList());
  }

  private static ReplicaReport createReport(
      Voter voter, ReplicaLink link, @Nullable OperatorStatus status) {
    if (status != null) {
      return new ReplicaReport(voter.member(), status, "");
    }
    Failure problem = link.findWriteProblem();
    return new ReplicaReport(
        voter.member(), null, problem != null ? problem.getMessage() : "it did not answer");
  }
}
