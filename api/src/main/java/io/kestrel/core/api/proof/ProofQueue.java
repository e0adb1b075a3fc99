package io.kestrel.core.api.proof;

import io.kestrel.core.api.call.CallException;
import io.kestrel.core.api.call.Failures;
import io.kestrel.core.api.call.Outbox;
import io.kestrel.core.api.call.WorkerQueue;
import io.kestrel.core.api.checkpoint.CheckpointCertifier;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.EntryTask;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.ProvenEntries;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Executed entries that wait for a certified checkpoint and a writable session. Everything that one
 * checkpoint covers leaves in one frame, in the order added.
 */
public final class ProofQueue {
  static final int MAX_RANGE_COUNT = 131_072;

  /** One step runs per turn of the event loop, so these bound how fast a backlog drains. */
  private static final int MAX_STEP_PAGE_COUNT = 4;

  private static final int MAX_STEP_RANGE_COUNT = 2048;

  private static final long NO_DEADLINE = Long.MAX_VALUE;

  /** By default, the SDK waits this long after a request has expired. */
  private static final long EXPIRY_GRACE_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** The requests of one burst expire within this time of each other. */
  private static final long NEWER_CALL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** What the queues of one session share. */
  public record Context(
      Outbox outbox,
      CheckpointCertifier certifier,
      EntryStore store,
      Scheduler scheduler,
      Runnable onFirstRange) {}

  /** Chooses the thread of a step, and delivers its result on the API's thread. */
  public interface Prover {
    /** Proves up to {@code entryCount} entries, which are in memory if {@code isRecent}. */
    void runStep(boolean isRecent, long entryCount, Supplier<WorkerQueue.Result> work);
  }

  private record PendingRange(long callId, long start, long end, long deadlineNanos) {}

  /** The frame for a prefix of the queue; {@code failure} concerns the range after that prefix. */
  private record ProvenPage(ProvenEntries entries, long entryCount, @Nullable Failure failure) {}

  private final Outbox outbox;
  private final Function<ProvenEntries, ServerFrame.Builder> frameFactory;
  private final CheckpointCertifier certifier;
  private final EntryStore store;
  private final Scheduler scheduler;
  private final Runnable onFirstRange;
  private final Prover prover;
  private final Deque<PendingRange> ranges = new ArrayDeque<>();

  /** Whether a wait, a worker or a scheduled task is going to call {@link #continueDelivery}. */
  private boolean busy;

  public ProofQueue(
      Context context, Function<ProvenEntries, ServerFrame.Builder> frameFactory, Prover prover) {
    this.outbox = context.outbox();
    this.certifier = context.certifier();
    this.store = context.store();
    this.scheduler = context.scheduler();
    this.onFirstRange = context.onFirstRange();
    this.frameFactory = frameFactory;
    this.prover = prover;
  }

  public int getRangeCount() {
    return ranges.size();
  }

  /** Adds an executed position, to be sent after {@link #resume}. Returns false if full. */
  public boolean add(long callId, long position) {
    return add(callId, position, NO_DEADLINE);
  }

  /** Does the same for a call that may fail as expired after {@code deadlineNanos}. */
  public boolean add(long callId, long position, long deadlineNanos) {
    PendingRange last = ranges.peekLast();
    if (last == null) {
      onFirstRange.run();
    } else if (last.callId() == callId && last.end() == position) {
      ranges.removeLast();
      ranges.addLast(new PendingRange(callId, last.start(), position + 1, deadlineNanos));
      return true;
    }
    return ranges.size() < MAX_RANGE_COUNT
        && ranges.add(new PendingRange(callId, position, position + 1, deadlineNanos));
  }

  public void resume() {
    if (!busy && !ranges.isEmpty() && outbox.isWritable()) {
      busy = true;
      certifier.expectDemand();
      var _ = certifier.awaitCheckpoint(ranges.getFirst().start() + 1, this::proveCoveredRanges);
    }
  }

  private void proveCoveredRanges(Certified<Checkpoint> checkpoint) {
    if (outbox.isClosed()) {
      return;
    }
    failExpiredCalls();
    long ledgerSize = checkpoint.statement().size();
    if (!startsBelow(ranges, ledgerSize)) {
      continueDelivery();
      return;
    }
    long firstRecentPosition = store.getFirstRecentPosition();
    Deque<PendingRange> covered = new ArrayDeque<>();
    boolean recent = true;
    long entryCount = 0;
    for (PendingRange range : ranges) {
      if (range.start() >= ledgerSize || covered.size() == MAX_STEP_RANGE_COUNT) {
        break;
      }
      covered.add(range);
      entryCount += range.end() - range.start();
      recent &= range.start() >= firstRecentPosition;
    }
    prover.runStep(
        recent,
        entryCount,
        () -> {
          List<ProvenPage> pages = provePages(checkpoint, new ArrayDeque<>(covered));
          return new WorkerQueue.Result(
              pages.stream().mapToInt(page -> page.entries().getSerializedSize()).sum(),
              () -> sendPages(checkpoint.statement(), pages));
        });
  }

