package io.kestrel.storage.entries;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.store.EntryBlock;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.merkle.MerkleFrontier;
import org.junit.jupiter.api.Test;

class BlockNodeCacheTest {
  private static final int ENTRY_COUNT = 128;

  private final MemoryBlock source = createBlock(0);
  private final StoredBlock stored = encodeAndDecode(source.createFrame(0, ENTRY_COUNT));

  @Test
  void givesEveryNodeOfAWrittenBlock() {
    assertThat(stored.getSubtreeRoots()).hasSize(8);
    assertThat(stored.hasWrongSubtreeRoots()).isFalse();
    assertNodesAreCorrect(stored);
  }

  @Test
  void takesTheUpperNodesFromTheRootsWithoutHashingTheirEntries() {
    EntryBlock otherEntries =
        encodeAndDecode(createBlock(1).createFrame(0, ENTRY_COUNT)).getContent();
    StoredBlock block =
        new StoredBlock(
            new SubtreeRoots(stored.getSubtreeRoots()), otherEntries, stored.getNodes());

    assertThat(new BlockNodeCache().findNode(block, 4, 3)).isEqualTo(source.getNode(4, 3));
    assertThat(new BlockNodeCache().findNode(block, 6, 1)).isEqualTo(source.getNode(6, 1));
    assertThat(new BlockNodeCache().findNode(block, 3, 0)).isNotEqualTo(source.getNode(3, 0));
  }

  @Test
  void recomputesTheNodesOfABlockWithWrongOrWithoutRoots() {
    StoredBlock wrong =
        new StoredBlock(
            new SubtreeRoots(stored.getSubtreeRoots().reversed()),
            stored.getContent(),
            stored.getNodes());

    assertThat(wrong.hasWrongSubtreeRoots()).isTrue();
    assertNodesAreCorrect(encodeAndDecode(wrong));
    assertNodesAreCorrect(encodeAndDecode(new StoredBlock(stored.getContent(), stored.getNodes())));
  }

  @Test
  void partOfABlockHasNoRoots() {
    assertThat(encodeAndDecode(source.createFrame(64, ENTRY_COUNT)).getSubtreeRoots()).isEmpty();
  }

  private void assertNodesAreCorrect(StoredBlock block) {
    BlockNodeCache cache = new BlockNodeCache();
    for (int level = 6; level >= 0; level--) {
      for (int index = 0; index < ENTRY_COUNT >> level; index++) {
        assertThat(cache.findNode(block, level, index)).isEqualTo(source.getNode(level, index));
      }
    }
  }

  private static MemoryBlock createBlock(int firstByte) {
    MemoryBlock block = new MemoryBlock(SegmentLayout.DEFAULT, 0);
    for (int index = 0; index < ENTRY_COUNT; index++) {
      block.append(new byte[] {(byte) firstByte, (byte) index}, 0, 2);
    }
    block.createHashingTask(new MerkleFrontier(), ENTRY_COUNT).run();
    return block;
  }

  private static StoredBlock encodeAndDecode(Encodable frame) {
    return StoredBlock.decode(new ByteReader(frame.toBytes()));
  }
}
