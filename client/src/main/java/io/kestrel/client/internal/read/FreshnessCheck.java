package io.kestrel.client.internal.read;

import io.kestrel.client.Freshness;
import io.kestrel.client.Verified;
import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.CallFailedException;
import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.client.internal.session.Router;
import io.kestrel.client.internal.session.SessionEnvironment;
import io.kestrel.client.state.SentIds;
import io.kestrel.client.state.TrustedState;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.ReplicaState;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Gives each read the checkpoint that its answer must reach, and says whether that is current.
 * Reads wait for the next round and share it, so its cost does not grow with their rate. A read
 * never joins a round that has begun. Runs on the connection's thread.
 */
public final class FreshnessCheck {
  /** Limits the rounds of a connection to 1,000 signature checks a second. */
  private static final long INTERVAL_PER_VOTER_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Longer than a change of leader or coordinator, so that neither makes a read stale. */
  public static final long CONFIRMATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** The timeout while the home executes new batches, and so is slow but has no outage. */
  private static final long EXECUTING_TIMEOUT_NANOS = 3 * CONFIRMATION_TIMEOUT_NANOS;

  private static final long MAX_EXECUTION_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A balance costs more the older its checkpoint is. Slow rounds still end this often. */
  private static final long MAX_HEAD_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  private static final long MAX_PACED_INTERVAL_NANOS = MAX_HEAD_AGE_NANOS * 2 / 3;
  private static final long MIN_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long MAX_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private record Reader(CallContext callContext, CompletableFuture<Verified<Checkpoint>> result) {}

  private final SessionEnvironment environment;
  private final Scheduler scheduler;
  private final Router router;
  private final TrustedState trustedState;
  private final SentIds sentIds;
  private final LedgerAge ledgerAge = new LedgerAge();

  /** The cluster that confirms the reads, or null for the connection's home. */
  private final @Nullable Integer remoteClusterId;

  private List<Reader> waitingReaders = new ArrayList<>();
  private @Nullable Checkpoint lastHead;
  private long lastHeadNanos;
  private long nextRoundNanos;
  private int openRoundCount;
  private boolean isLoadingState;

  public FreshnessCheck(
      SessionEnvironment environment, Router router, TrustedState trustedState, SentIds sentIds) {
    this(environment, router, trustedState, sentIds, null);
  }

  private FreshnessCheck(
      SessionEnvironment environment,
      Router router,
      TrustedState trustedState,
      SentIds sentIds,
      @Nullable Integer remoteClusterId) {
    this.remoteClusterId = remoteClusterId;
    this.environment = environment;
    this.scheduler = environment.scheduler();
    this.router = router;
    this.trustedState = trustedState;
    this.sentIds = sentIds;
    this.nextRoundNanos = scheduler.getMonotonicNanos();
  }

  /** Returns a check for the banks whose home is another cluster than the connection's. */
  FreshnessCheck createRemoteCheck(int clusterId) {
    return new FreshnessCheck(environment, router, trustedState, sentIds, clusterId);
  }

  void onTick() {
    // Bounds the list while the store hangs.
    if (isLoadingState) {
      waitingReaders.removeIf(reader -> reader.callContext().isFinished());
    }
  }

  /** Completes once {@link TrustedState#getVerifiedSize} has reached the returned checkpoint. */
  CompletableFuture<Verified<Checkpoint>> readHead(CallContext callContext) {
    Reader reader = new Reader(callContext, new CompletableFuture<>());
    addReader(reader);
    return reader.result();
  }

  /**
   * Returns a recent checkpoint for a read that got {@code head} at {@code headNanos} and has
   * queued since. Any larger checkpoint is as current for that read, so another read's round will
   * do.
   */
  Optional<Verified<Checkpoint>> findRecentHead(Verified<Checkpoint> head, long headNanos) {
    long nowNanos = scheduler.getMonotonicNanos();
    if (nowNanos - headNanos <= MAX_HEAD_AGE_NANOS) {
      return Optional.of(head);
    }
    if (lastHead != null
        && nowNanos - lastHeadNanos <= MAX_HEAD_AGE_NANOS
        && lastHead.size() >= head.value().size()) {
      return Optional.of(new Verified<>(lastHead, lastHead, head.freshness()));
    }
    return Optional.empty();
  }

