package io.kestrel.auditor;

import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.TreeHead;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Computes the Merkle root, and compares it with trusted checkpoints. Not thread-safe. */
final class RootChecker {
  private final MerkleFrontier frontier = new MerkleFrontier();
  private final PriorityQueue<TreeHead> unchecked =
      new PriorityQueue<>(Comparator.comparingLong(TreeHead::size));
  private long matchedSize;
  private @Nullable Finding mismatch;

  RootChecker(List<TreeHead> checkpoints) {
    unchecked.addAll(checkpoints);
    compareCheckpoints();
  }

  void addCheckpoint(TreeHead checkpoint) {
    unchecked.add(checkpoint);
    compareCheckpoints();
  }

  void addEntries(List<byte[]> entries) {
    for (byte[] entry : entries) {
      frontier.append(entry);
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
      if (!checkpoint.root().equals(getRoot())) {
        mismatch =
            new Finding(
                matchedSize,
                "an entry from here up to size=%d differs: root=%s, expected %s"
                    .formatted(checkpoint.size(), getRoot(), checkpoint.root()));
      }
      matchedSize = checkpoint.size();
    }
  }
}
