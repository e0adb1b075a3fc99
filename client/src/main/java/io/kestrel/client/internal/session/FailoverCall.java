package io.kestrel.client.internal.session;

import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A call that any one voter can answer with a proof. It moves to the next voter after a failure or
 * a timeout, and ends with the first valid reply, or when f + 1 voters report the same permanent
 * failure.
 */
public final class FailoverCall<T> {
  /** Builds the call, and checks its replies. */
  public interface Exchange<T> {
    ClientFrame.Builder createFrame(ClusterSession session);

    /** Returns the verified result, or throws as a {@link CallListener} may. */
    T verifyReply(ClusterSession session, ServerFrame reply);

    /**
     * With false, a reply is a voter's bare consent, and the call ends once f + 1 have given it.
     */
    default boolean isReplyProved() {
      return true;
    }

    /** Returns the part of an unproved {@code result} on which the f + 1 voters must agree. */
    default Object getConsentKey(T result) {
      return true;
    }
  }

  /** A read is answered within the region, unless the replica waits to reach a minimum size. */
  public static final long READ_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final int MAX_BACKOFF_DOUBLINGS = 7;
  private static final int SHORT_TIMEOUT_COUNT = 3;
  private static final int MAX_TIMEOUT_DOUBLINGS = 2;

  /** Looking for a connected voter costs the replicas nothing, so it backs off less. */
  private static final int MAX_IDLE_DOUBLINGS = 5;

  /** The oldest attempt is given up when a new one would exceed this count. */
  private static final int MAX_ATTEMPT_COUNT = 4;

  private final Scheduler scheduler;
  private final CallContext callContext;
  private final Supplier<@Nullable ClusterSession> route;
  private final long timeoutNanos;
  private final Exchange<T> exchange;
  private final CompletableFuture<T> result = new CompletableFuture<>();
  private final FailureTally failures = new FailureTally();
  private final Map<ReplicaLink, Object> consentKeysByLink = new HashMap<>();
  private final Deque<CallAttempt> attempts = new ArrayDeque<>();
  private @Nullable ReadRetries retries;
  private int attemptCount;
  private int failureCount;
  private int idleCount;
  private Cancellable timer = () -> {};

  private FailoverCall(
      Scheduler scheduler,
      CallContext callContext,
      Supplier<@Nullable ClusterSession> route,
      long timeoutNanos,
      Exchange<T> exchange) {
    this.scheduler = scheduler;
    this.callContext = callContext;
    this.route = route;
    this.timeoutNanos = timeoutNanos;
    this.exchange = exchange;
  }

  /**
   * Starts a call, which fails only with {@link CallFailedException}.
   *
   * @param route gives the session for each attempt, or null while there is none
   * @param timeoutNanos how long one voter has before the next is also asked
   */
  public static <T> CompletableFuture<T> start(
      Scheduler scheduler,
      CallContext callContext,
      Supplier<@Nullable ClusterSession> route,
      long timeoutNanos,
      Exchange<T> exchange) {
    FailoverCall<T> call =
        new FailoverCall<>(scheduler, callContext, route, timeoutNanos, exchange);
    call.startAttempt();
    return call.result;
  }

  private void startAttempt() {
    if (callContext.isFinished()) {
      attempts.forEach(Attempt::close);
      return;
    }
    int spreadIndex = callContext.getSpreadIndex();
    ClusterSession session = route.get();
    ReplicaLink link =
        session == null ? null : session.getSelector().selectForRead(spreadIndex, attemptCount);
    if (session == null || link == null) {
      scheduleAttempt(MIN_BACKOFF_NANOS << Math.min(idleCount++, MAX_IDLE_DOUBLINGS));
      return;
    }
    if (retries == null) {
      retries = new ReadRetries(callContext, session.getRetryBudget());
    } else if (!retries.tryRetry(attempts.getLast().suggestsOverload())) {
      scheduleAttempt(MIN_BACKOFF_NANOS << Math.min(idleCount++, MAX_BACKOFF_DOUBLINGS));
      return;
    }
    if (attempts.size() == MAX_ATTEMPT_COUNT) {
      attempts.remove().close();
    }
    CallAttempt attempt = new CallAttempt(session, link, attemptCount == 0 ? null : retries);
    attempts.add(attempt);
    attemptCount++;
    attempt.start(callContext.getPrincipal(), exchange.createFrame(session));
    // Several timeouts in a row suggest overload, which frequent attempts would prolong.
    int timeoutCount = Math.max(0, attemptCount - failureCount - SHORT_TIMEOUT_COUNT);
    scheduleAttempt(timeoutNanos << Math.min(timeoutCount, MAX_TIMEOUT_DOUBLINGS));
  }

  private void scheduleAttempt(long delayNanos) {
    timer.cancel();
    timer = scheduler.schedule(delayNanos, this::startAttempt);
  }

  private final class CallAttempt extends Attempt {
    private final ClusterSession session;

    /** Null for the first attempt, whose answer shows that no retry was needed. */
    private final @Nullable ReadRetries refundableRetries;

    private boolean hasOverloadFailure;

    CallAttempt(ClusterSession session, ReplicaLink link, @Nullable ReadRetries refundableRetries) {
      super(scheduler, link);
      this.session = session;
      this.refundableRetries = refundableRetries;
    }

    boolean suggestsOverload() {
      return hasOverloadFailure || (isOpen() && !session.getSelector().isSuspected(getLink()));
    }

    private void refundRetries() {
      if (refundableRetries != null) {
        refundableRetries.refundRetries();
      }
    }

    @Override
    public void onReply(ServerFrame frame) {
      if (result.isDone()) {
        close();
        return;
      }
      T value = exchange.verifyReply(session, frame);
      close();
      if (!exchange.isReplyProved() && !countConsent(exchange.getConsentKey(value))) {
        // Like a failure, this attempt has ended without a timeout.
        failureCount++;
        scheduleAttempt(
            MIN_BACKOFF_NANOS
                << Math.min(failureCount - consentKeysByLink.size(), MAX_BACKOFF_DOUBLINGS));
        return;
      }
      timer.cancel();
      closeOthers(attempts);
      refundRetries();
      result.complete(value);
    }

    /** Returns whether a correct voter has now consented. */
    private boolean countConsent(Object consentKey) {
      consentKeysByLink.put(getLink(), consentKey);
      consentKeysByLink.keySet().retainAll(session.getLinks());
      return Collections.frequency(consentKeysByLink.values(), consentKey)
          >= session.getConfiguration().getWeakQuorumSize();
    }

    @Override
    public void onFailure(Failure failure) {
      close();
      if (result.isDone()) {
        return;
      }
      hasOverloadFailure = Failures.isOverload(failure);
      callContext.recordFailure(failure);
      if (callContext.isFinal(failure) && failures.countFailure(session, getLink(), failure)) {
        refundRetries();
        timer.cancel();
        attempts.forEach(Attempt::close);
        result.completeExceptionally(new CallFailedException(failures.mergeMessages(failure)));
      } else if (equals(attempts.peekLast())) {
        scheduleAttempt(MIN_BACKOFF_NANOS << Math.min(failureCount++, MAX_BACKOFF_DOUBLINGS));
      }
    }
  }
}
