package io.kestrel.core.archive;

import io.kestrel.core.store.PositionRange;
import io.kestrel.ledger.CertifiedRuns;
import io.kestrel.ledger.RegionHistory;
import io.kestrel.protocol.command.ArchivedRange;
import org.jspecify.annotations.Nullable;

/** Decides which ranges a voter proposes and signs. Used on the execution stage. */
record RangePolicy(ArchiveContext context) {
  private static final long MAX_SEGMENT_COUNT = 64;

  @Nullable PositionRange findNextRange() {
    RegionHistory history = context.getHistory();
    long start = history.heldSize();
    long end = computeTargetSize();
    long minCount = 1;
    if (history.archive() != null) {
      end = Math.min(end, start + getMaxEntryCount());
      // A cut with a command commits later than others, so ranges are as long as the retention
      // allows.
      if (history.holdsDroppedPrefix()) {
        minCount = Math.clamp(history.settings().retainedEntryCount() / 4, 1, getMaxEntryCount());
      }
    }
    return end - start >= minCount ? new PositionRange(start, end) : null;
  }

  /**
   * A short range must nearly end the backlog. A liar could otherwise void each upload with one.
   */
  boolean acceptsRange(ArchivedRange range) {
    RegionHistory history = context.getHistory();
    long entryCount = range.end() - range.start();
    return history.acceptsRange(range)
        && range.end() == context.getSegmentRange(range.end()).start()
        && range.end() <= context.signer().ledger().getCertifiedRuns().getEnd()
        && (history.archive() == null || entryCount <= getMaxEntryCount())
        && (range.start() < history.heldSize()
            || entryCount >= getMaxEntryCount()
            || computeTargetSize() - range.end() <= getMaxEntryCount());
  }

  /** A region without an archive certifies only what it had dropped, or another has archived. */
  private long computeTargetSize() {
    RegionHistory history = context.getHistory();
    return history.archive() != null
        ? computeArchivableSize()
        : context.signer().ledger().getClusters().stream()
            .filter(cluster -> cluster.isListed() && cluster.getHistory().archive() != null)
            .mapToLong(cluster -> cluster.getHistory().heldSize())
            .reduce(context.getSegmentRange(history.droppedSize() - 1).end(), Math::max);
  }

  /** A range includes the final runs that end in it, so it waits for their certification. */
  private long computeArchivableSize() {
    CertifiedRuns certified = context.signer().ledger().getCertifiedRuns();
    long length = context.storage().idIndex().getFinalRangeEntryCount();
    long finalRunCount =
        certified.runs().stream().takeWhile(run -> run.end() - run.start() == length).count();
    return context
        .getSegmentRange(Math.min(certified.getEnd(), (finalRunCount + 1) * length - 1))
        .start();
  }

  private long getMaxEntryCount() {
    return MAX_SEGMENT_COUNT << context.getSegmentLevel();
  }
}
