package io.kestrel.client.internal.submission;

import io.kestrel.client.internal.session.CallFailedException;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.client.state.ClientState;
import io.kestrel.client.state.ClusterRecord;
import io.kestrel.client.state.SenderLock;
import io.kestrel.client.state.SentIds;
import io.kestrel.client.state.TrustedState;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.protocol.transfer.RequestHeader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToLongBiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a connection's submissions in its {@link SentIds}. One sync runs at a time, on a worker,
 * and covers all earlier records. The futures complete on the connection's thread. A list of
 * submissions is of one bank.
 */
public final class SentIdRecorder {
  /** Bounds the memory while the store hangs, since each submission ends at its deadline. */
  private static final int MAX_UNSYNCED_COUNT = 1 << 18;

  private static final int MAX_NEW_REFUSALS_PER_SLICE = 1_024;

  /** These also come from the application's threads, and each costs less. */
  private static final int MAX_SYNCED_REFUSALS_PER_SLICE = 2_048;

  /**
   * The store when a submission began.
   *
   * @param refusalSequence every later refusal exceeds it
   * @param lockFailure why the connection did not hold its {@link SenderLock}
   */
  record Baseline(long refusalSequence, int readGapCount, @Nullable Failure lockFailure) {}

  private record CachedBaseline(Baseline baseline, long readNanos, int ownRefusalCount) {}

  private static final Baseline UNSHARED_BASELINE = new Baseline(0, 0, null);

  /** An older baseline is safe, but cancels a retry that follows another process's refusal. */
  private static final long MAX_BASELINE_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final SentIds sentIds;
  private final @Nullable SenderLock senderLock;
  private final TrustedState trustedState;
  private final boolean areIdsInState;
  private final Executor workerExecutor;
  private final Executor connectionExecutor;
  private final AtomicInteger syncRequestCount = new AtomicInteger();

  /** A closed connection runs no task, so {@link #close} runs the remaining ones of these. */
  private final Queue<Runnable> callbacks = new ConcurrentLinkedQueue<>();

  private final RefusalQueue newRefusals;
  private final RefusalQueue syncedRefusals;
  private final AtomicInteger ownRefusalCount = new AtomicInteger();
  private volatile @Nullable CachedBaseline cachedBaseline;
  private volatile boolean isClosed;
  private int unsyncedCount;
  private boolean hasLastWriteFailed;

  public SentIdRecorder(
      SentIds sentIds,
      TrustedState trustedState,
      Scheduler scheduler,
      Executor workerExecutor,
      Executor connectionExecutor) {
    this.sentIds = sentIds.withEarlierIds(trustedState.getState());
    this.senderLock = sentIds.createSenderLock();
    this.trustedState = trustedState;
    this.areIdsInState = trustedState.hasStore() && !sentIds.isDurable();
    this.workerExecutor = workerExecutor;
    this.connectionExecutor = connectionExecutor;
    this.newRefusals =
        new RefusalQueue(scheduler, connectionExecutor, sentIds, MAX_NEW_REFUSALS_PER_SLICE);
    this.syncedRefusals =
        new RefusalQueue(scheduler, connectionExecutor, sentIds, MAX_SYNCED_REFUSALS_PER_SLICE);
  }

  /**
   * Returns the latest expiry of a request that may have recorded one of the IDs, or 0 if there is
   * none. Runs on any thread.
   */
  long findOpenExpiryMillis(Submission submission) {
    try {
      return readOpenExpiryMillis(submission);
    } catch (IOException unreadable) {
      return SentIds.UNKNOWN_EXPIRY_MILLIS;
    }
  }

  private long readOpenExpiryMillis(Submission submission) throws IOException {
    long expiryMillis = 0;
    for (UUID id : submission.getRecordableIds()) {
      expiryMillis =
          Math.max(expiryMillis, sentIds.findOpenExpiryMillis(submission.getBankId(), id));
    }
    return expiryMillis;
  }

  /** Runs {@code task}, whose refusals share file reads. Runs on any thread. */
  void runLookupBatch(Runnable task) {
    sentIds.runLookupBatch(task);
  }

  /** Runs {@code task}, which refuses one submission, without delaying the other transfers. */
  void scheduleRefusal(Runnable task) {
    newRefusals.addTask(task);
  }

