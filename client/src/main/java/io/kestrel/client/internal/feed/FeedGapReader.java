package io.kestrel.client.internal.feed;

import io.kestrel.client.EntryReceipt;
import io.kestrel.client.Verified;
import io.kestrel.client.internal.read.EntryList;
import io.kestrel.client.internal.read.LedgerReads;
import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.FailoverCall;
import io.kestrel.client.internal.session.Principal;
import io.kestrel.protocol.receipt.FeedScan;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the entries that a {@link FeedBuffer} lacks, one step at a time. Runs on the connection's
 * thread.
 *
 * <p>A forward scan costs in proportion to the ledger's entries, but its calls are concurrent and
 * its results can be delivered at once. A backward page costs in proportion to the bank's entries,
 * but each needs the previous one. So scans continue while they find more entries than a backward
 * page would, and otherwise the two get equal time. An entry that a scan omits shows as a broken
 * link, and is read backward, where an omission fails verification. Positions are scanned again
 * only with shorter scans, after large entries have filled an answer.
 *
 * <p>A step's size follows the link, since a call that takes longer than the failover timeout is
 * answered more than once.
 */
final class FeedGapReader {
  private static final int MIN_STEP_POSITION_COUNT = 32;
  private static final int FIRST_STEP_POSITION_COUNT = 512;

  /** An entry with its own proof has about the size of this many consecutive ones. */
  private static final int POSITIONS_PER_BACKWARD_ENTRY = 8;

  /** With their proofs, entries of this size may have ended an answer early. */
  private static final int LARGE_SCAN_BYTES = FeedScan.MAX_ANSWER_BYTES / 2;

  /** This many of the largest entries are below {@link #LARGE_SCAN_BYTES}. */
  private static final int MIN_POSITIONS_PER_SCAN = 8;

  private record ScanSize(int entryCount, int entryBytes) {}

  /** About the number of entries in a backward page, which has one proof for each. */
  private static final int MIN_SCAN_STEP_ENTRY_COUNT = 256;

  private final Scheduler scheduler;
  private final LedgerReads reads;
  private final Supplier<Principal> principal;
  private final EntryList.Bank list;
  private final FeedBuffer buffer;
  private final Runnable onEntriesAdded;
  private final AtomicInteger completedStepCount = new AtomicInteger();

  private @Nullable CallContext stepContext;
  private int stepCount;
  private long scanEndPosition;
  private boolean isScanPreferred;

  /** The last backward page's duration, less that of the scans since. */
  private long scanBudgetNanos;

  private int stepPositionCount = FIRST_STEP_POSITION_COUNT;
  private int positionsPerScan = FeedScan.MAX_POSITION_COUNT;

  FeedGapReader(
      Scheduler scheduler,
      LedgerReads reads,
      Supplier<Principal> principal,
      EntryList.Bank list,
      FeedBuffer buffer,
      Runnable onEntriesAdded) {
    this.scheduler = scheduler;
    this.reads = reads;
    this.principal = principal;
    this.list = list;
    this.buffer = buffer;
    this.onEntriesAdded = onEntriesAdded;
  }

  int getCompletedStepCount() {
    return completedStepCount.get();
  }

  boolean isStepActive() {
    return stepContext != null && !stepContext.isFinished();
  }

  /**
   * Reads part of the gap that ends at {@code missingPosition}. A step outlasts the application's
   * timeout, so a short timeout repeats no work. Each uses the next voter, so a slow one delays
   * only its share of the steps.
   */
  CompletableFuture<Void> startStep(long missingPosition) {
    CallContext callContext = new CallContext(principal, stepCount++);
    stepContext = callContext;
    long startPosition = Math.max(scanEndPosition, buffer.getNextPosition());
    long startNanos = scheduler.getMonotonicNanos();
    boolean isScan = (isScanPreferred || scanBudgetNanos > 0) && startPosition <= missingPosition;
    CompletableFuture<Void> step =
        isScan
            ? scanForward(callContext, startPosition, missingPosition)
            : readBackward(callContext, missingPosition);
    return step.thenRun(() -> recordStep(isScan, scheduler.getMonotonicNanos() - startNanos))
        .thenRun(completedStepCount::incrementAndGet)
        .whenComplete((ignored, failure) -> callContext.finish());
  }

  private void recordStep(boolean isScan, long durationNanos) {
    scanBudgetNanos = isScan ? scanBudgetNanos - durationNanos : durationNanos;
    // A sparse scan is fast on any link, and the next one may find dense entries.
    if (isScanPreferred || durationNanos >= FailoverCall.READ_TIMEOUT_NANOS) {
      resizeSteps(durationNanos);
    }
  }

  /** All entries of a step must fit the buffer. */
  private void resizeSteps(long durationNanos) {
    stepPositionCount =
        durationNanos < FailoverCall.READ_TIMEOUT_NANOS
            ? Math.min(2 * stepPositionCount, FeedBuffer.MAX_ENTRY_COUNT)
            : Math.max(stepPositionCount / 2, MIN_STEP_POSITION_COUNT);
  }

  void close() {
    if (stepContext != null) {
      stepContext.finish();
    }
  }

  private CompletableFuture<Void> scanForward(
      CallContext callContext, long startPosition, long missingPosition) {
    scanEndPosition = Math.min(startPosition + stepPositionCount, missingPosition + 1);
    List<CompletableFuture<ScanSize>> scans = new ArrayList<>();
    for (long position = startPosition; position < scanEndPosition; position += positionsPerScan) {
      int positionCount = (int) Math.min(positionsPerScan, scanEndPosition - position);
      scans.add(
          reads.scanFeed(callContext, list, position, positionCount).thenApply(this::addScan));
    }
    return CompletableFuture.allOf(scans.toArray(CompletableFuture<?>[]::new))
        .thenRun(() -> planNextStep(scans.stream().map(CompletableFuture::join).toList()));
  }

  private void planNextStep(List<ScanSize> scans) {
    int maxEntryBytes = scans.stream().mapToInt(ScanSize::entryBytes).max().orElse(0);
    boolean hasRoom = maxEntryBytes < LARGE_SCAN_BYTES / 2;
    isScanPreferred =
        !hasRoom
            || scans.stream().mapToInt(ScanSize::entryCount).sum()
                >= Math.min(
                    MIN_SCAN_STEP_ENTRY_COUNT, Math.min(positionsPerScan, getBackwardEntryCount()));
    if (hasRoom) {
      positionsPerScan = Math.min(2 * positionsPerScan, FeedScan.MAX_POSITION_COUNT);
    } else if (maxEntryBytes >= LARGE_SCAN_BYTES && positionsPerScan > MIN_POSITIONS_PER_SCAN) {
      positionsPerScan = Math.max(positionsPerScan / 8, MIN_POSITIONS_PER_SCAN);
      scanEndPosition = 0;
    }
  }

  private ScanSize addScan(Verified<List<EntryReceipt>> scan) {
    scan.value().forEach(buffer::addEntry);
    onEntriesAdded.run();
    return new ScanSize(
        scan.value().size(),
        scan.value().stream().mapToInt(entry -> entry.getEntryBytes().length).sum());
  }

  private int getBackwardEntryCount() {
    return stepPositionCount / POSITIONS_PER_BACKWARD_ENTRY;
  }

  private CompletableFuture<Void> readBackward(CallContext callContext, long missingPosition) {
    return reads
        .readLinkedPage(
            callContext, list, missingPosition, buffer.getNextPosition(), getBackwardEntryCount())
        .thenAccept(
            page -> {
              buffer.addPage(page.value());
              isScanPreferred = true;
            });
  }
}
