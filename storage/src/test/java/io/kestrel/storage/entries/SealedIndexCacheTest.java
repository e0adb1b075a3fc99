package io.kestrel.storage.entries;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.store.PositionRange;
import io.kestrel.protocol.crypto.Hash;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SealedIndexCacheTest {
  private static final SegmentLayout LAYOUT = SegmentLayout.DEFAULT;

  private final SealedIndexCache cache = new SealedIndexCache(LAYOUT, 2);

  @Test
  void newIndexReusesTheLeastRecentlyUsedOne() {
    putIndex(0);
    putIndex(1);
    SegmentIndex evicted = cache.queryIndex(createFile(1), index -> index);
    assertThat(findLocation(0)).isEqualTo(new SegmentIndex.BlockLocation(100, 1));

    putIndex(2);

    assertThat(cache.<SegmentIndex>queryIndex(createFile(2), index -> index)).isSameAs(evicted);
    assertThat(findLocation(0)).isEqualTo(new SegmentIndex.BlockLocation(100, 1));
    assertThat(findLocation(1)).isNull();
    assertThat(findLocation(2)).isEqualTo(new SegmentIndex.BlockLocation(100, 3));
  }

  private void putIndex(int segmentIndex) {
    SegmentFile file = createFile(segmentIndex);
    SegmentIndex index = new SegmentIndex(LAYOUT, file.start());
    index.addBlock(file.start() + 128, 100, new byte[Hash.SIZE]);
    index.addBlock(file.start() + 256, 101 + segmentIndex, new byte[2 * Hash.SIZE]);
    index.addBlock(file.start() + 384, 200, new byte[Hash.SIZE]);
    cache.putIndex(file, index);
  }

  /** Returns the location of the segment's second block. */
  private SegmentIndex.@Nullable BlockLocation findLocation(int segmentIndex) {
    SegmentFile file = createFile(segmentIndex);
    return cache.queryIndex(
        file, index -> index.findBlocks(file.start() + 128, file.start() + 129, 0));
  }

  private static SegmentFile createFile(int segmentIndex) {
    PositionRange range = LAYOUT.getSegmentRange(segmentIndex);
    return new SegmentFile(range.start(), range.end(), null);
  }
}
