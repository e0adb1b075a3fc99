package io.kestrel.client.internal.feed;

import io.kestrel.client.EntryReceipt;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.internal.read.EntryList;
import io.kestrel.client.internal.read.LinkedPage;
import io.kestrel.client.internal.read.RangeReceipt;
import io.kestrel.protocol.entry.Entry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Puts the entries of a bank's feed in order, and releases one only when its link shows that none
 * is missing before it.
 *
 * <p>When it is full it keeps the oldest entries, and one position per backward page, from which
 * the rest can be read again.
 */
public final class FeedBuffer {
  public static final int MAX_ENTRY_COUNT = 16_384;

  /** Limits the ranges that the entries retain. One entry has up to 35 KB. */
  static final int MAX_RETAINED_BYTES = 16 << 20;

  private record Item(TransferReceipt receipt, long previousPosition) {}

  private final EntryList list;
  private final TreeMap<Long, Item> items = new TreeMap<>();
  private final TreeSet<Long> pageStarts = new TreeSet<>();
  private final Map<RangeReceipt, Integer> itemCountByRange = new HashMap<>();
  private long retainedBytes;
  private long nextPosition;
  private long newestPosition = Entry.NO_POSITION;

  public FeedBuffer(EntryList list, long firstPosition) {
    this.list = list;
    this.nextPosition = firstPosition;
  }

  long getNextPosition() {
    return nextPosition;
  }

  /** Adds a proved entry, or throws VerificationException if it is not in the feed. */
  public void addEntry(EntryReceipt entry) {
    long previousPosition = list.getPreviousPosition(entry);
    recordPosition(entry.getPosition());
    if (entry.getPosition() >= nextPosition
        && items.putIfAbsent(
                entry.getPosition(), new Item((TransferReceipt) entry, previousPosition))
            == null) {
      retainRange(entry.getSharedRange());
      while (items.size() > MAX_ENTRY_COUNT
          || (retainedBytes > MAX_RETAINED_BYTES && items.size() > 1)) {
        releaseRange(items.pollLastEntry().getValue().receipt.getSharedRange());
      }
    }
  }

  /** Records that the feed has a proved entry at {@code position}, without retaining it. */
  void recordPosition(long position) {
    newestPosition = Math.max(newestPosition, position);
  }

  private void retainRange(RangeReceipt range) {
    if (itemCountByRange.merge(range, 1, Integer::sum) == 1) {
      retainedBytes += range.sumEntryBytes();
    }
  }

  private void releaseRange(RangeReceipt range) {
    if (itemCountByRange.merge(range, -1, Integer::sum) == 0) {
      itemCountByRange.remove(range);
      retainedBytes -= range.sumEntryBytes();
    }
  }

  /** Adds a page that was read backward to close a gap. */
  void addPage(LinkedPage page) {
    pageStarts.add(page.entries().get(0).getPosition());
    page.entries().forEach(this::addEntry);
  }

  /** Removes and returns the entries that continue the feed, oldest first. */
  public List<TransferReceipt> takeEntries() {
    List<TransferReceipt> entries = new ArrayList<>();
    while (!items.isEmpty() && items.firstEntry().getValue().previousPosition < nextPosition) {
      TransferReceipt receipt = items.pollFirstEntry().getValue().receipt;
      entries.add(receipt);
      releaseRange(receipt.getSharedRange());
      nextPosition = receipt.getPosition() + 1;
    }
    pageStarts.headSet(nextPosition).clear();
    RangeReceipt.detachSparseEntries(entries);
    return entries;
  }

  /**
   * Returns the lowest known position of a missing entry, or {@link Entry#NO_POSITION}. Requires
   * that {@link #takeEntries} has just returned none.
   */
  public long findMissingPosition() {
    long position =
        items.isEmpty() ? newestPosition : items.firstEntry().getValue().previousPosition;
    if (!pageStarts.isEmpty()) {
      position = Math.min(position, pageStarts.first());
    }
    return position >= nextPosition ? position : Entry.NO_POSITION;
  }
}
