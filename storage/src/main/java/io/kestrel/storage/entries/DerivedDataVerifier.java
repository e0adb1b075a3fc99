package io.kestrel.storage.entries;

import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.storage.disk.DiskFile;
import java.util.Arrays;

/**
 * Compares the Merkle nodes and the indexes of consecutive files, from the start of a segment, with
 * their entries.
 */
final class DerivedDataVerifier {
  private static final SegmentLayout LAYOUT = SegmentLayout.DEFAULT;

  private final MerkleFrontier frontier = new MerkleFrontier();

  private SegmentIndex expectedIndex = new SegmentIndex(LAYOUT, 0);

  void startFile(long start) {
    expectedIndex = new SegmentIndex(LAYOUT, start);
  }

  void verifyBlock(StoredBlock block, int frameBytes) {
    if (block.getEnd() > LAYOUT.getBlockEnd(block.getStart())
        || block.hasWrongSubtreeRoots()
        || !Arrays.equals(
            StoredBlock.computeNodes(LAYOUT, block.getEntries(), frontier), block.getNodes())) {
      throw new VerificationException(
          "the block from position=%d to position=%d lacks the Merkle nodes of its entries"
              .formatted(block.getStart(), block.getEnd()));
    }
    expectedIndex.addBlock(
        block.getEnd(), expectedIndex.getBlocksEndOffset() + frameBytes, block.getNodes());
  }

  void verifyIndex(DiskFile sealedFile, String name) {
    ByteReader index = SegmentTrailer.readIndexFrame(sealedFile);
    if (index == null
        || !Arrays.equals(index.readRaw(index.getRemaining()), expectedIndex.toBytes())) {
      throw new VerificationException(name + " lacks the index of its blocks");
    }
  }
}
