package io.kestrel.protocol.merkle;

import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.Sha256;
import java.security.MessageDigest;

/** The hash functions of RFC 9162, section 2.1.1. */
public final class MerkleHashes {
  public static final Hash EMPTY_ROOT = Hash.fromBytes(Sha256.createDigest().digest());

  private static final byte LEAF_PREFIX = 0;
  private static final byte INTERIOR_PREFIX = 1;

  private MerkleHashes() {}

  public static Hash hashLeaf(byte[] entry) {
    byte[] output = new byte[Hash.SIZE];
    hashLeaf(Sha256.getThreadDigest(), entry, 0, entry.length, output);
    return Hash.fromBytes(output);
  }

  public static Hash hashChildren(Hash left, Hash right) {
    byte[] output = right.toBytes();
    hashChildren(Sha256.getThreadDigest(), left.toBytes(), 0, output);
    return Hash.fromBytes(output);
  }

  static void hashLeaf(MessageDigest digest, byte[] buffer, int offset, int length, byte[] output) {
    digest.update(LEAF_PREFIX);
    digest.update(buffer, offset, length);
    Sha256.finishDigest(digest, output, 0);
  }

  /** Replaces {@code node} with its parent, whose left child is at {@code leftOffset}. */
  static void hashChildren(MessageDigest digest, byte[] left, int leftOffset, byte[] node) {
    digest.update(INTERIOR_PREFIX);
    digest.update(left, leftOffset, Hash.SIZE);
    digest.update(node);
    Sha256.finishDigest(digest, node, 0);
  }

  /** Returns the first index of the right child of the subtree over {@code [start, end)}. */
  static long findSplitIndex(long start, long end) {
    return start + Long.highestOneBit(end - start - 1);
  }
}
