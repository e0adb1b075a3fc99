package io.kestrel.storage.entries;

import io.kestrel.core.store.EntryBlock;
import io.kestrel.core.store.PackedEntries;
import io.kestrel.ledger.EntrySink;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.merkle.MerkleFrontier;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A block's frame in a segment file. It is decompressed at the first use of an entry. Not
 * thread-safe.
 */
final class StoredBlock implements Encodable {
  private final SubtreeRoots subtreeRoots;
  private final EntryBlock content;

  /** The Merkle nodes, from the block level up, that the entries complete. */
  private final byte[] nodes;

  private @Nullable PackedEntries entries;

  StoredBlock(EntryBlock content, byte[] nodes) {
    this(SubtreeRoots.NONE, content, nodes);
  }

  StoredBlock(SubtreeRoots subtreeRoots, EntryBlock content, byte[] nodes) {
    this.subtreeRoots = subtreeRoots;
    this.content = content;
    this.nodes = nodes;
  }

  /** Tells a block from the index and the trailer that follow the blocks of a file. */
  static boolean isBlock(ByteReader frame) {
    int version = frame.getBuffer()[frame.getOffset()] & 0xFF;
    return version != SegmentIndex.VERSION && version != SegmentTrailer.VERSION;
  }

  static StoredBlock decode(ByteReader reader) {
    return new StoredBlock(
        SubtreeRoots.decodeOptional(reader),
        EntryBlock.decode(reader),
        reader.readRaw(reader.getRemaining()));
  }

  /** Appends {@code entries} to {@code frontier}, and returns the nodes that their frame stores. */
  static byte[] computeNodes(SegmentLayout layout, PackedEntries entries, MerkleFrontier frontier) {
    ByteWriter nodes = new ByteWriter(2 * Hash.SIZE);
    MerkleFrontier.NodeListener listener =
        (level, _, hashes, hashOffset) -> {
          if (level >= layout.blockLevel() && level <= layout.segmentLevel()) {
            nodes.writeRaw(hashes, hashOffset, Hash.SIZE);
          }
        };
    entries.visitEntries(
        0,
        entries.size(),
        (buffer, offset, length) -> frontier.append(buffer, offset, length, listener));
    return nodes.toByteArray();
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.write(subtreeRoots).write(content).writeRaw(nodes);
  }

  EntryBlock getContent() {
    return content;
  }

  byte[] getNodes() {
    return nodes;
  }

  /** Returns the roots of equal subtrees that cover the block, or none. They are not verified. */
  List<Hash> getSubtreeRoots() {
    return subtreeRoots.roots();
  }

  /** Returns whether the frame has subtree roots that do not lead to its own first node. */
  boolean hasWrongSubtreeRoots() {
    return !getSubtreeRoots().isEmpty()
        && (nodes.length < Hash.SIZE
            || Integer.bitCount(content.getEntryCount()) != 1
            || getSubtreeRoots().size() > content.getEntryCount()
            || !subtreeRoots.computeBlockRoot().equals(Hash.copyFrom(nodes, 0)));
  }

  long getStart() {
    return content.getStart();
  }

  long getEnd() {
    return content.getEnd();
  }

  PackedEntries getEntries() {
    if (entries == null) {
      entries = content.readEntries();
    }
    return entries;
  }

  void visitEntry(long position, EntrySink visitor) {
    int index = (int) (position - getStart());
    getEntries().visitEntries(index, index + 1, visitor);
  }

  byte[] getEntry(long position) {
    return getEntries().get((int) (position - getStart()));
  }
}
