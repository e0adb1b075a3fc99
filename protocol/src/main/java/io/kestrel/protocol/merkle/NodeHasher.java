package io.kestrel.protocol.merkle;

import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.Sha256;
import java.security.MessageDigest;

/**
 * One thread's digest and buffers for Merkle nodes. Each input is contiguous with its prefix, since
 * an update of the digest costs more than a copy (journal/cpu-at-peak.md).
 */
final class NodeHasher {
  // The input of an interior node is its prefix, its left child and its right child.
  static final byte INTERIOR_PREFIX = 1;
  static final int LEFT_OFFSET = 1;
  static final int RIGHT_OFFSET = LEFT_OFFSET + Hash.SIZE;
  static final int INTERIOR_INPUT_BYTES = RIGHT_OFFSET + Hash.SIZE;

  private static final byte LEAF_PREFIX = 0;

  /** With the prefix, a multiple of SHA-256's block size. The rest of an entry needs no copy. */
  private static final int MAX_COPIED_ENTRY_BYTES = 511;

  private static final ThreadLocal<NodeHasher> INSTANCES = ThreadLocal.withInitial(NodeHasher::new);

  private final MessageDigest digest = Sha256.createDigest();
  private final byte[] leafInput = new byte[1 + MAX_COPIED_ENTRY_BYTES];
  private final byte[] interiorInput = new byte[INTERIOR_INPUT_BYTES];

  private NodeHasher() {
    leafInput[0] = LEAF_PREFIX;
    interiorInput[0] = INTERIOR_PREFIX;
  }

  static NodeHasher getForCurrentThread() {
    return INSTANCES.get();
  }

  void hashLeaf(byte[] buffer, int offset, int length, byte[] output, int outputOffset) {
    int copiedLength = Math.min(length, MAX_COPIED_ENTRY_BYTES);
    System.arraycopy(buffer, offset, leafInput, 1, copiedLength);
    digest.reset();
    digest.update(leafInput, 0, 1 + copiedLength);
    digest.update(buffer, offset + copiedLength, length - copiedLength);
    Sha256.finishDigest(digest, output, outputOffset);
  }

  /** Hashes the {@link #INTERIOR_INPUT_BYTES} at {@code inputOffset} into the same buffer. */
  void hashInterior(byte[] buffer, int inputOffset, int outputOffset) {
    digest.reset();
    digest.update(buffer, inputOffset, INTERIOR_INPUT_BYTES);
    Sha256.finishDigest(digest, buffer, outputOffset);
  }

  Hash hashChildren(Hash left, Hash right) {
    left.copyTo(interiorInput, LEFT_OFFSET);
    right.copyTo(interiorInput, RIGHT_OFFSET);
    hashInterior(interiorInput, 0, LEFT_OFFSET);
    return Hash.copyFrom(interiorInput, LEFT_OFFSET);
  }
}
