package io.kestrel.protocol.merkle;

import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.Sha256;

/** The hash functions of RFC 9162, section 2.1.1. */
public final class MerkleHashes {
  public static final Hash EMPTY_ROOT = Hash.fromBytes(Sha256.createDigest().digest());

  private MerkleHashes() {}

  public static Hash hashLeaf(byte[] entry) {
    byte[] output = new byte[Hash.SIZE];
    NodeHasher.getForCurrentThread().hashLeaf(entry, 0, entry.length, output, 0);
    return Hash.copyFrom(output, 0);
  }

  public static Hash hashChildren(Hash left, Hash right) {
    return NodeHasher.getForCurrentThread().hashChildren(left, right);
  }

  /** Returns the first index of the right child of the subtree over {@code [start, end)}. */
  static long findSplitIndex(long start, long end) {
    return start + Long.highestOneBit(end - start - 1);
  }
}
