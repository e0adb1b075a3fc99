package io.kestrel.protocol.merkle;

import static io.kestrel.protocol.merkle.MerkleHashes.findSplitIndex;
import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.crypto.Hash;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The nodes that a verified range and its proof determine, which prove each entry alone. */
public final class RangeTree {
  private record Subtree(long start, long end) {}

  private final Map<Subtree, Hash> roots = new HashMap<>();
  private final long treeSize;
  private final long firstIndex;
  private final List<byte[]> entries;

  public RangeTree(long treeSize, long firstIndex, List<byte[]> entries, MerkleProof proof) {
    this.treeSize = treeSize;
    this.firstIndex = firstIndex;
    this.entries = entries;
    computeRoot(0, treeSize, proof.hashes().iterator());
  }

  /** Consumes {@code proofHashes} in the order in which {@link ProofBuilder} collects them. */
  private Hash computeRoot(long start, long end, Iterator<Hash> proofHashes) {
    Hash root;
    if (end <= firstIndex || start >= firstIndex + entries.size()) {
      root = proofHashes.next();
    } else if (end - start == 1) {
      root = MerkleHashes.hashLeaf(entries.get((int) (start - firstIndex)));
    } else {
      long split = findSplitIndex(start, end);
      if (firstIndex >= split) {
        Hash right = computeRoot(split, end, proofHashes);
        root = MerkleHashes.hashChildren(computeRoot(start, split, proofHashes), right);
      } else {
        Hash left = computeRoot(start, split, proofHashes);
        root = MerkleHashes.hashChildren(left, computeRoot(split, end, proofHashes));
      }
    }
    roots.put(new Subtree(start, end), root);
    return root;
  }

  /** Proves the entry at {@code index} of the tree, which must be within the range. */
  public MerkleProof createInclusionProof(long index) {
    Objects.checkIndex(index - firstIndex, entries.size());
    List<Hash> siblings = new ArrayList<>();
    Subtree subtree = new Subtree(0, treeSize);
    while (subtree.end - subtree.start > 1) {
      long split = findSplitIndex(subtree.start, subtree.end);
      Subtree left = new Subtree(subtree.start, split);
      Subtree right = new Subtree(split, subtree.end);
      siblings.add(requireNonNull(roots.get(index < split ? right : left)));
      subtree = index < split ? left : right;
    }
    Collections.reverse(siblings);
    return new MerkleProof(siblings);
  }
}
