package io.kestrel.storage;

import io.kestrel.core.store.PositionRange;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.storage.entries.SegmentScanner.EntryVisitor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The entries of the cuts that a log holds without the proof of their commit. Lost replicas may
 * have committed and confirmed them, or may have ordered others in a later term.
 *
 * @param start the tree before the first of them
 */
public record UncommittedEntries(String sourceName, MerkleFrontier start, List<byte[]> entries)
    implements SurvivingEntries.Copy {
  public long getEnd() {
    return start.getSize() + entries.size();
  }

  /** Returns the head after these entries, or null unless they continue {@code head}. */
  @Nullable TreeHead extendHead(TreeHead head) {
    if (head.size() < start.getSize() || head.size() >= getEnd()) {
      return null;
    }
    int sharedCount = (int) (head.size() - start.getSize());
    MerkleFrontier frontier = start.copy();
    entries.subList(0, sharedCount).forEach(frontier::append);
    if (!frontier.getTreeHead().equals(head)) {
      return null;
    }
    entries.subList(sharedCount, entries.size()).forEach(frontier::append);
    return frontier.getTreeHead();
  }

  @Override
  public void visitEntries(PositionRange range, EntryVisitor visitor) {
    ExecutedLog.visitList(entries, start.getSize(), range, visitor);
  }
}
