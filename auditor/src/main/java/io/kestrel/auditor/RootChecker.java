package io.kestrel.auditor;

import io.kestrel.core.store.PositionRange;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.storage.entries.SegmentLayout;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Computes the Merkle root, and compares it with trusted checkpoints. Not thread-safe. */
final class RootChecker {
  private static final int SEGMENT_LEVEL = SegmentLayout.DEFAULT.segmentLevel();

  private final long firstPosition;
  private final List<Hash> segmentRoots;
  private final MerkleFrontier frontier;
  private final List<TreeHead> earlierCheckpoints = new ArrayList<>();
  private final PriorityQueue<TreeHead> unchecked =
      new PriorityQueue<>(Comparator.comparingLong(TreeHead::size));
  private long matchedSize;
  private @Nullable Finding mismatch;

  /** Continues at the resume position of {@code state}, whose head must be a prefix too. */
  RootChecker(AuditState state) {
    firstPosition = state.getResumePosition();
    segmentRoots =
        new ArrayList<>(state.segmentRoots().subList(0, (int) (firstPosition >>> SEGMENT_LEVEL)));
    frontier = loadFrontier(segmentRoots.size());
    addCheckpoint(state.head());
  }

  void addCheckpoint(TreeHead checkpoint) {
    (checkpoint.size() < firstPosition ? earlierCheckpoints : unchecked).add(checkpoint);
    compareCheckpoints();
  }

  /** Compares each checkpoint below the resume position, for which it reads that one's segment. */
  void compareEarlierCheckpoints(BiConsumer<PositionRange, Consumer<byte[]>> entryReader) {
    for (TreeHead checkpoint : earlierCheckpoints) {
      int segmentIndex = (int) (checkpoint.size() >>> SEGMENT_LEVEL);
      MerkleFrontier reread = loadFrontier(segmentIndex);
      MerkleFrontier prefix = reread.copy();
      if (prefix.getSize() < checkpoint.size()) {
        PositionRange segment = SegmentLayout.DEFAULT.getSegmentRange(segmentIndex);
        entryReader.accept(
            segment,
            entry -> {
              reread.append(entry);
              if (prefix.getSize() < checkpoint.size()) {
                prefix.append(entry);
              }
            });
        compareRoots(
            segment.start(), reread.getRoot(), loadFrontier(segmentIndex + 1).getTreeHead());
      }
      compareRoots(0, prefix.getRoot(), checkpoint);
    }
  }

  List<Hash> listSegmentRoots() {
    return List.copyOf(segmentRoots);
  }

  void addEntries(List<byte[]> entries) {
    for (byte[] entry : entries) {
      frontier.append(entry, 0, entry.length, this::recordNode);
      compareCheckpoints();
    }
  }

  Hash getRoot() {
    return frontier.getRoot();
  }

  /** Returns the first checkpoint that the entries contradict or do not reach, or null. */
  @Nullable Finding findMismatch() {
    TreeHead next = unchecked.peek();
    if (mismatch != null || next == null) {
      return mismatch;
    }
    return new Finding(
        frontier.getSize(), "the ledger ends here, but a checkpoint has size=" + next.size());
  }

  private void compareCheckpoints() {
    while (mismatch == null
        && !unchecked.isEmpty()
        && unchecked.element().size() == frontier.getSize()) {
      TreeHead checkpoint = unchecked.remove();
      compareRoots(matchedSize, getRoot(), checkpoint);
      matchedSize = checkpoint.size();
    }
  }

  private void compareRoots(long position, Hash root, TreeHead expected) {
    if (mismatch == null && !root.equals(expected.root())) {
      mismatch =
          new Finding(
              position,
              "an entry from here up to size=%d differs: root=%s, expected %s"
                  .formatted(expected.size(), root, expected.root()));
    }
  }

  private void recordNode(int level, long index, byte[] buffer, int offset) {
    if (level == SEGMENT_LEVEL) {
      segmentRoots.add((int) index, Hash.copyFrom(buffer, offset));
    }
  }

  private MerkleFrontier loadFrontier(int segmentCount) {
    MerkleFrontier loaded = new MerkleFrontier();
    segmentRoots.subList(0, segmentCount).forEach(root -> loaded.appendNode(SEGMENT_LEVEL, root));
    return loaded;
  }
}
