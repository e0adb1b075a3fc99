package io.kestrel.client.internal.feed;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.EntryReceipt;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.client.internal.read.EntryList;
import io.kestrel.client.internal.read.FreshnessCheck;
import io.kestrel.client.internal.read.LedgerReads;
import io.kestrel.client.internal.session.Attempt;
import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.CallFailedException;
import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.client.internal.session.Principal;
import io.kestrel.client.internal.session.ReplicaLink;
import io.kestrel.client.internal.session.Router;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.Subscribe;
import io.kestrel.protocol.api.Unsubscribe;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.Receipt;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fills a {@link FeedBuffer} from one voter's pushes. Links expose any entry that the voter skips,
 * but not that it has stopped. So the other voters are asked in turn for the newest entry, and a
 * subscription that falls a whole probe behind moves to another voter. One whose voter is still
 * pushing gets longer: it probably has a backlog, and reading the same entries would cost far more.
 *
 * <p>A call may close only one gap. So the pushes after a skipped entry are not buffered, which
 * leaves one gap per subscription, and the next probe moves the subscription to another voter.
 */
public final class FeedReader {
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long MAX_PROBE_INTERVAL_NANOS = 2 * PROBE_INTERVAL_NANOS;
  private static final int MAX_BACKLOG_PROBE_COUNT = 7;
  private static final long END_CHECK_NANOS =
      FreshnessCheck.CONFIRMATION_TIMEOUT_NANOS + PROBE_INTERVAL_NANOS;

  private final Scheduler scheduler;
  private final Router router;
  private final LedgerReads reads;
  private final Function<CallContext, CompletableFuture<?>> saveState;
  private final Supplier<Principal> principal;
  private final int bankId;
  private final EntryList.Bank list;
  private final FeedBuffer buffer;
  private final FeedGapReader gapReader;

  private @Nullable Subscription subscription;

  /** The voter of the latest subscription, also after its end. */
  private @Nullable ReplicaLink lastLink;

  private int spreadOffset;
  private long lastProbeNanos;
  private int probeCount;
  private CallContext probe;
  private long probedPosition = Entry.NO_POSITION;
  private boolean isClosed;

  /** Entries that have left the buffer, until a call has delivered them to the application. */
  private List<TransferReceipt> page = List.of();

  private boolean isSaving;

  // The application's open readNext call.
  private @Nullable CallContext readContext;
  private boolean waitsForEntries;
  private @Nullable Verified<?> end;
  private Cancellable endTimer = () -> {};
  private CompletableFuture<List<TransferReceipt>> readResult = new CompletableFuture<>();

  public FeedReader(
      Scheduler scheduler,
      Router router,
      LedgerReads reads,
      Function<CallContext, CompletableFuture<?>> saveState,
      Supplier<Principal> principal,
      int bankId,
      long firstPosition) {
    this.scheduler = scheduler;
    this.router = router;
    this.reads = reads;
    this.saveState = saveState;
    this.principal = principal;
    this.bankId = bankId;
    this.list = new EntryList.Bank(bankId);
    this.buffer = new FeedBuffer(list, firstPosition);
    this.gapReader =
        new FeedGapReader(scheduler, reads, principal, list, buffer, this::deliverEntries);
    this.probe = new CallContext(principal);
  }

  /** Runs on any thread. */
  public int getCompletedStepCount() {
    return gapReader.getCompletedStepCount();
  }

  /** Returns whether the open call has found the end of the feed in a current ledger. */
  public boolean isUpToDate() {
    return end != null
        && !end.freshness().isStale()
        && page.isEmpty()
        && buffer.findMissingPosition() == Entry.NO_POSITION;
  }

  public CompletableFuture<List<TransferReceipt>> readNext(
      CallContext callContext, long timeoutNanos) {
    CompletableFuture<List<TransferReceipt>> result = startRead(callContext, true);
    deliverEntries();
    if (!result.isDone()) {
      // A push usually ends the call first, so the end is checked as late as the timeout allows.
      long delayNanos = Math.max(timeoutNanos / 4, timeoutNanos - END_CHECK_NANOS);
      endTimer = scheduler.schedule(delayNanos, () -> findEnd(callContext));
    }
    return result;
  }

  public CompletableFuture<Verified<List<TransferReceipt>>> readAvailable(CallContext callContext) {
    CompletableFuture<List<TransferReceipt>> result = startRead(callContext, false);
    findEnd(callContext);
    return result.thenApply(
        entries -> {
          Verified<?> answer = requireNonNull(end);
          TransferReceipt last = entries.isEmpty() ? null : entries.get(entries.size() - 1);
          Checkpoint checkpoint =
              last == null || last.getPosition() < answer.checkpoint().size()
                  ? answer.checkpoint()
                  : last.getCheckpoint();
          return new Verified<>(entries, checkpoint, answer.freshness());
        });
  }

