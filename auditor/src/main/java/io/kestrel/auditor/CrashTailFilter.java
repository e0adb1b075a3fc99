package io.kestrel.auditor;

import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.RequestSignature;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.storage.entries.SegmentScanner;
import java.util.ArrayList;
import java.util.List;

/**
 * Ends a replica's entries at the last whole request, with its legs and credit copies. Above its
 * newest snapshot, a crash may cut them anywhere, and the log holds the rest.
 */
final class CrashTailFilter implements SegmentScanner.EntryVisitor {
  private final long snapshotSize;
  private final long outputStart;
  private final SegmentScanner.EntryVisitor output;
  private final List<byte[]> requestEntries = new ArrayList<>();
  private int missingEntryCount;

  /** Passes on no entry below {@code outputStart}. */
  CrashTailFilter(long snapshotSize, long outputStart, SegmentScanner.EntryVisitor output) {
    this.outputStart = outputStart;
    this.snapshotSize = snapshotSize;
    this.output = output;
  }

  /** Returns how many of the visited entries belong to an incomplete request. */
  int getWithheldCount() {
    return requestEntries.size();
  }

  @Override
  public void visitEntry(long position, byte[] entry) {
    if (position < snapshotSize) {
      output.visitEntry(position, entry);
      return;
    }
    missingEntryCount = Math.max(0, missingEntryCount + countAnnouncedEntries(entry) - 1);
    requestEntries.add(entry);
    if (missingEntryCount == 0) {
      long firstPosition = position + 1 - requestEntries.size();
      for (int index = Math.clamp(outputStart - firstPosition, 0, requestEntries.size());
          index < requestEntries.size();
          index++) {
        output.visitEntry(firstPosition + index, requestEntries.get(index));
      }
      requestEntries.clear();
    }
  }

  @Override
  public boolean verifiesDerivedData() {
    return output.verifiesDerivedData();
  }

  @Override
  public void visitUnreadableBytes(String fileName, long position, long byteCount) {
    output.visitUnreadableBytes(fileName, position, byteCount);
  }

  @Override
  public void visitTornBytes(String fileName, long position, long byteCount) {
    if (position < snapshotSize) {
      output.visitTornBytes(fileName, position, byteCount);
    }
  }

  /**
   * Counts the entries of the request that {@code bytes} begin, their legs, and their credit copy.
   */
  private static int countAnnouncedEntries(byte[] bytes) {
    if (!(Entry.fromBytes(bytes) instanceof TransferEntry entry)) {
      return 0;
    }
    RequestSignature request = entry.request();
    return (request == null ? 0 : request.getEntryCount())
        + (entry.transfer().action() instanceof Group group ? group.legs().size() : 0)
        + (entry.hasCreditCopy() ? 1 : 0);
  }
}
