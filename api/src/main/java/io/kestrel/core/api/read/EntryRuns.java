package io.kestrel.core.api.read;

import io.kestrel.core.api.proof.ProofPage;
import io.kestrel.core.api.session.Permissions;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.EntryTask;
import io.kestrel.core.store.PositionRange;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.entry.EntryKind;
import io.kestrel.protocol.entry.EntryLayout;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Groups the entries of one page into runs of consecutive positions, each of which needs one proof.
 * The entries arrive in ascending or in descending order, and the runs keep that order.
 */
final class EntryRuns {
  /** A proof in a ledger of 2^32 entries. */
  private static final int ESTIMATED_PROOF_BYTES = 32 * Hash.SIZE;

  /** This many transfer entries are smaller than the proof that they save. */
  private static final int MAX_GAP_ENTRY_COUNT = 6;

  private static final class Run {
    final Deque<byte[]> entries = new ArrayDeque<>(1);
    long start;

    Run(long start) {
      this.start = start;
    }
  }

  private final EntryStore store;
  private final Permissions permissions;
  private final boolean mergesRanges;
  private final List<Run> runs = new ArrayList<>();
  private long lastPosition;
  private int remainingCount;
  private int entryBytes;

  /**
   * {@code maxCount} 0 stands for the page limit. Without {@code mergesRanges}, each entry is a
   * run.
   */
  EntryRuns(EntryStore store, Permissions permissions, int maxCount, boolean mergesRanges) {
    this.store = store;
    this.permissions = permissions;
    this.mergesRanges = mergesRanges;
    this.remainingCount = maxCount > 0 ? maxCount : Integer.MAX_VALUE;
  }

  boolean isFull() {
    return remainingCount == 0
        || entryBytes + runs.size() * ESTIMATED_PROOF_BYTES >= ProofPage.MAX_PAGE_BYTES;
  }

  /** Runs {@code collector}, and ends the page early if it needs many reads of an archive. */
  void collectEntries(Runnable collector) {
    try {
      collector.run();
    } catch (EntryTask.PageRequired exception) {
      if (runs.isEmpty() || !EntryTask.hasFetchedManyPages()) {
        throw exception;
      }
    }
  }

  void addEntry(long position, byte[] entry) {
    List<byte[]> gap = mergesRanges && !runs.isEmpty() ? readGap(position) : null;
    if (gap == null) {
      runs.add(new Run(position));
      gap = List.of();
    }
    Run run = runs.getLast();
    if (position < run.start) {
      run.start = position;
      gap.reversed().forEach(run.entries::addFirst);
      run.entries.addFirst(entry);
    } else {
      run.entries.addAll(gap);
      run.entries.addLast(entry);
    }
    for (byte[] gapEntry : gap) {
      entryBytes += gapEntry.length;
    }
    entryBytes += entry.length;
    lastPosition = position;
    remainingCount--;
  }

  void addToPage(ProofPage page, long callId) {
    runs.forEach(run -> page.addRange(callId, run.start, List.copyOf(run.entries)));
  }

  /**
   * Returns the entries between the last one and {@code position}, or null unless they are a few
   * transfers that the session may read.
   */
  private @Nullable List<byte[]> readGap(long position) {
    long start = Math.min(position, lastPosition) + 1;
    long end = Math.max(position, lastPosition);
    if (start == end) {
      return List.of();
    }
    if (end - start > MAX_GAP_ENTRY_COUNT) {
      return null;
    }
    List<byte[]> gap = store.readEntries(new PositionRange(start, end), ESTIMATED_PROOF_BYTES);
    for (byte[] entry : gap) {
      if (EntryLayout.getKind(entry) != EntryKind.TRANSFER || !permissions.mayReadEntry(entry)) {
        return null;
      }
    }
    return gap.size() == end - start ? gap : null;
  }
}