  void runScheduledRefusals() {
    newRefusals.runAllTasks();
  }

  void invalidateLookupBatch() {
    sentIds.invalidateLookupBatch();
  }

  /** Returns whether the client is known to have sent none of the IDs. */
  boolean isNew(Submission submission) {
    try {
      for (UUID id : submission.getIds()) {
        if (sentIds.findExpiryMillis(submission.getBankId(), id) != 0) {
          return false;
        }
      }
      return true;
    } catch (IOException unreadable) {
      return false;
    }
  }

  /** Returns why the store cannot tell whether the ID was sent. Runs on any thread. */
  Optional<String> findReadFailure(Submission submission) {
    try {
      readOpenExpiryMillis(submission);
      return Optional.empty();
    } catch (IOException unreadable) {
      return Optional.of(Failures.describeCause(unreadable));
    }
  }

  /** Completes once a request with {@code submissions} and {@code header} may be sent. */
  CompletableFuture<Void> recordSending(List<Submission> submissions, RequestHeader header) {
    if (unsyncedCount >= MAX_UNSYNCED_COUNT) {
      return CompletableFuture.failedFuture(
          new IOException(unsyncedCount + " earlier transfers await a sync of the store"));
    }
    unsyncedCount += submissions.size();
    return writeSending(listIds(submissions), header)
        .whenComplete(
            (ignored, failure) -> {
              unsyncedCount -= submissions.size();
              hasLastWriteFailed = failure != null;
            });
  }

  /** Fails with {@code STATE_NOT_SAVED} while the store fails as it did for the last request. */
  CompletableFuture<Void> checkStore() {
    if (!hasLastWriteFailed) {
      return CompletableFuture.completedFuture(null);
    }
    return (areIdsInState ? trustedState.save() : awaitSync(sentIds.recordProbe()))
        .exceptionally(
            failure -> {
              throw new CallFailedException(Failures.createStateNotSaved(failure));
            })
        .thenRun(() -> hasLastWriteFailed = false);
  }

  private CompletableFuture<Void> writeSending(List<UUID> ids, RequestHeader header) {
    int bankId = header.bankId();
    int clusterId = header.clusterId();
    long expiryMillis = header.expiryMillis();
    int networkEpoch = trustedState.getState().networkEpoch();
    CompletableFuture<Void> epochWrite =
        CompletableFuture.allOf(
            sentIds.recordNetworkEpoch(networkEpoch),
            sentIds.recordHome(bankId, clusterId, header.getHomeGeneration()));
    if (areIdsInState) {
      trustedState.addHomeKey(sentIds.computeHomeKey(bankId, clusterId));
    }
    return areIdsInState
        ? trustedState
            .saveSentIds(bankId, ids, expiryMillis)
            .thenCompose(ignored -> sentIds.recordSent(bankId, ids, expiryMillis))
        : awaitSync(
            CompletableFuture.allOf(epochWrite, sentIds.recordSent(bankId, ids, expiryMillis)));
  }

  /** Notes that another client may have sent the IDs. Runs on any thread. */
  @SuppressWarnings("FutureReturnValueIgnored")
  CompletableFuture<Void> recordForeignIds(List<Submission> submissions) {
    int bankId = submissions.get(0).getBankId();
    List<UUID> ids = listIds(submissions);
    if (areIdsInState) {
      // All IDs of a filter share one expiry, which must stay within reach of a proof of absence.
      connectionExecutor.execute(
          () -> trustedState.saveSentIds(bankId, ids, /* expiryMillis= */ 1));
    }
    return awaitSync(sentIds.recordSent(bankId, ids, SentIds.UNKNOWN_EXPIRY_MILLIS));
  }

  /** Notes a proof that no request that expires before {@code beforeMillis} records an open ID. */
  @SuppressWarnings("FutureReturnValueIgnored")
  void recordAbsence(Submission submission, long beforeMillis, AbsenceBasis.Scope scope) {
    ClientState state = trustedState.getState();
    for (ClusterRecord cluster : state.clusters()) {
      if (cluster.isRetired()) {
        sentIds.recordRetirement(cluster.getClusterId(), state.networkEpoch());
      }
    }
    for (UUID id : submission.listOpenIds()) {
      awaitSync(
          CompletableFuture.allOf(
              sentIds.recordHome(submission.getBankId(), scope.clusterId(), scope.homeGeneration()),
              sentIds.recordAbsent(
                  submission.getBankId(),
                  id,
                  beforeMillis,
                  scope.networkEpoch(),
                  scope.homeGeneration())));
    }
  }

