package io.kestrel.client.internal.submission;

import io.kestrel.client.Outcome;
import io.kestrel.client.internal.StatisticsCollector;
import io.kestrel.client.internal.session.CallFailedException;
import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.client.internal.session.Principal;
import io.kestrel.client.internal.session.ReplicaLink;
import io.kestrel.client.internal.session.Router;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.ReplicaState;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.protocol.transfer.Generations;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Signs and sends requests, and follows each one until all its transfers have an outcome. */
public final class RequestTracker {
  /** Correct voters execute a cut within this time of each other. */
  private static final long OVERTAKING_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(80);

  private final Scheduler scheduler;
  private final SigningContext signing;
  private final Router router;
  private final StatisticsCollector statistics;
  private final SentIdRecorder sentIds;
  private final RequestResolver resolver;
  private final PaymentFollower follower;
  private final long lifetimeMillis;

  /** Oldest first; bounded by the limit on outstanding transfers. */
  private final Set<SentRequest> requests = new LinkedHashSet<>();

  private final Consumer<SentRequest> finishListener = this::onRequestFinished;
  private Consumer<BankQueue> capacityListener = bank -> {};
  private long advisedLingerNanos;

  /** When the newest request that has an outcome was signed. */
  private long newestFinishedNanos = Long.MIN_VALUE;

  public RequestTracker(
      Scheduler scheduler,
      SigningContext signing,
      Router router,
      SentIdRecorder sentIds,
      RequestResolver resolver,
      PaymentFollower follower,
      StatisticsCollector statistics,
      Duration requestLifetime) {
    this.scheduler = scheduler;
    this.signing = signing;
    this.router = router;
    this.statistics = statistics;
    this.sentIds = sentIds;
    this.resolver = resolver;
    this.follower = follower;
    this.lifetimeMillis = requestLifetime.toMillis();
  }

  /** Sets the task that runs whenever a request has stopped using its bank's share. */
  void setCapacityListener(Consumer<BankQueue> listener) {
    capacityListener = listener;
  }

  /** Returns a linger that a correct voter of the home cluster has at least advertised. */
  long getAdvisedLingerNanos() {
    return advisedLingerNanos;
  }

  /** Returns the voter that should get the bank's next request, or null if nothing may be sent. */
  static @Nullable ReplicaLink selectLink(ClusterSession session, BankQueue bank) {
    return session.isWritable()
        ? session.getSelector().selectForWrite(bank.getSpreadIndex(), 0)
        : null;
  }

  /** Sends submissions of one bank as one request, or refuses them if the signer fails. */
  void sendOrRefuse(ClusterSession session, ReplicaLink link, List<Submission> submissions) {
    refuseUnsendable(submissions);
    List<Submission> open =
        submissions.stream().filter(submission -> !submission.isFinished()).toList();
    try {
      if (!open.isEmpty()) {
        sendRequest(session, link, open);
      }
    } catch (CallFailedException exception) {
      submissions.forEach(submission -> submission.refuse(exception.getFailure()));
    }
  }

  /**
   * Signs a request, which leaves once its IDs are durable.
   *
   * @throws CallFailedException if the signer fails, in which case nothing is sent
   */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void sendRequest(ClusterSession session, ReplicaLink link, List<Submission> submissions) {
    List<Transfer> transfers = new ArrayList<>(submissions.size());
    for (Submission submission : submissions) {
      transfers.add(submission.getTransfer());
    }
    BankQueue bank = submissions.get(0).getBank();
    Principal principal = bank.getPrincipal();
    int homeGeneration = router.getHomeGeneration(bank.getBankId());
    boolean isLegacy =
        homeGeneration == 0 && !bank.isMigrated() && transfers.stream().allMatch(Transfer::isPlain);
    RequestHeader header =
        new RequestHeader(
            session.getClusterId(),
            bank.getBankId(),
            principal.getKeyId(),
            session.estimateChainTimeMillis() + lifetimeMillis,
            transfers.size(),
            isLegacy ? null : Generations.create(homeGeneration, 0));
    Request request =
        Request.create(
            header, transfers, message -> principal.sign(signing, Domain.REQUEST, message));
    statistics.countRequest(transfers.size());
    bank.recordRequest();
    SentRequest pending =
        new SentRequest(
            scheduler, statistics, follower, finishListener, session, link, request, submissions);
    requests.add(pending);
    sentIds
        .recordSending(submissions, header)
        .whenComplete(
            (ignored, failure) -> {
              if (failure == null) {
                releaseRequest(pending, link, submissions.size());
              } else if (!pending.isFinished()) {
                Failure cause = Failures.createStateNotSaved(failure);
                pending.listOpenSubmissions().forEach(submission -> submission.refuse(cause));
                pending.finish();
              }
            });
  }