  /** Runs between steps, since a step's result refers to the head of the queue. */
  private void failExpiredCalls() {
    Set<Long> callIds = new LinkedHashSet<>();
    while (!ranges.isEmpty() && isAbandoned(ranges.getFirst())) {
      callIds.add(ranges.removeFirst().callId());
    }
    for (long callId : callIds) {
      outbox.sendFailure(
          callId,
          Failures.create(
              ErrorCode.EXPIRED,
              "the request expired while its recorded IDs waited for the archive; look up its"
                  + " IDs"));
    }
  }

  /** A client still uses the receipts of an expired request, so they yield only to newer ones. */
  private boolean isAbandoned(PendingRange range) {
    long nowNanos = scheduler.getMonotonicNanos();
    boolean delaysNewerCall = ranges.getLast().deadlineNanos() > nowNanos + NEWER_CALL_NANOS;
    return range.deadlineNanos() < nowNanos - (delaysNewerCall ? 0 : EXPIRY_GRACE_NANOS);
  }

  /** Runs on any thread, and consumes {@code covered}. Only the last page can have a failure. */
  private List<ProvenPage> provePages(
      Certified<Checkpoint> checkpoint, Deque<PendingRange> covered) {
    List<ProvenPage> pages = new ArrayList<>();
    while (pages.size() < MAX_STEP_PAGE_COUNT
        && startsBelow(covered, checkpoint.statement().size())) {
      ProvenPage page = provePage(checkpoint, covered, /* isFirst= */ pages.isEmpty());
      pages.add(page);
      if (page.failure() != null || page.entryCount() == 0) {
        break;
      }
      removeEntries(covered, page.entryCount());
    }
    return pages;
  }

  /** Stops inside a range when the page or the checkpoint ends there. */
  private ProvenPage provePage(
      Certified<Checkpoint> checkpoint, Deque<PendingRange> covered, boolean isFirst) {
    ProofPage page = new ProofPage(store, checkpoint);
    long entryCount = 0;
    try {
      for (PendingRange range : covered) {
        List<byte[]> entries = page.readRange(range.start(), range.end() - range.start());
        page.addRange(range.callId(), range.start(), entries);
        entryCount += entries.size();
        if (page.isFull() || range.start() + entries.size() < range.end()) {
          break;
        }
      }
    } catch (CallException exception) {
      return new ProvenPage(page.build(), entryCount, exception.getFailure());
    } catch (EntryTask.PageRequired exception) {
      // What is proved leaves now, so a repetition proves nothing twice.
      if (isFirst && entryCount == 0) {
        throw exception;
      }
    }
    return new ProvenPage(page.build(), entryCount, null);
  }

  private void sendPages(Checkpoint checkpoint, List<ProvenPage> pages) {
    for (ProvenPage page : pages) {
      // If the epoch ended while a worker ran, the same ranges are proved again.
      if (!certifier.isCurrentEpoch(checkpoint.epoch())) {
        break;
      }
      if (page.entryCount() > 0) {
        outbox.send(frameFactory.apply(page.entries()));
        removeEntries(ranges, page.entryCount());
      }
      if (page.failure() != null) {
        outbox.sendFailure(ranges.removeFirst().callId(), page.failure());
      }
    }
    if (startsBelow(ranges, checkpoint.size())) {
      // A backlog yields to other sessions between steps.
      var _ = scheduler.schedule(0, this::continueDelivery);
    } else {
      continueDelivery();
    }
  }

  private void continueDelivery() {
    busy = false;
    resume();
  }

  private static boolean startsBelow(Deque<PendingRange> ranges, long ledgerSize) {
    return !ranges.isEmpty() && ranges.getFirst().start() < ledgerSize;
  }

  private static void removeEntries(Deque<PendingRange> ranges, long entryCount) {
    long remainingCount = entryCount;
    while (remainingCount > 0) {
      PendingRange range = ranges.removeFirst();
      long start = range.start() + remainingCount;
      if (start < range.end()) {
        ranges.addFirst(
            new PendingRange(range.callId(), start, range.end(), range.deadlineNanos()));
      }
      remainingCount -= range.end() - range.start();
    }
  }
}
