package io.kestrel.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.codec.ByteReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class RangeSetTest {
  private static final int POSITION_COUNT = 40;

  @Test
  void agreesWithBitSetUnderRandomChanges() {
    RandomGenerator random = new SplittableRandom(1);
    RangeSet actual = new RangeSet();
    BitSet expected = new BitSet();
    for (int step = 0; step < 5_000; step++) {
      int start = random.nextInt(POSITION_COUNT);
      int end = start + random.nextInt(8);
      if (random.nextBoolean()) {
        actual.add(new PositionRange(start, end));
        expected.set(start, end);
      } else {
        actual.remove(new PositionRange(start, end));
        expected.clear(start, end);
      }
      assertThat(actual.listRanges()).isEqualTo(listRuns(expected));
      assertThat(actual.countPositions()).isEqualTo(expected.cardinality());
    }
    assertThat(ByteReader.decode(actual.toBytes(), RangeSet::decode).listRanges())
        .isEqualTo(actual.listRanges());
  }

  private static List<PositionRange> listRuns(BitSet bits) {
    List<PositionRange> runs = new ArrayList<>();
    int start = bits.nextSetBit(0);
    while (start >= 0) {
      int end = bits.nextClearBit(start);
      runs.add(new PositionRange(start, end));
      start = bits.nextSetBit(end);
    }
    return runs;
  }
}
