package io.kestrel.core.sync.history;

import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.EntryStore;

/**
 * Finds the truncated files of entries after a start, at which the store only lists them. {@link
 * EntryScrubber} needs weeks for a long history. Used on the execution stage; reads run on a
 * worker.
 */
public final class SegmentEndCheck {
  /** Other maintenance tasks wait for one step at most. */
  private static final int STEP_FILE_COUNT = 256;

  private final EntryStore entries;
  private final EntryBackfill backfill;
  private final Workers workers;
  private boolean hasEnded;

  public SegmentEndCheck(EntryStore entries, EntryBackfill backfill, Workers workers) {
    this.entries = entries;
    this.backfill = backfill;
    this.workers = workers;
  }

  public void start() {
    runStep(0);
  }

  /** Returns whether the backfill knows of every file that was truncated before the start. */
  public boolean hasEnded() {
    return hasEnded;
  }

  private void runStep(long position) {
    workers.submit(
        Workers.Pool.MAINTENANCE,
        () -> entries.checkFileEnds(position, STEP_FILE_COUNT),
        nextPosition -> {
          if (nextPosition > position) {
            runStep(nextPosition);
          } else {
            backfill.reloadMissingRanges();
            hasEnded = true;
          }
        });
  }
}
