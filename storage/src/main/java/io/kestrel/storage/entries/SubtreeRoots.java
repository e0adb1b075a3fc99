package io.kestrel.storage.entries;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.merkle.MerkleFrontier;
import java.util.List;
import java.util.stream.Stream;

/**
 * The Merkle nodes halfway between a full block's entries and its root. With them, a proof hashes
 * 16 of 128 entries (journal/segment-store.md). A frame that has them begins with them.
 */
record SubtreeRoots(List<Hash> roots) implements Encodable {
  /** The first byte of such a frame. */
  static final int VERSION = 0x41;

  static final SubtreeRoots NONE = new SubtreeRoots(List.of());

  /** Returns the level of the roots that a block of {@code layout} stores. */
  static int computeLevel(SegmentLayout layout) {
    return Math.ceilDiv(layout.blockLevel(), 2);
  }

  static int computeEncodedBytes(SegmentLayout layout) {
    return 2 + (Hash.SIZE << (layout.blockLevel() - computeLevel(layout)));
  }

  /** Reads the roots at the start of a block's frame, if it has any. */
  static SubtreeRoots decodeOptional(ByteReader frame) {
    if (frame.getRemaining() == 0 || (frame.getBuffer()[frame.getOffset()] & 0xFF) != VERSION) {
      return NONE;
    }
    frame.skip(1);
    int rootCount = frame.readByte();
    if (Integer.bitCount(rootCount) != 1) {
      throw new DecodeException(
          "block has rootCount=%d, expected a power of two".formatted(rootCount));
    }
    return new SubtreeRoots(Stream.generate(() -> Hash.decode(frame)).limit(rootCount).toList());
  }

  @Override
  public void encode(ByteWriter writer) {
    if (!roots.isEmpty()) {
      writer.writeByte(VERSION).writeByte(roots.size());
      roots.forEach(writer::write);
    }
  }

  /** Returns the root of the tree over the roots, of which there must be at least one. */
  Hash computeBlockRoot() {
    MerkleFrontier tree = new MerkleFrontier();
    roots.forEach(root -> tree.appendNode(0, root));
    return tree.getRoot();
  }
}
