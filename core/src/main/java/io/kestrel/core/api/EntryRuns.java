package io.kestrel.core.api;

import io.kestrel.protocol.crypto.Hash;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Groups the entries of one page into runs of consecutive positions, each of which needs one proof.
 * The entries arrive in ascending or in descending order, and the runs keep that order.
 */
final class EntryRuns {
  /** A proof in a ledger of 2^32 entries. */
  private static final int ESTIMATED_PROOF_BYTES = 32 * Hash.SIZE;

  private static final class Run {
    final Deque<byte[]> entries = new ArrayDeque<>(1);
    long start;

    Run(long start) {
      this.start = start;
    }
  }

  private final List<Run> runs = new ArrayList<>();
  private final boolean mergesRanges;
  private int remainingCount;
  private int entryBytes;

  /**
   * {@code maxCount} 0 stands for the page limit. Without {@code mergesRanges}, each entry is a
   * run.
   */
  EntryRuns(int maxCount, boolean mergesRanges) {
    this.mergesRanges = mergesRanges;
    this.remainingCount = maxCount > 0 ? maxCount : Integer.MAX_VALUE;
  }

  boolean isFull() {
    return remainingCount == 0
        || entryBytes + runs.size() * ESTIMATED_PROOF_BYTES >= ProofPage.MAX_PAGE_BYTES;
  }

  void addEntry(long position, byte[] entry) {
    remainingCount--;
    entryBytes += entry.length;
    Run run = runs.isEmpty() || !mergesRanges ? null : runs.getLast();
    if (run != null && position == run.start - 1) {
      run.start = position;
      run.entries.addFirst(entry);
      return;
    }
    if (run == null || position != run.start + run.entries.size()) {
      run = new Run(position);
      runs.add(run);
    }
    run.entries.addLast(entry);
  }

  void addToPage(ProofPage page, long callId) {
    runs.forEach(run -> page.addRange(callId, run.start, List.copyOf(run.entries)));
  }
}
