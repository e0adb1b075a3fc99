package io.kestrel.core.api.proof;

import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.merkle.MerkleNodeSource;
import org.jspecify.annotations.Nullable;

/**
 * The Merkle nodes that one page has used last, a few per level. Nearby ranges share most proof
 * nodes, each of which the store would read or hash again.
 */
final class NodeCache implements MerkleNodeSource {
  private static final int SLOTS_PER_LEVEL = 4;

  private final MerkleNodeSource source;
  private final long[] indexes = new long[Long.SIZE * SLOTS_PER_LEVEL];
  private final @Nullable Hash[] nodes = new Hash[indexes.length];

  NodeCache(MerkleNodeSource source) {
    this.source = source;
  }

  @Override
  public Hash getNode(int level, long index) {
    int slot = level * SLOTS_PER_LEVEL + (int) (index % SLOTS_PER_LEVEL);
    Hash node = nodes[slot];
    if (node == null || indexes[slot] != index) {
      node = source.getNode(level, index);
      nodes[slot] = node;
      indexes[slot] = index;
    }
    return node;
  }
}
