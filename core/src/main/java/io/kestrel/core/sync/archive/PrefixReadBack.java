package io.kestrel.core.sync.archive;

import io.kestrel.ledger.Archive;
import io.kestrel.protocol.command.ArchivedRange;
import java.util.concurrent.TimeUnit;

/**
 * Verifies each archived range from a position up to the ledger's retention floor, at the store's
 * speed. It stays at a range until that passes. Used on the replica thread.
 */
final class PrefixReadBack {
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ArchiveContext context;
  private final ArchiveReader reader;
  private final long startLedgerSize;
  private long position;
  private long nextReadNanos = Long.MIN_VALUE;

  PrefixReadBack(ArchiveContext context, ArchiveReader reader, long firstPosition) {
    this.context = context;
    this.reader = reader;
    position = firstPosition;
    startLedgerSize = context.signer().ledger().getSize();
  }

  long getStartLedgerSize() {
    return startLedgerSize;
  }

  long countRemainingEntries() {
    return Math.max(0, context.getHistory().getRetentionFloor() - position);
  }

  void verifyNextRange() {
    Archive archive = context.getHistory().archive();
    ArchivedRange range = archive == null ? null : archive.findRange(position);
    if (archive == null
        || range == null
        || countRemainingEntries() == 0
        || context.getNowNanos() < nextReadNanos) {
      return;
    }
    nextReadNanos = Long.MAX_VALUE;
    new RangeVerifier(context, archive.location())
        .verifyRange(
            range,
            outcome -> {
              if (outcome.value() != null) {
                position = range.end();
                nextReadNanos = Long.MIN_VALUE;
                return;
              }
              nextReadNanos = context.getNowNanos() + RETRY_DELAY_NANOS;
              reader.recordSuspectPosition(range.start());
              context
                  .environment()
                  .diagnostics()
                  .recordRejection(
                      "archive_read_back_failed",
                      "start=%d blocks the release of a disk: %s",
                      range.start(),
                      outcome.problem());
            });
  }
}
