package io.kestrel.client.internal.session;

import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * One call to several voters, for answers that count only when enough of them agree. The voters
 * beyond the first few are asked only after a failure, a disagreement or a delay.
 */
public final class VoterPoll {
  /** Checks and counts the replies. */
  public interface Counter {
    /** Returns whether the poll is decided, or throws as a {@link CallListener} may. */
    boolean addReply(ReplicaLink link, ServerFrame reply);

    /** Returns whether a reply may take seconds on a slow link. */
    default boolean hasLargeReplies() {
      return false;
    }

    /** Returns whether the voters are known to be alive, so that their silence is only a delay. */
    default boolean areVotersLive() {
      return false;
    }
  }

  /** Why a voter is asked. */
  private enum Cause {
    FIRST_ATTEMPT,
    /** A failure or a disagreement. */
    FAULT,
    /** A delay, or a failure for the replica's load. */
    OVERLOAD
  }

  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** How many timeouts a poll with large replies or live voters may last. */
  private static final int MAX_TIMEOUT_COUNT = 20;

  private static final long HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** How often the remaining voters are tried while the retry budget is empty. */
  private static final int MAX_HEDGE_COUNT = 4;

  private final Scheduler scheduler;
  private final CallContext callContext;
  private final ClusterSession session;
  private final ClientFrame.Builder frame;
  private final Counter counter;
  private final List<ReplicaLink> voters;
  private final CompletableFuture<Boolean> result = new CompletableFuture<>();
  private final FailureTally failures = new FailureTally();
  private final List<PollAttempt> attempts = new ArrayList<>();
  private final ReadRetries retries;
  private int hedgeCount;
  private int timeoutCount;
  private Cancellable timer = () -> {};

  private VoterPoll(
      Scheduler scheduler,
      CallContext callContext,
      ClusterSession session,
      List<ReplicaLink> voters,
      ClientFrame.Builder frame,
      Counter counter) {
    this.scheduler = scheduler;
    this.callContext = callContext;
    this.session = session;
    this.frame = frame;
    this.counter = counter;
    this.voters = voters;
    this.retries = new ReadRetries(callContext, session.getRetryBudget());
  }

  /**
   * Starts a poll. It completes with true once it is decided, and with false when all have answered
   * or after a timeout. It fails when f + 1 voters report the same permanent failure.
   *
   * @param firstVoterCount how many voters are asked at once
   */
  public static CompletableFuture<Boolean> start(
      Scheduler scheduler,
      CallContext callContext,
      ClusterSession session,
      ClientFrame.Builder frame,
      int firstVoterCount,
      Counter counter) {
    List<ReplicaLink> voters = session.getSelector().listResponsiveVoters();
    return start(scheduler, callContext, session, voters, frame, firstVoterCount, counter);
  }

  /** Starts a poll of {@code voters} alone, in their order. */
  public static CompletableFuture<Boolean> start(
      Scheduler scheduler,
      CallContext callContext,
      ClusterSession session,
      List<ReplicaLink> voters,
      ClientFrame.Builder frame,
      int firstVoterCount,
      Counter counter) {
    VoterPoll poll = new VoterPoll(scheduler, callContext, session, voters, frame, counter);
    poll.askVoters(firstVoterCount, Cause.FIRST_ATTEMPT);
    return poll.result;
  }

  /** Extends the poll to the first {@code voterCount} voters. */
  private void askVoters(int voterCount, Cause cause) {
    boolean isRetry = cause != Cause.FIRST_ATTEMPT;
    while (attempts.size() < Math.min(voterCount, voters.size())
        && (!isRetry || retries.tryRetry(cause == Cause.OVERLOAD))) {
      PollAttempt attempt = new PollAttempt(voters.get(attempts.size()), isRetry);
      attempts.add(attempt);
      attempt.start(callContext.getPrincipal(), frame);
    }
    timer.cancel();
    timer =
        hasUnaskedVoters() && hedgeCount < MAX_HEDGE_COUNT
            ? scheduler.schedule(HEDGE_DELAY_NANOS << hedgeCount, this::sendHedgedCalls)
            : scheduler.schedule(TIMEOUT_NANOS, this::handleTimeout);
  }

  /** While a correct voter still sends a large reply, a new poll would only queue behind it. */
  private void handleTimeout() {
    if (((counter.hasLargeReplies() && callContext.isOpenApplicationRead())
            || (counter.areVotersLive() && !callContext.isFinished()))
        && ++timeoutCount < MAX_TIMEOUT_COUNT
        && attempts.stream().filter(Attempt::isOpen).count()
            >= session.getConfiguration().getWeakQuorumSize()) {
      timer = scheduler.schedule(TIMEOUT_NANOS, this::handleTimeout);
    } else {
      complete(false);
    }
  }

  private void sendHedgedCalls() {
    hedgeCount++;
    askVoters(voters.size(), Cause.OVERLOAD);
  }

  private boolean hasUnaskedVoters() {
    return attempts.size() < voters.size();
  }

  private void complete(boolean isDecided) {
    closeAttempts();
    if (!isDecided) {
      session.cancelDialDelays();
    }
    result.complete(isDecided);
  }

  private void closeAttempts() {
    timer.cancel();
    attempts.forEach(Attempt::close);
  }

  private final class PollAttempt extends Attempt {
    private final boolean isRetry;

    PollAttempt(ReplicaLink link, boolean isRetry) {
      super(scheduler, link);
      this.isRetry = isRetry;
    }

    private void refundRetries() {
      if (isRetry) {
        retries.refundRetries();
      }
    }

    @Override
    public void onReply(ServerFrame frame) {
      if (counter.addReply(getLink(), frame)) {
        refundRetries();
        complete(true);
      } else {
        closeUndecided(/* hasFailed= */ false, Cause.FAULT);
      }
    }

    @Override
    public void onFailure(Failure failure) {
      callContext.recordFailure(failure);
      if (callContext.isFinal(failure) && failures.countFailure(session, getLink(), failure)) {
        refundRetries();
        closeAttempts();
        result.completeExceptionally(new CallFailedException(failure));
      } else {
        // The other voters probably report the same quota, which then decides the poll.
        boolean awaitsOthers = failure.getCode() == ErrorCode.QUOTA_EXCEEDED;
        closeUndecided(
            /* hasFailed= */ !awaitsOthers,
            Failures.isOverload(failure) ? Cause.OVERLOAD : Cause.FAULT);
      }
    }

    private void closeUndecided(boolean hasFailed, Cause cause) {
      close();
      boolean haveAllAnswered = attempts.stream().noneMatch(Attempt::isOpen);
      if (hasUnaskedVoters() && (hasFailed || haveAllAnswered)) {
        // One voter replaces one that has failed. A disagreement may need them all.
        askVoters(hasFailed ? attempts.size() + 1 : voters.size(), cause);
      } else if (haveAllAnswered) {
        complete(false);
      }
    }
  }
}
