package io.kestrel.core.archive;

import io.kestrel.ledger.Archive;
import io.kestrel.protocol.command.ArchivedRange;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Verifies archived ranges one at a time, at the store's speed. Used on the execution stage. */
final class PrefixReadBack {
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ArchiveContext context;
  private final ArchiveReader reader;
  private long nextReadNanos = Long.MIN_VALUE;

  PrefixReadBack(ArchiveContext context, ArchiveReader reader) {
    this.context = context;
    this.reader = reader;
  }

  /** Reads the range with {@code position}, unless a read is running or has just failed. */
  void verifyRange(long position, Consumer<ArchivedRange> onIntact) {
    Archive archive = context.getHistory().archive();
    ArchivedRange range = archive == null ? null : archive.findRange(position);
    if (archive == null || range == null || context.getNowNanos() < nextReadNanos) {
      return;
    }
    nextReadNanos = Long.MAX_VALUE;
    new RangeVerifier(context, archive.location())
        .verifyRange(
            range,
            outcome -> {
              if (outcome.value() != null) {
                nextReadNanos = Long.MIN_VALUE;
                onIntact.accept(range);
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
