package io.kestrel.storage.index;

import io.kestrel.core.store.PositionRange;
import java.util.List;

/**
 * The ranges and blocks of ID runs. All replicas of a network must use the same, or their runs
 * differ; only the simulator and tests use another than {@link #DEFAULT}.
 *
 * @param blockLevel a block has 2^blockLevel rows, and a partition as many blocks
 * @param rangeLevels in ascending order; a run covers an aligned range of 2^level positions
 */
public record RunLayout(int blockLevel, List<Integer> rangeLevels) {
  public static final RunLayout DEFAULT = new RunLayout(7, List.of(18, 22, 27));

  int getBaseLevel() {
    return rangeLevels.getFirst();
  }

  /** Returns the range of the smallest run that has {@code position}. */
  PositionRange getBaseRange(long position) {
    return getRange(getBaseLevel(), position);
  }

  static PositionRange getRange(int level, long position) {
    long start = position >>> level << level;
    return new PositionRange(start, start + (1L << level));
  }
}