  /** Shows the other processes of the store that {@code submissions} wait unsent. */
  @SuppressWarnings("FutureReturnValueIgnored")
  void recordWaiting(List<Submission> submissions) {
    if (submissions.isEmpty() || !sentIds.isDurable()) {
      return;
    }
    List<Submission> foreign = submissions.stream().filter(Submission::isResubmission).toList();
    if (!foreign.isEmpty()) {
      recordForeignIds(foreign);
    }
    CompletableFuture<Void> write;
    try {
      SentIds.WaitRecord wait =
          sentIds.recordWaiting(submissions.get(0).getBankId(), listIds(submissions));
      int offset = 0;
      for (Submission submission : submissions) {
        int end = offset + submission.getIds().size();
        submission.setWaitCounters(List.copyOf(wait.counters().subList(offset, end)));
        offset = end;
      }
      write = awaitSync(wait.write());
    } catch (IOException unreadable) {
      write = CompletableFuture.failedFuture(unreadable);
    }
    write.whenComplete(
        (ignored, failure) -> {
          if (failure != null) {
            Failure cause = Failures.createStateNotSaved(failure);
            submissions.forEach(submission -> submission.setWaitFailure(cause));
          }
        });
  }

  /** Completes once no process can send a waiting submission of the ID. Runs on any thread. */
  CompletableFuture<Void> cancelWaiting(Submission submission) {
    SenderLock lock = senderLock;
    if (lock == null) {
      return CompletableFuture.completedFuture(null);
    }
    return recordRefusal(submission)
        .whenComplete((ignored, failure) -> ownRefusalCount.incrementAndGet())
        .exceptionallyCompose(
            failure ->
                lock.mayHaveOtherHolders()
                    ? CompletableFuture.failedFuture(failure)
                    : CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<Void> recordRefusal(Submission submission) {
    try {
      List<CompletableFuture<Void>> writes = new ArrayList<>();
      for (UUID id : submission.getIds()) {
        writes.add(sentIds.cancelWaiting(submission.getBankId(), id));
      }
      return awaitSync(
          CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new)),
          syncedRefusals::addTask);
    } catch (IOException unreadable) {
      return CompletableFuture.failedFuture(unreadable);
    }
  }

  /**
   * Returns the submissions whose ID another process may have refused since they began. A sender
   * calls this after {@link #recordSending}, and a refusal looks the ID up after {@link
   * #cancelWaiting}, so at least one of them sees the other.
   */
  List<Submission> listCancelled(List<Submission> submissions) {
    if (!sentIds.isDurable()) {
      return List.of();
    }
    // The look-ups come first, since they count the gaps.
    return Stream.of(
            listCancelledWaits(submissions), listRefused(submissions), listBeforeGap(submissions))
        .flatMap(List::stream)
        .toList();
  }

  /** Returns why the lock is not held, or null. Runs on any thread. */
  public @Nullable Failure tryAcquireSenderLock() {
    try {
      if (senderLock != null) {
        senderLock.acquireLock();
      }
      return null;
    } catch (IOException exception) {
      return Failures.createStateNotSaved(exception);
    }
  }

  /**
   * Returns the baseline of a submission that begins at {@code clock}'s time. Runs on any thread.
   */
  Baseline readBaseline(Scheduler clock) {
    if (senderLock == null) {
      return UNSHARED_BASELINE;
    }
    CachedBaseline cached = cachedBaseline;
    int refusalCount = ownRefusalCount.get();
    if (cached != null
        && cached.ownRefusalCount() == refusalCount
        && clock.getMonotonicNanos() - cached.readNanos() < MAX_BASELINE_AGE_NANOS) {
      return cached.baseline();
    }
    Failure lockFailure = tryAcquireSenderLock();
    long refusalSequence = findRefusalSequence();
    Baseline baseline = new Baseline(refusalSequence, sentIds.getReadGapCount(), lockFailure);
    cachedBaseline = new CachedBaseline(baseline, clock.getMonotonicNanos(), refusalCount);
    return baseline;
  }