  private CompletableFuture<List<TransferReceipt>> startRead(
      CallContext callContext, boolean waits) {
    if (isClosed) {
      throw new CallFailedException(ErrorCode.CONNECTION_CLOSED, "the feed is closed");
    }
    if (readContext != null && !readContext.isFinished()) {
      throw new IllegalStateException("the feed was read before the previous call completed");
    }
    if (readContext != null && readContext.isDelivered()) {
      page = List.of();
    }
    readContext = callContext;
    readResult = new CompletableFuture<>();
    waitsForEntries = waits;
    isSaving = false;
    end = null;
    endTimer.cancel();
    return readResult;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void findEnd(CallContext callContext) {
    if (callContext.isFinished()) {
      return;
    }
    reads
        .readLatest(
            callContext,
            head -> reads.readNewestEntries(callContext, head, list, buffer.getNextPosition(), 1))
        .whenComplete(
            (newest, failure) -> {
              if (callContext.isFinished()) {
                return;
              }
              if (failure != null) {
                readResult.completeExceptionally(failure);
                return;
              }
              end = newest;
              addProbedEntries(newest.value());
              if (waitsForEntries && newest.freshness().isStale()) {
                callContext.recordFailure(
                    Failures.create(
                        ErrorCode.BEHIND,
                        "the feed has no more entries in a ledger that may be stale (ageMillis=%d)"
                            .formatted(newest.freshness().age().toMillis())));
                endTimer = scheduler.schedule(PROBE_INTERVAL_NANOS, () -> findEnd(callContext));
              }
              deliverEntries();
            });
  }

  private void addProbedEntries(List<EntryReceipt> entries) {
    for (EntryReceipt entry : entries) {
      probedPosition = Math.max(probedPosition, entry.getPosition());
      buffer.addEntry(entry);
    }
  }

  private boolean isReadReady() {
    return readContext != null
        && !readContext.isFinished()
        && !readResult.isDone()
        && (waitsForEntries || end != null);
  }

  /** Returns the page once a restart cannot take reads behind it. A failed call leaves it. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void deliverPage() {
    isSaving = true;
    CallContext callContext = requireNonNull(readContext);
    saveState
        .apply(callContext)
        .whenComplete(
            (ignored, failure) -> {
              if (callContext.isFinished()) {
                return;
              }
              if (failure != null) {
                readResult.completeExceptionally(failure);
              } else if (isReadReady()) {
                readResult.complete(page);
              }
            });
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void deliverEntries() {
    if (!isReadReady() || isSaving) {
      return;
    }
    page = page.isEmpty() ? buffer.takeEntries() : page;
    if (!page.isEmpty()) {
      deliverPage();
      return;
    }
    long missingPosition = buffer.findMissingPosition();
    if (missingPosition == Entry.NO_POSITION && !waitsForEntries) {
      deliverPage();
    }
    if (missingPosition == Entry.NO_POSITION
        || gapReader.isStepActive()
        || (subscription != null && subscription.isAboutToPush(missingPosition))) {
      return;
    }
    gapReader
        .startStep(missingPosition)
        .whenComplete(
            (ignored, failure) -> {
              if (failure != null) {
                readResult.completeExceptionally(failure);
              } else {
                deliverEntries();
              }
            });
  }

  /**
   * Checks the subscription and starts a probe, now and then once per interval. A push restarts the
   * interval, since it shows that the voter had not stopped.
   */
  @SuppressWarnings("FutureReturnValueIgnored")
  public void startProbes() {
    if (isClosed) {
      return;
    }
    long nowNanos = scheduler.getMonotonicNanos();
    long delayNanos = subscription == null ? 0 : subscription.computeProbeDelayNanos(nowNanos);
    if (delayNanos > 0) {
      scheduler.schedule(delayNanos, this::startProbes);
      return;
    }
    lastProbeNanos = nowNanos;
    scheduler.schedule(PROBE_INTERVAL_NANOS, this::startProbes);
    if (subscription != null && subscription.isBehind()) {
      subscription.getLink().penalize("it withholds the feed of bankId=" + bankId);
      unsubscribe();
    } else if (subscription != null && subscription.hasSkippedEntry) {
      // No penalty: a correct voter skips entries after a queue overflow or a snapshot.
      unsubscribe();
    }
    ensureSubscription();
    probe.finish();
    CallContext callContext = new CallContext(principal, ++probeCount);
    probe = callContext;
    reads
        .probeNewestEntry(callContext, list, buffer.getNextPosition())
        .whenComplete(
            (newest, failure) -> {
              callContext.finish();
              if (failure != null) {
                readResult.completeExceptionally(failure);
                return;
              }
              addProbedEntries(newest);
              ensureSubscription();
              deliverEntries();
            });
  }

  private void ensureSubscription() {
    ClusterSession session = router.findReadSession();
    if (subscription != null && !subscription.isUsable(session)) {
      unsubscribe();
    }
    if (isClosed || subscription != null || session == null || !session.isConfirmed()) {
      return;
    }
    ReplicaLink link = selectLink(session);
    if (link != null && link.equals(lastLink)) {
      spreadOffset++;
      link = selectLink(session);
    }
    if (link != null) {
      lastLink = link;
      subscription = new Subscription(session, link);
      subscription.start(
          principal.get(),
          ClientFrame.newBuilder().setSubscribe(Subscribe.newBuilder().setBankId(bankId)));
    }
  }

  /** Prefers the voter of the bank's requests, whose receipts then share packets with the feed. */
  private @Nullable ReplicaLink selectLink(ClusterSession session) {
    return session.getSelector().selectForRead(principal.get().getSpreadIndex() + spreadOffset, 0);
  }

  private void unsubscribe() {
    if (subscription != null) {
      subscription.close();
      subscription
          .getLink()
          .sendNotification(
              principal.get(),
              ClientFrame.newBuilder().setUnsubscribe(Unsubscribe.newBuilder().setBankId(bankId)));
      subscription = null;
    }
  }

  public void close() {
    isClosed = true;
    gapReader.close();
    probe.finish();
    unsubscribe();
    readResult.completeExceptionally(
        new CallFailedException(ErrorCode.CONNECTION_CLOSED, "the feed is closed"));
  }

  private final class Subscription extends Attempt {
    final ClusterSession session;

    /** The newest position that was pushed, or known before the subscription began. */
    private long pushedPosition = probedPosition;

    /** What the probes had shown when the subscription last met its due position. */
    private long duePosition = Entry.NO_POSITION;

    private int overdueCount;
    private long lastPushedPosition = Entry.NO_POSITION;
    private long lastPushNanos;
    boolean hasSkippedEntry;

    Subscription(ClusterSession session, ReplicaLink link) {
      super(scheduler, link);
      this.session = session;
    }

    /** A draining voter is left while it still pushes, unless its replacement drains too. */
    boolean isUsable(@Nullable ClusterSession readSession) {
      if (!session.equals(readSession) || !getLink().isResponsive()) {
        return false;
      }
      ReplicaLink replacement = getLink().isDraining() ? selectLink(session) : null;
      return replacement == null || replacement.isDraining();
    }

    /** Returns how long the next probe may wait; at most 0 if there is a reason for it now. */
    long computeProbeDelayNanos(long nowNanos) {
      if (lastPushedPosition == Entry.NO_POSITION
          || hasSkippedEntry
          || pushedPosition < probedPosition
          || !isUsable(router.findReadSession())) {
        return 0;
      }
      return Math.min(
          PROBE_INTERVAL_NANOS - (nowNanos - lastPushNanos),
          MAX_PROBE_INTERVAL_NANOS - (nowNanos - lastProbeNanos));
    }

    /** Called once per probe. */
    boolean isBehind() {
      if (pushedPosition >= duePosition) {
        duePosition = probedPosition;
        overdueCount = 0;
        return false;
      }
      return !getLink().isPushingFeeds() || ++overdueCount >= MAX_BACKLOG_PROBE_COUNT;
    }

    boolean isAboutToPush(long position) {
      return position > pushedPosition && getLink().isPushingFeeds();
    }

    @Override
    public void onEntries(Receipt receipt) {
      lastPushNanos = scheduler.getMonotonicNanos();
      for (EntryReceipt entry : EntryReceipt.listEntries(receipt)) {
        long previousPosition = list.getPreviousPosition(entry);
        hasSkippedEntry |=
            lastPushedPosition != Entry.NO_POSITION && previousPosition > lastPushedPosition;
        lastPushedPosition = entry.getPosition();
        if (hasSkippedEntry) {
          buffer.recordPosition(entry.getPosition());
        } else {
          buffer.addEntry(entry);
        }
        pushedPosition = Math.max(pushedPosition, entry.getPosition());
      }
      deliverEntries();
    }

    @Override
    public void onFailure(Failure failure) {
      if (equals(subscription)) {
        unsubscribe();
        if (!Failures.isPermanent(failure)) {
          scheduler.schedule(Router.TICK_NANOS / 2, FeedReader.this::ensureSubscription);
        }
      }
    }
  }
}
