package io.kestrel.core.archive;

import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.MerkleHashes;
import io.kestrel.protocol.merkle.MerkleNodeSource;
import io.kestrel.protocol.merkle.MerkleProof;
import io.kestrel.protocol.merkle.MissingNodeException;
import io.kestrel.protocol.merkle.TreeHead;
import java.util.List;
import java.util.stream.LongStream;

/** The roots of consecutive segments, and the nodes that they determine. */
record SegmentRoots(int segmentLevel, long firstIndex, List<Hash> roots)
    implements MerkleNodeSource {
  /** Blocks, and throws {@link MissingNodeException} if {@code nodes} lacks a root. */
  static SegmentRoots loadRoots(
      MerkleNodeSource nodes, int segmentLevel, long firstIndex, int count) {
    return new SegmentRoots(
        segmentLevel,
        firstIndex,
        LongStream.range(firstIndex, firstIndex + count)
            .mapToObj(index -> nodes.getNode(segmentLevel, index))
            .toList());
  }

  @Override
  public Hash getNode(int level, long index) {
    return level == segmentLevel
        ? roots.get((int) (index - firstIndex))
        : MerkleHashes.hashChildren(
            getNode(level - 1, 2 * index), getNode(level - 1, 2 * index + 1));
  }

  MerkleProof createProof(MerkleNodeSource nodes, long treeSize) {
    return MerkleProof.createRangeProof(
        nodes, firstIndex << segmentLevel, roots.size() << segmentLevel, treeSize);
  }

  void verifyProof(MerkleProof proof, TreeHead tree) {
    proof.verifyRange(tree, firstIndex << segmentLevel, roots.size() << segmentLevel, this);
  }

  /** Visits the nodes around the roots, and then those above them and the roots, highest first. */
  void forEachNode(MerkleProof proof, long treeSize, MerkleFrontier.NodeVisitor visitor) {
    proof.forEachOuterNode(
        treeSize, firstIndex << segmentLevel, roots.size() << segmentLevel, visitor);
    for (int height = Integer.SIZE - Integer.numberOfLeadingZeros(roots.size());
        height >= 0;
        height--) {
      long endIndex = (firstIndex + roots.size()) >>> height;
      for (long index = Math.ceilDiv(firstIndex, 1L << height); index < endIndex; index++) {
        visitor.visitNode(segmentLevel + height, index, getNode(segmentLevel + height, index));
      }
    }
  }
}
