package io.kestrel.protocol.merkle;

import io.kestrel.protocol.crypto.Hash;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the last parent that was hashed at each level of a tree. The proofs of one frame ascend
 * through nearby entries, and so share all but their lowest few nodes. A parent is reused only for
 * equal children, so no input can make the cache return a wrong hash. Not thread-safe.
 */
public final class ParentHashCache {
  private record Node(Hash left, Hash right, Hash parent) {}

  private final @Nullable Node[] nodes = new Node[Long.SIZE];

  /** Returns the parent of two children, of which the left covers {@code leftSize} entries. */
  Hash hashChildren(long leftSize, Hash left, Hash right) {
    int level = Long.numberOfTrailingZeros(leftSize);
    Node node = nodes[level];
    if (node == null || !node.right.equals(right) || !node.left.equals(left)) {
      node = new Node(left, right, MerkleHashes.hashChildren(left, right));
      nodes[level] = node;
    }
    return node.parent;
  }
}