  private long findRefusalSequence() {
    try {
      return sentIds.findRefusalSequence();
    } catch (IOException unreadable) {
      return 0;
    }
  }

  private List<Submission> listBeforeGap(List<Submission> submissions) {
    int gapCount = sentIds.getReadGapCount();
    return submissions.stream()
        .filter(submission -> submission.getReadGapCount() != gapCount)
        .toList();
  }

  private List<Submission> listRefused(List<Submission> submissions) {
    try {
      long latest = sentIds.findRefusalSequence();
      List<Submission> older =
          submissions.stream()
              .filter(submission -> submission.getRefusalSequence() < latest)
              .toList();
      if (older.isEmpty()) {
        return older;
      }
      long[] sequences = sentIds.findRefusalSequences(older.get(0).getBankId(), listIds(older));
      return selectExceeded(
          older, sequences, (submission, idIndex) -> submission.getRefusalSequence());
    } catch (IOException unreadable) {
      return submissions;
    }
  }

  private List<Submission> listCancelledWaits(List<Submission> submissions) {
    List<Submission> waiting =
        submissions.stream().filter(submission -> !submission.getWaitCounters().isEmpty()).toList();
    if (waiting.isEmpty()) {
      return waiting;
    }
    try {
      long[] counters = sentIds.findWaitCounters(waiting.get(0).getBankId(), listIds(waiting));
      return selectExceeded(
          waiting, counters, (submission, idIndex) -> submission.getWaitCounters().get(idIndex));
    } catch (IOException unreadable) {
      return waiting;
    }
  }

  /** Keeps the verified size after {@code saveFailure}, or fails with it if no log is durable. */
  CompletableFuture<Void> recordUnsavedSize(Throwable saveFailure) {
    return sentIds.isDurable()
        ? awaitSync(sentIds.recordUnsavedSize(trustedState.getVerifiedSize()))
        : CompletableFuture.failedFuture(saveFailure);
  }

  /** Completes the open futures on this thread, and later ones on their callers' threads. */
  public void close() {
    isClosed = true;
    sentIds.sync();
    runCallbacks();
    syncedRefusals.runAllTasks();
    if (senderLock != null) {
      senderLock.close();
    }
  }

  private CompletableFuture<Void> awaitSync(CompletableFuture<Void> write) {
    return awaitSync(write, this::addCallback);
  }

  private CompletableFuture<Void> awaitSync(
      CompletableFuture<Void> write, Executor callbackExecutor) {
    if (write.isDone()) {
      return write;
    }
    CompletableFuture<Void> result =
        write.whenCompleteAsync((ignored, failure) -> {}, callbackExecutor);
    startSync();
    return result;
  }

  private void startSync() {
    if (isClosed) {
      close();
    } else if (syncRequestCount.getAndIncrement() == 0) {
      workerExecutor.execute(this::syncWhileRequested);
    }
  }

  private void syncWhileRequested() {
    for (int count = syncRequestCount.get();
        count > 0;
        count = syncRequestCount.addAndGet(-count)) {
      sentIds.sync();
    }
  }

  private void addCallback(Runnable callback) {
    callbacks.add(callback);
    connectionExecutor.execute(this::runCallbacks);
  }

  private void runCallbacks() {
    runLookupBatch(
        () -> {
          for (Runnable callback = callbacks.poll();
              callback != null;
              callback = callbacks.poll()) {
            callback.run();
          }
        });
  }

  private static List<UUID> listIds(List<Submission> submissions) {
    List<UUID> ids = new ArrayList<>(submissions.size());
    for (Submission submission : submissions) {
      submission.getIds().forEach(ids::add);
    }
    return ids;
  }

  /**
   * Returns the submissions with a value above its limit. {@code values} follow {@link #listIds}.
   */
  private static List<Submission> selectExceeded(
      List<Submission> submissions, long[] values, ToLongBiFunction<Submission, Integer> getLimit) {
    List<Submission> exceeded = new ArrayList<>();
    int offset = 0;
    for (Submission submission : submissions) {
      boolean isExceeded = false;
      for (int idIndex = 0; idIndex < submission.getIds().size(); idIndex++) {
        isExceeded |= values[offset++] > getLimit.applyAsLong(submission, idIndex);
      }
      if (isExceeded) {
        exceeded.add(submission);
      }
    }
    return exceeded;
  }
}