  private void addReader(Reader reader) {
    if (waitingReaders.isEmpty() && !isLoadingState) {
      scheduleRound();
    }
    waitingReaders.add(reader);
  }

  private void scheduleRound() {
    scheduler.schedule(
        Math.max(0, nextRoundNanos - scheduler.getMonotonicNanos()), this::startRound);
  }

  private void startRound() {
    List<Reader> readers = waitingReaders;
    waitingReaders = new ArrayList<>();
    ClusterSession home = router.findHomeSession();
    int voterCount = home == null ? 1 : home.getLinks().size();
    // Slow rounds overlap. Their number grows with the square root of their duration.
    long intervalNanos = INTERVAL_PER_VOTER_NANOS * voterCount * (openRoundCount + 1);
    if (home != null && openRoundCount > 1) {
      // Voters answer all rounds of one batch interval at the same cut.
      long batchIntervalMillis = home.computeLowerBound(ReplicaState::getBatchIntervalMillis);
      intervalNanos =
          Math.max(
              intervalNanos,
              Math.min(
                  TimeUnit.MILLISECONDS.toNanos(batchIntervalMillis), MAX_PACED_INTERVAL_NANOS));
    }
    nextRoundNanos = scheduler.getMonotonicNanos() + intervalNanos;
    isLoadingState = true;
    runRound(
        readers,
        () -> {
          isLoadingState = false;
          if (!waitingReaders.isEmpty()) {
            scheduleRound();
          }
        });
  }

  /** A round starts from the largest ledger that any process of the store has returned. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void runRound(List<Reader> readers, Runnable onLoaded) {
    trustedState
        .loadSharedHead()
        .whenComplete(
            (ignored, failure) -> {
              onLoaded.run();
              if (failure == null) {
                openRoundCount++;
                new Round(readers).runStep();
              } else {
                CallFailedException cause = new CallFailedException(createLoadFailure(failure));
                readers.forEach(reader -> reader.result().completeExceptionally(cause));
              }
            });
  }

  private static Failure createLoadFailure(Throwable cause) {
    return Failures.create(
        ErrorCode.STATE_NOT_SAVED,
        "the client state could not be read: " + Failures.describeCause(cause));
  }

  /** A retired cluster would confirm a ledger that its successor has extended. */
  private @Nullable ClusterSession findConfirmingSession() {
    return remoteClusterId == null
        ? router.findSettledHomeSession()
        : router.findRemoteSession(remoteClusterId);
  }

  private boolean isQuorumLost() {
    if (remoteClusterId == null) {
      return router.isHomeQuorumLost();
    }
    ClusterSession session = findConfirmingSession();
    return session != null && session.isUnavailable();
  }

  private final class Round {
    private final long startNanos = scheduler.getMonotonicNanos();
    private final long startMillis = scheduler.getWallClockMillis();
    private final List<Reader> readers;
    private final ReadBasis basis = new ReadBasis(trustedState);
    private final CallContext callContext;
    private @Nullable ProgressPoll poll;
    private Cancellable timer = () -> {};
    private boolean isPollingPrefix;

    /** The time of the steps in which voters were connected. A late timer adds nothing. */
    private long waitedNanos;

    // The home's latest executed time, and the value of waitedNanos when it advanced.
    private long executedMillis;
    private long executionNanos;

    // The largest ledger of a receipt that the state's store lacks, or why that is not known.
    private long unsavedSize;
    private @Nullable Failure unsavedSizeFailure;