  /**
   * Sends a request whose IDs are durable, or a new one without the submissions that have ended.
   */
  private void releaseRequest(SentRequest request, ReplicaLink link, int transferCount) {
    if (request.isFinished()) {
      return;
    }
    refuseUnsendable(request.listOpenSubmissions());
    for (Submission cancelled : sentIds.listCancelled(request.listOpenSubmissions())) {
      cancelled.finish(
          new Outcome.Unknown(
              "not sent, because another process of the state file may have refused this ID"
                  + " while it waited"));
    }
    List<Submission> open = request.listOpenSubmissions();
    if (open.size() == transferCount) {
      open.forEach(Submission::markSent);
      request.sendTo(link);
      return;
    }
    request.finish();
    if (!open.isEmpty()) {
      sendOrRefuse(request.getSession(), link, open);
    }
  }

  private void refuseUnsendable(List<Submission> submissions) {
    long nowNanos = scheduler.getMonotonicNanos();
    submissions.forEach(submission -> submission.refuseIfUnsendable(nowNanos));
  }

  /** One scan per tick replaces two timers per request. */
  void onTick() {
    ClusterSession home = router.findHomeSession();
    advisedLingerNanos =
        home == null
            ? 0
            : TimeUnit.MILLISECONDS.toNanos(home.computeLowerBound(ReplicaState::getLingerMillis));
    if (requests.isEmpty()) {
      return;
    }
    long nowNanos = scheduler.getMonotonicNanos();
    List<SentRequest> expired = new ArrayList<>();
    List<SentRequest> unexpired = new ArrayList<>();
    for (SentRequest request : List.copyOf(requests)) {
      request.expireDeadlines(nowNanos);
      // A look-up that is still running may have found all its transfers.
      request.finishIfComplete();
      if (request.isFinished()) {
        continue;
      }
      int bankId = request.getBank().getBankId();
      ClusterSession session = router.findBankSession(bankId);
      if (session == null) {
        continue;
      }
      boolean isExpired = session.getChainTimeMillis() > request.getExpiryMillis();
      if (request.hasWrongFormat()) {
        resolver.requeueRequest(request);
      } else if (!request.getSession().equals(session)
          || request.getHomeGeneration() != router.getHomeGeneration(bankId)
          || (isExpired && isRecent(request, nowNanos))) {
        replaceRequest(request, session);
      } else if (isExpired) {
        expired.add(request);
        if (request.releaseShare()) {
          capacityListener.accept(request.getBank());
        }
      } else {
        unexpired.add(request);
        if (request.getSignedNanos() + OVERTAKING_MARGIN_NANOS < newestFinishedNanos) {
          request.onOvertaken();
        }
      }
    }
    // Newest first, so that a voter cannot tell which of its overdue requests the budget covers.
    for (int index = unexpired.size() - 1; index >= 0; index--) {
      unexpired.get(index).resendIfDue(nowNanos);
    }
    resolver.resolveRequests(expired);
    // They may have been recorded, with the receipt lost, before the outage began.
    Map<ClusterSession, Boolean> outages = new HashMap<>();
    unexpired.removeIf(
        request -> !outages.computeIfAbsent(request.getSession(), ClusterSession::isUnavailable));
    resolver.resolveRequests(unexpired);
  }

  /** Only a step of chain time expires such a request, which is no reason to refuse it. */
  private boolean isRecent(SentRequest request, long nowNanos) {
    return nowNanos - request.getSignedNanos() < TimeUnit.MILLISECONDS.toNanos(lifetimeMillis) / 2;
  }

  /**
   * Signs the transfers of a request again, because its bank has another home or it has expired
   * early. If the old request was recorded, the home answers with the original entries.
   */
  private void replaceRequest(SentRequest request, ClusterSession home) {
    ReplicaLink link = selectLink(home, request.getBank());
    if (link == null) {
      return;
    }
    for (Submission submission : request.listOpenSubmissions()) {
      if (!submission.meetsSendCondition()) {
        submission.finish(new Outcome.Unknown("not signed again, since its data is outdated"));
      }
    }
    try {
      List<Submission> open = request.listOpenSubmissions();
      if (!open.isEmpty()) {
        sendRequest(home, link, open);
      }
      request.finish();
    } catch (CallFailedException exception) {
      request.completeAsUnknown(Failures.describe(exception.getFailure()));
    }
  }

  private void onRequestFinished(SentRequest request) {
    requests.remove(request);
    newestFinishedNanos = Math.max(newestFinishedNanos, request.getSignedNanos());
    capacityListener.accept(request.getBank());
  }

  void close() {
    List.copyOf(requests)
        .forEach(request -> request.completeAsUnknown("the connection was closed"));
  }
}
