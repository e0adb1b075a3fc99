package io.kestrel.core.api.session;

import io.kestrel.core.api.call.Failures;
import io.kestrel.core.api.call.Outbox;
import io.kestrel.core.api.call.ReadQuota;
import io.kestrel.core.api.checkpoint.CheckpointCertifier;
import io.kestrel.core.api.proof.ProofQueue;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.EntryStore;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.ProvenEntries;
import io.kestrel.protocol.api.ServerFrame;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/** The state of one client stream. {@code CallRouter} gives its frames their meaning. */
public final class ClientSession {
  static final int MAX_UNAUTHENTICATED_TICKS = 240;

  /** A small bank's entries of one cut. They then leave in one packet with its receipts. */
  private static final int MAX_INLINE_FEED_ENTRY_COUNT = 8;

  public final Outbox outbox;
  public final SessionCredentials credentials;
  public final ReadQueue reads;

  /** The receipts of transfers that execute while their Submit is open. */
  public final ProofQueue newReceipts;

  /** The receipts of retries, which may need the disk and so must not delay the new ones. */
  private final ProofQueue earlierReceipts;

  /** The receipts of retries below the retention floor, which must delay no others. */
  private final ProofQueue archivedReceipts;

  public final ProofQueue feed;

  private final EntryStore store;
  private int unauthenticatedTicks;
  private long intervalStartTick;
  private int intervalTicks;
  private long lastFrameNanos;
  private long pauseEndNanos = Long.MIN_VALUE;
  private boolean expectsEntries;

  /** {@code onRangeQueued} is told whenever an empty queue of proofs gets a range. */
  public ClientSession(
      Outbox outbox,
      SessionCredentials credentials,
      CheckpointCertifier certifier,
      EntryStore store,
      Consumer<ClientSession> onRangeQueued,
      Environment environment) {
    this.outbox = outbox;
    this.credentials = credentials;
    this.store = store;
    this.reads = new ReadQueue(outbox);
    Function<ProvenEntries, ServerFrame.Builder> receiptFrame =
        entries -> ServerFrame.newBuilder().setReceipts(entries);
    Function<ProvenEntries, ServerFrame.Builder> feedFrame =
        entries -> ServerFrame.newBuilder().setFeed(entries);
    ProofQueue.Context context =
        new ProofQueue.Context(
            outbox, certifier, store, environment.scheduler(), () -> onRangeQueued.accept(this));
    // A client can ask for these any number of times, or delay its receipts until each needs a
    // block from the disk, so they take its holder's turns at a worker.
    ProofQueue.Prover chargedProver =
        (_, _, work) -> {
          Principal holder = credentials.findHolder();
          if (holder == null) {
            environment
                .workers()
                .submit(Workers.Pool.CLIENT_READS, work, result -> result.delivery().run());
          } else {
            holder.pushes.addTask(outbox, work);
          }
        };
    this.newReceipts =
        new ProofQueue(context, receiptFrame, proveInline(Long.MAX_VALUE, chargedProver));
    this.earlierReceipts = new ProofQueue(context, receiptFrame, chargedProver);
    this.archivedReceipts = new ProofQueue(context, receiptFrame, chargedProver);
    this.feed =
        new ProofQueue(context, feedFrame, proveInline(MAX_INLINE_FEED_ENTRY_COUNT, chargedProver));
  }

  /** Recent entries are in memory, and a hand-off would cost more than a few of their proofs. */
  private static ProofQueue.Prover proveInline(long maxEntryCount, ProofQueue.Prover fallback) {
    return (isRecent, entryCount, work) -> {
      if (isRecent && entryCount <= maxEntryCount) {
        work.get().delivery().run();
      } else {
        fallback.runStep(isRecent, entryCount, work);
      }
    };
  }

  /** Queues the receipt of a retry, and returns false if its queue is full. */
  public boolean addEarlierReceipt(long callId, long position, long archiveDeadlineNanos) {
    return position < store.getDroppedSize()
        ? archivedReceipts.add(callId, position, archiveDeadlineNanos)
        : earlierReceipts.add(callId, position);
  }

  public void resumeEarlierReceipts() {
    earlierReceipts.resume();
    archivedReceipts.resume();
  }

  public int getUnsentRangeCount() {
    return newReceipts.getRangeCount()
        + earlierReceipts.getRangeCount()
        + archivedReceipts.getRangeCount()
        + feed.getRangeCount();
  }

  /** Notes that the client has sent a frame. */
  public void recordFrame(ClientFrame frame, long nowNanos) {
    lastFrameNanos = nowNanos;
    expectsEntries |= frame.hasSubmit() || frame.hasSubscribe();
  }

  /** Returns whether the client has ever submitted or subscribed in this session. */
  public boolean expectsEntries() {
    return expectsEntries;
  }

  /** Returns the time since the client's last frame. The session must be authenticated. */
  public long getSilenceNanos(long nowNanos) {
    return nowNanos - lastFrameNanos;
  }

  /** Makes the transport read no further calls before {@code endNanos}. */
  public void pauseReadingUntil(long endNanos) {
    pauseEndNanos = endNanos;
  }

  public long getPauseNanos(long nowNanos) {
    return Math.max(pauseEndNanos, nowNanos) - nowNanos;
  }

  public String getHolderName() {
    Principal holder = credentials.findHolder();
    return holder == null ? HolderTable.ANONYMOUS : holder.getName();
  }

  /** Ends the reads of principals that the session no longer has. */
  public void failOrphanedReads() {
    Set<ReadQuota> quotas = new HashSet<>();
    for (Principal principal : getPermissions().principals()) {
      quotas.add(principal.ownReads);
      quotas.add(principal.sharedReads);
    }
    reads.failReads(
        quota -> !quotas.contains(quota),
        Failures.create(
            ErrorCode.UNAUTHENTICATED, "the key that this read was charged to is revoked"));
  }

  public Permissions getPermissions() {
    return credentials.getPermissions();
  }

  public int getIntervalTicks() {
    return intervalTicks;
  }

  public void onWritable() {
    outbox.onWritable();
    resumeQueues();
  }

  /** Returns the tick that ends the interval which the last state announced. */
  public long getDueTick() {
    return intervalStartTick + intervalTicks;
  }

  /** Applies the timeouts to the ticks that have elapsed, and starts the next interval. */
  public void startInterval(long tick, int tickCount) {
    int elapsedTicks = intervalTicks == 0 ? 0 : (int) (tick - intervalStartTick);
    intervalStartTick = tick;
    intervalTicks = tickCount;
    outbox.onTicks(elapsedTicks, credentials::hasActivePrincipal);
    resumeQueues();
    unauthenticatedTicks = credentials.isEmpty() ? unauthenticatedTicks + elapsedTicks : 0;

    if (unauthenticatedTicks > MAX_UNAUTHENTICATED_TICKS) {
      outbox.closeWithFailure(
          ErrorCode.UNAUTHENTICATED, "the session has had no valid principal for 60 s");
    }
  }

  private void resumeQueues() {
    newReceipts.resume();
    resumeEarlierReceipts();
    feed.resume();
    reads.resume();
  }
}