    Round(List<Reader> readers) {
      this.readers = readers;
      this.callContext = new CallContext(readers.get(0).callContext()::getPrincipal);
      try {
        unsavedSize = sentIds.findUnsavedSize();
      } catch (IOException exception) {
        unsavedSizeFailure = createLoadFailure(exception);
      }
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    void runStep() {
      Failure failure = callContext.getLastFailure();
      if (failure != null) {
        readers.forEach(reader -> reader.callContext().recordFailure(failure));
      }
      if (readers.stream().allMatch(reader -> reader.callContext().isFinished())) {
        close();
        return;
      }
      long ageNanos = scheduler.getMonotonicNanos() - startNanos;
      long stepNanos = Math.min(MIN_STEP_NANOS + ageNanos / 2, MAX_STEP_NANOS);
      timer = scheduler.schedule(stepNanos, this::runStep);
      ClusterSession session = router.findReadSession();
      if (session == null || !session.isReadable()) {
        // The home may connect or return first, or explain that it does not know the principal.
        pollProgress();
      } else if (!hasTimedOut() && !isQuorumLost()) {
        recordExecution();
        waitedNanos += stepNanos;
        pollProgress();
      } else if (!isPollingPrefix) {
        closePoll();
        isPollingPrefix = true;
        new LongestPrefixPoll(session, basis)
            .start(scheduler, callContext)
            .whenComplete(
                (head, cause) -> {
                  isPollingPrefix = false;
                  if (cause != null) {
                    fail(cause);
                  } else {
                    head.filter(this::coversUnsavedReceipts)
                        .ifPresent(longest -> completeStale(session, longest));
                  }
                });
      }
    }

    private void recordExecution() {
      ClusterSession home = findConfirmingSession();
      long timeMillis =
          home == null ? 0 : home.computeLowerBound(ReplicaState::getExecutedTimeMillis);
      if (timeMillis > executedMillis) {
        executedMillis = timeMillis;
        executionNanos = waitedNanos;
      }
    }

    private boolean hasTimedOut() {
      return waitedNanos >= EXECUTING_TIMEOUT_NANOS
          || (waitedNanos >= CONFIRMATION_TIMEOUT_NANOS
              && waitedNanos - executionNanos >= MAX_EXECUTION_PAUSE_NANOS);
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void pollProgress() {
      ClusterSession home = findConfirmingSession();
      if (home == null || (poll != null && !poll.isPolling(home))) {
        closePoll();
      }
      if (home != null && poll == null) {
        poll = new ProgressPoll(environment, home, basis, callContext, lastHead);
        poll.getResult()
            .whenComplete(
                (head, cause) -> {
                  if (cause != null) {
                    fail(cause);
                  } else {
                    acceptConfirmation(home, head);
                  }
                });
      }
      if (poll != null) {
        poll.sendCalls();
      }
    }

    /**
     * A cluster that is cut off confirms its own receipts, but lacks those of all other regions.
     */
    private void acceptConfirmation(ClusterSession home, Checkpoint head) {
      lastHead = head;
      lastHeadNanos = scheduler.getMonotonicNanos();
      closePoll();
      if (!home.lacksLiveQuorum() && coversUnsavedReceipts(head)) {
        ledgerAge.recordCurrentRead(startMillis);
        complete(new Verified<>(head, head, Freshness.CURRENT));
      }
    }

    private boolean coversUnsavedReceipts(Checkpoint head) {
      if (head.size() < unsavedSize) {
        callContext.recordFailure(LongestPrefixPoll.createBehindFailure(head.size(), unsavedSize));
      }
      return head.size() >= unsavedSize;
    }

    private void completeStale(ClusterSession session, Checkpoint head) {
      // Without that size, only a current answer is known to cover the home's receipts.
      if (unsavedSizeFailure != null) {
        callContext.recordFailure(unsavedSizeFailure);
        return;
      }
      Duration age = ledgerAge.computeAge(session, head.size(), scheduler.getWallClockMillis());
      complete(new Verified<>(head, head, Freshness.createStale(age)));
    }

    private void complete(Verified<Checkpoint> head) {
      if (!callContext.isFinished()) {
        close();
        readers.stream()
            .filter(reader -> !reader.callContext().isFinished())
            .forEach(reader -> reader.result().complete(head));
      }
    }

    /**
     * The cause may be the key of the round's principal, so the other readers get another round.
     */
    private void fail(Throwable cause) {
      if (callContext.isFinished()) {
        return;
      }
      close();
      for (Reader reader : readers) {
        if (Objects.equals(reader.callContext().getPrincipal(), callContext.getPrincipal())) {
          reader.result().completeExceptionally(cause);
        } else {
          addReader(reader);
        }
      }
    }

    private void closePoll() {
      if (poll != null) {
        poll.close();
        poll = null;
      }
    }

    private void close() {
      callContext.finish();
      timer.cancel();
      closePoll();
      openRoundCount--;
    }
  }
}
