package io.kestrel.storage.entries;

import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.merkle.MerkleHashes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The Merkle nodes inside the block that one reader used last. Few of them are stored, and the
 * proofs of a feed's backlog need each of them many times. Not thread-safe.
 */
final class BlockNodeCache {
  private @Nullable StoredBlock cachedBlock;

  /** In the order of an in-order traversal, so the leaves have the even indexes. */
  private @Nullable Hash[] nodes = new Hash[0];

  /** Returns the node, or null unless {@code block} has all its entries. */
  @Nullable Hash findNode(@Nullable StoredBlock block, int level, long index) {
    if (block == null
        || index << level < block.getStart()
        || SegmentLayout.getLastPosition(level, index) >= block.getEnd()) {
      return null;
    }
    if (!block.equals(cachedBlock)) {
      cachedBlock = block;
      nodes = new Hash[2 * (int) (block.getEnd() - block.getStart())];
      loadSubtreeRoots(block);
    }
    return computeNode(block, level, index);
  }

  /** No scrub compares the roots with the entries, so wrong ones are recomputed instead of used. */
  private void loadSubtreeRoots(StoredBlock block) {
    List<Hash> roots = block.hasWrongSubtreeRoots() ? List.of() : block.getSubtreeRoots();
    for (int index = 0; index < roots.size(); index++) {
      int slotsPerRoot = nodes.length / roots.size();
      nodes[index * slotsPerRoot + slotsPerRoot / 2 - 1] = roots.get(index);
    }
  }

  private Hash computeNode(StoredBlock block, int level, long index) {
    int slot = 2 * (int) ((index << level) - block.getStart()) + (1 << level) - 1;
    Hash node = nodes[slot];
    if (node == null) {
      node =
          level == 0
              ? MerkleHashes.hashLeaf(block.getEntry(index))
              : MerkleHashes.hashChildren(
                  computeNode(block, level - 1, 2 * index),
                  computeNode(block, level - 1, 2 * index + 1));
      nodes[slot] = node;
    }
    return node;
  }
}
