package io.kestrel.protocol.merkle;

import static io.kestrel.protocol.merkle.MerkleHashes.findSplitIndex;

import io.kestrel.protocol.crypto.Hash;
import java.util.ArrayList;
import java.util.List;

/** Collects the hashes of one proof. Each recursion visits the subtree over [start, end). */
final class ProofBuilder {
  private final MerkleNodeSource source;
  private final ParentHashCache parents;
  private final List<Hash> hashes = new ArrayList<>();

  ProofBuilder(MerkleNodeSource source, ParentHashCache parents) {
    this.parents = parents;
    this.source = source;
  }

  List<Hash> buildRange(long firstIndex, int entryCount, long treeSize) {
    if (firstIndex < 0 || entryCount < 1 || entryCount > treeSize - firstIndex) {
      throw new IllegalArgumentException(
          "firstIndex=%d entryCount=%d, expected a non-empty range within treeSize=%d"
              .formatted(firstIndex, entryCount, treeSize));
    }
    addRangeHashes(0, treeSize, firstIndex, firstIndex + entryCount);
    return hashes;
  }

  List<Hash> buildConsistency(long oldSize, long newSize) {
    if (oldSize < 1 || oldSize > newSize) {
      throw new IllegalArgumentException(
          "oldSize=" + oldSize + ", expected 1 to newSize=" + newSize);
    }
    addConsistencyHashes(0, newSize, oldSize);
    return hashes;
  }

  private void addRangeHashes(long start, long end, long rangeStart, long rangeEnd) {
    if (rangeStart <= start && end <= rangeEnd) {
      return;
    }
    long split = findSplitIndex(start, end);
    if (rangeEnd <= split) {
      addRangeHashes(start, split, rangeStart, rangeEnd);
      hashes.add(computeSubtreeRoot(split, end));
    } else if (rangeStart >= split) {
      addRangeHashes(split, end, rangeStart, rangeEnd);
      hashes.add(computeSubtreeRoot(start, split));
    } else {
      addRangeHashes(start, split, rangeStart, rangeEnd);
      addRangeHashes(split, end, rangeStart, rangeEnd);
    }
  }

  private void addConsistencyHashes(long start, long end, long oldSize) {
    if (end == oldSize) {
      // A subtree from index 0 is the old tree itself, whose root the verifier has.
      if (start > 0) {
        hashes.add(computeSubtreeRoot(start, end));
      }
      return;
    }
    long split = findSplitIndex(start, end);
    if (oldSize <= split) {
      addConsistencyHashes(start, split, oldSize);
      hashes.add(computeSubtreeRoot(split, end));
    } else {
      addConsistencyHashes(split, end, oldSize);
      hashes.add(computeSubtreeRoot(start, split));
    }
  }

  private Hash computeSubtreeRoot(long start, long end) {
    if (Long.bitCount(end - start) == 1) {
      int level = Long.numberOfTrailingZeros(end - start);
      return source.getNode(level, start >>> level);
    }
    long split = findSplitIndex(start, end);
    return parents.hashChildren(
        split - start, computeSubtreeRoot(start, split), computeSubtreeRoot(split, end));
  }
}
