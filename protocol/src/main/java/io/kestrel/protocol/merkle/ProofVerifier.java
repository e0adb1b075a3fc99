package io.kestrel.protocol.merkle;

import static io.kestrel.protocol.merkle.MerkleHashes.findSplitIndex;
import static io.kestrel.protocol.merkle.MerkleHashes.hashChildren;

import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.crypto.Hash;
import java.util.List;

/** Consumes the hashes of one proof in the order in which {@link ProofBuilder} collects them. */
final class ProofVerifier {
  /** The roots of one subtree's entries in the old tree and in the new tree. */
  private record Roots(Hash oldRoot, Hash newRoot) {}

  private final List<Hash> hashes;
  private final ParentHashCache parents;
  private MerkleFrontier.NodeVisitor outerNodeVisitor = (level, index, hash) -> {};
  private int consumedCount;

  ProofVerifier(List<Hash> hashes) {
    this(hashes, new ParentHashCache());
  }

  ProofVerifier(List<Hash> hashes, ParentHashCache parents) {
    this.parents = parents;
    this.hashes = hashes;
  }

  void verifyRange(TreeHead tree, long firstIndex, List<Hash> leafHashes) {
    verifyRange(
        tree,
        firstIndex,
        leafHashes.size(),
        (level, index) -> computeNode(level, (int) ((index << level) - firstIndex), leafHashes));
  }

  void verifyRange(TreeHead tree, long firstIndex, int entryCount, MerkleNodeSource rangeNodes) {
    checkRange(tree.size(), firstIndex, entryCount);
    expectRoot(
        tree, computeRangeRoot(0, tree.size(), firstIndex, firstIndex + entryCount, rangeNodes));
  }

  /** Visits the perfect subtrees that a range proof lists, unverified. */
  void forEachOuterNode(
      long treeSize, long firstIndex, int entryCount, MerkleFrontier.NodeVisitor visitor) {
    checkRange(treeSize, firstIndex, entryCount);
    outerNodeVisitor = visitor;
    computeRangeRoot(0, treeSize, firstIndex, firstIndex + entryCount, (level, index) -> Hash.ZERO);
  }

  void verifyConsistency(TreeHead oldTree, TreeHead newTree) {
    if (oldTree.size() < 1 || oldTree.size() > newTree.size()) {
      throw new VerificationException(
          "old tree size=" + oldTree.size() + ", expected 1 to new tree size=" + newTree.size());
    }
    Roots roots = computeConsistencyRoots(0, newTree.size(), oldTree);
    expectRoot(oldTree, roots.oldRoot());
    expectRoot(newTree, roots.newRoot());
  }

  private static void checkRange(long treeSize, long firstIndex, int entryCount) {
    if (firstIndex < 0
        || firstIndex >= treeSize
        || entryCount <= 0
        || entryCount > treeSize - firstIndex) {
      throw new VerificationException(
          "firstIndex=%d entryCount=%d, expected a non-empty range within tree size=%d"
              .formatted(firstIndex, entryCount, treeSize));
    }
  }

  private static Hash computeNode(int level, int leafOffset, List<Hash> leafHashes) {
    return level == 0
        ? leafHashes.get(leafOffset)
        : hashChildren(
            computeNode(level - 1, leafOffset, leafHashes),
            computeNode(level - 1, leafOffset + (1 << (level - 1)), leafHashes));
  }

  private Hash computeRangeRoot(
      long start, long end, long firstIndex, long endIndex, MerkleNodeSource rangeNodes) {
    if (start >= firstIndex && end <= endIndex && Long.bitCount(end - start) == 1) {
      int level = Long.numberOfTrailingZeros(end - start);
      return rangeNodes.getNode(level, start >>> level);
    }
    long split = findSplitIndex(start, end);
    if (firstIndex >= split) {
      Hash right = computeRangeRoot(split, end, firstIndex, endIndex, rangeNodes);
      Hash left = consumeOuterHash(start, split);
      return parents.hashChildren(split - start, left, right);
    }
    Hash left = computeRangeRoot(start, split, firstIndex, endIndex, rangeNodes);
    Hash right =
        endIndex <= split
            ? consumeOuterHash(split, end)
            : computeRangeRoot(split, end, firstIndex, endIndex, rangeNodes);
    return parents.hashChildren(split - start, left, right);
  }

  private Roots computeConsistencyRoots(long start, long end, TreeHead oldTree) {
    if (end == oldTree.size()) {
      Hash root = start == 0 ? oldTree.root() : consumeHash();
      return new Roots(root, root);
    }
    long split = findSplitIndex(start, end);
    if (oldTree.size() <= split) {
      Roots left = computeConsistencyRoots(start, split, oldTree);
      return new Roots(left.oldRoot(), hashChildren(left.newRoot(), consumeHash()));
    }
    Roots right = computeConsistencyRoots(split, end, oldTree);
    Hash left = consumeHash();
    return new Roots(hashChildren(left, right.oldRoot()), hashChildren(left, right.newRoot()));
  }

  private Hash consumeOuterHash(long start, long end) {
    Hash hash = consumeHash();
    if (Long.bitCount(end - start) == 1) {
      int level = Long.numberOfTrailingZeros(end - start);
      outerNodeVisitor.visitNode(level, start >>> level, hash);
    }
    return hash;
  }

  private Hash consumeHash() {
    if (consumedCount == hashes.size()) {
      throw new VerificationException(
          "Merkle proof has " + hashes.size() + " hashes, expected more");
    }
    return hashes.get(consumedCount++);
  }

  private void expectRoot(TreeHead tree, Hash actualRoot) {
    if (consumedCount != hashes.size()) {
      throw new VerificationException(
          "Merkle proof has " + hashes.size() + " hashes, expected " + consumedCount);
    }
    if (!actualRoot.equals(tree.root())) {
      throw new VerificationException(
          "Merkle proof gives root=%s at tree size=%d, expected root=%s"
              .formatted(actualRoot, tree.size(), tree.root()));
    }
  }
}
