package io.kestrel.protocol.merkle;

import io.kestrel.protocol.InvariantViolation;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Hash;
import org.jspecify.annotations.Nullable;

/**
 * The roots of the perfect subtrees that cover a tree, one per set bit of its size (a compact
 * range). They suffice to append entries and to compute the root. Not thread-safe.
 */
public final class MerkleFrontier implements Encodable, MerkleNodeSource {
  /** Receives the nodes that an append completes, from the leaf upward. */
  public interface NodeListener {
    /** The hash is at {@code offset} in {@code buffer}, which is reused after the call. */
    void onNode(int level, long index, byte[] buffer, int offset);
  }

  /** Receives the nodes of a frontier. */
  public interface NodeVisitor {
    void visitNode(int level, long index, Hash hash);
  }

  private static final NodeListener NO_LISTENER = (level, index, buffer, offset) -> {};

  /** For each level, the input of the next parent. Its left child is the frontier's node. */
  private final byte[] inputs = new byte[Long.SIZE * NodeHasher.INTERIOR_INPUT_BYTES];

  private long size;

  /** Creates the frontier of the empty tree. */
  public MerkleFrontier() {}

  /** Returns the frontier of the first {@code size} entries of {@code source}. */
  public static MerkleFrontier load(MerkleNodeSource source, long size) {
    MerkleFrontier frontier = new MerkleFrontier();
    frontier.size = size;
    for (int level = 0; level < Long.SIZE; level++) {
      if (frontier.hasNode(level)) {
        source.getNode(level, (size >>> level) - 1).copyTo(frontier.inputs, getLeftOffset(level));
      }
    }
    return frontier;
  }

  public static MerkleFrontier decode(ByteReader reader) {
    long size = reader.readNonNegativeLong("tree size");
    return load((level, index) -> Hash.decode(reader), size);
  }

  /** Writes the size and the nodes, lowest level first. */
  @Override
  public void encode(ByteWriter writer) {
    writer.writeLong(size);
    for (int level = 0; level < Long.SIZE; level++) {
      if (hasNode(level)) {
        writer.writeRaw(inputs, getLeftOffset(level), Hash.SIZE);
      }
    }
  }

  public void append(byte[] entry) {
    append(entry, 0, entry.length);
  }

  public void append(byte[] buffer, int offset, int length) {
    append(buffer, offset, length, NO_LISTENER);
  }

  /** Appends one entry without allocating. */
  public void append(byte[] buffer, int offset, int length, NodeListener listener) {
    NodeHasher hasher = NodeHasher.getForCurrentThread();
    hasher.hashLeaf(buffer, offset, length, inputs, getNextOffset(0));
    completeParents(hasher, 0, listener);
  }

  /** Appends the entries of {@code subtree}, whose largest node must be aligned at this size. */
  public void appendSubtree(MerkleFrontier subtree) {
    for (int level = Long.SIZE - 1; level >= 0; level--) {
      if (subtree.hasNode(level)) {
        appendNode(level, subtree.copyNode(level));
      }
    }
  }

  /** Appends a perfect subtree by its root. The size must be a multiple of its entry count. */
  public void appendNode(int level, Hash root) {
    InvariantViolation.check(
        Long.numberOfTrailingZeros(size) >= level, "the subtree is not aligned");
    root.copyTo(inputs, getNextOffset(level));
    completeParents(NodeHasher.getForCurrentThread(), level, NO_LISTENER);
  }

  /** Appends the node that has been written at {@code getNextOffset(firstLevel)}. */
  private void completeParents(NodeHasher hasher, int firstLevel, NodeListener listener) {
    for (int level = firstLevel; ; level++) {
      listener.onNode(level, size >>> level, inputs, getNextOffset(level));
      if (!hasNode(level)) {
        break;
      }
      int inputOffset = level * NodeHasher.INTERIOR_INPUT_BYTES;
      inputs[inputOffset] = NodeHasher.INTERIOR_PREFIX;
      hasher.hashInterior(inputs, inputOffset, getNextOffset(level + 1));
    }
    size += 1L << firstLevel;
  }

  public long getSize() {
    return size;
  }

  public Hash getRoot() {
    if (size == 0) {
      return MerkleHashes.EMPTY_ROOT;
    }
    int lowestLevel = Long.numberOfTrailingZeros(size);
    Hash root = copyNode(lowestLevel);
    for (int level = lowestLevel + 1; level < Long.SIZE; level++) {
      if (hasNode(level)) {
        root = MerkleHashes.hashChildren(copyNode(level), root);
      }
    }
    return root;
  }

  public TreeHead getTreeHead() {
    return new TreeHead(size, getRoot());
  }

  /** Returns the given node if it is part of the frontier, or null. */
  public @Nullable Hash findNode(int level, long index) {
    return hasNode(level) && index == (size >>> level) - 1 ? copyNode(level) : null;
  }

  @Override
  public Hash getNode(int level, long index) {
    Hash node = findNode(level, index);
    if (node == null) {
      throw new MissingNodeException(level, index);
    }
    return node;
  }

  /** Visits the nodes, lowest level first. */
  public void forEachNode(NodeVisitor visitor) {
    for (int level = 0; level < Long.SIZE; level++) {
      if (hasNode(level)) {
        visitor.visitNode(level, (size >>> level) - 1, copyNode(level));
      }
    }
  }

  public MerkleFrontier copy() {
    MerkleFrontier copy = new MerkleFrontier();
    copy.size = size;
    System.arraycopy(inputs, 0, copy.inputs, 0, inputs.length);
    return copy;
  }

  private boolean hasNode(int level) {
    return ((size >>> level) & 1) == 1;
  }

  private Hash copyNode(int level) {
    return Hash.copyFrom(inputs, getLeftOffset(level));
  }

  /** Returns the offset in {@link #inputs} of the next node that is completed at {@code level}. */
  private int getNextOffset(int level) {
    return getLeftOffset(level) + (int) ((size >>> level) & 1) * Hash.SIZE;
  }

  private static int getLeftOffset(int level) {
    return level * NodeHasher.INTERIOR_INPUT_BYTES + NodeHasher.LEFT_OFFSET;
  }
}
