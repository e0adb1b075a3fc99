package io.kestrel.protocol.merkle;

import io.kestrel.protocol.InvariantViolation;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.Sha256;
import java.security.MessageDigest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The roots of the perfect subtrees that cover a tree, one per set bit of its size (a compact
 * range). They suffice to append entries and to compute the root. Not thread-safe.
 */
public final class MerkleFrontier implements Encodable, MerkleNodeSource {
  /** Receives the nodes that an append completes, from the leaf upward. */
  public interface NodeListener {
    /** The {@code hash} array is reused after the call. */
    void onNode(int level, long index, byte[] hash);
  }

  /** Receives the nodes of a frontier. */
  public interface NodeVisitor {
    void visitNode(int level, long index, Hash hash);
  }

  private static final NodeListener NO_LISTENER = (level, index, hash) -> {};

  private final MessageDigest digest = Sha256.createDigest();
  private final byte[] nodesByLevel = new byte[Long.SIZE * Hash.SIZE];
  private final byte[] currentNode = new byte[Hash.SIZE];
  private long size;

  /** Creates the frontier of the empty tree. */
  public MerkleFrontier() {}

  /** Returns the frontier of the first {@code size} entries of {@code source}. */
  public static MerkleFrontier load(MerkleNodeSource source, long size) {
    MerkleFrontier frontier = new MerkleFrontier();
    frontier.size = size;
    for (int level = 0; level < Long.SIZE; level++) {
      if (frontier.hasNode(level)) {
        source
            .getNode(level, (size >>> level) - 1)
            .copyTo(frontier.nodesByLevel, level * Hash.SIZE);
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
        writer.writeRaw(nodesByLevel, level * Hash.SIZE, Hash.SIZE);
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
    MerkleHashes.hashLeaf(digest, buffer, offset, length, currentNode);
    listener.onNode(0, size, currentNode);
    int level = 0;
    while (hasNode(level)) {
      MerkleHashes.hashChildren(digest, nodesByLevel, level * Hash.SIZE, currentNode);
      level++;
      listener.onNode(level, size >>> level, currentNode);
    }
    System.arraycopy(currentNode, 0, nodesByLevel, level * Hash.SIZE, Hash.SIZE);
    size++;
  }

  /** Appends the entries of {@code subtree}, whose largest node must be aligned at this size. */
  public void appendSubtree(MerkleFrontier subtree) {
    for (int level = Long.SIZE - 1; level >= 0; level--) {
      if (subtree.hasNode(level)) {
        appendNode(level, Hash.fromBytes(subtree.copyNode(level)));
      }
    }
  }

  /** Appends a perfect subtree by its root. The size must be a multiple of its entry count. */
  public void appendNode(int level, Hash root) {
    InvariantViolation.check(
        Long.numberOfTrailingZeros(size) >= level, "the subtree is not aligned");
    root.copyTo(currentNode, 0);
    int parentLevel = level;
    for (; hasNode(parentLevel); parentLevel++) {
      MerkleHashes.hashChildren(digest, nodesByLevel, parentLevel * Hash.SIZE, currentNode);
    }
    System.arraycopy(currentNode, 0, nodesByLevel, parentLevel * Hash.SIZE, Hash.SIZE);
    size += 1L << level;
  }

  public long getSize() {
    return size;
  }

  public Hash getRoot() {
    if (size == 0) {
      return MerkleHashes.EMPTY_ROOT;
    }
    int lowestLevel = Long.numberOfTrailingZeros(size);
    byte[] root = copyNode(lowestLevel);
    for (int level = lowestLevel + 1; level < Long.SIZE; level++) {
      if (hasNode(level)) {
        MerkleHashes.hashChildren(Sha256.getThreadDigest(), nodesByLevel, level * Hash.SIZE, root);
      }
    }
    return Hash.fromBytes(root);
  }

  public TreeHead getTreeHead() {
    return new TreeHead(size, getRoot());
  }

  /** Returns the given node if it is part of the frontier, or null. */
  public @Nullable Hash findNode(int level, long index) {
    return hasNode(level) && index == (size >>> level) - 1 ? Hash.fromBytes(copyNode(level)) : null;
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
        visitor.visitNode(level, (size >>> level) - 1, Hash.fromBytes(copyNode(level)));
      }
    }
  }

  public MerkleFrontier copy() {
    MerkleFrontier copy = new MerkleFrontier();
    copy.size = size;
    System.arraycopy(nodesByLevel, 0, copy.nodesByLevel, 0, nodesByLevel.length);
    return copy;
  }

  private boolean hasNode(int level) {
    return ((size >>> level) & 1) == 1;
  }

  private byte[] copyNode(int level) {
    return Arrays.copyOfRange(nodesByLevel, level * Hash.SIZE, (level + 1) * Hash.SIZE);
  }
}
