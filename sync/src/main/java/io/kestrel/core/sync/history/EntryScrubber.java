package io.kestrel.core.sync.history;

import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.RangeSet;
import java.util.concurrent.TimeUnit;

/**
 * Reads all stored entries in a cycle, so that damage is found while peers still have intact
 * copies. The store turns a failed read into a missing range, which {@link EntryBackfill} fetches.
 * Used on the execution stage; reads run on a worker.
 */
public final class EntryScrubber {
  /** 1 MiB every 4 s covers 500 GB in 22 days. */
  private static final int STEP_BYTES = 1 << 20;

  private static final long STEP_DELAY_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final EntryStore entries;
  private final RangeSet missingPositions;
  private final Environment environment;

  /** {@code missingPositions} is the backfill's live set. The scrub pauses until it is empty. */
  public EntryScrubber(EntryStore entries, RangeSet missingPositions, Environment environment) {
    this.entries = entries;
    this.missingPositions = missingPositions;
    this.environment = environment;
  }

  /** Starts at a random position, so that frequent restarts leave no part unread. */
  public void start() {
    scheduleStep(
        environment.random().nextLong(entries.getSize() + 1 - entries.getRetentionFloor())
            + entries.getRetentionFloor());
  }

  private void scheduleStep(long position) {
    environment.scheduler().schedule(STEP_DELAY_NANOS, () -> runStep(position));
  }

  private void runStep(long position) {
    long size = entries.getSize();
    if (size == 0 || !missingPositions.isEmpty()) {
      scheduleStep(position);
      return;
    }

    environment
        .workers()
        .submit(
            Workers.Pool.MAINTENANCE,
            () ->
                entries.scrubEntries(
                    Math.max(entries.getRetentionFloor(), position < size ? position : 0),
                    STEP_BYTES),
            // At the end it wraps at once: a growing ledger would otherwise keep it there.
            end -> scheduleStep(end < size ? end : 0));
  }
}
