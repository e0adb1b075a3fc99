package io.kestrel.core.sync.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.store.PositionRange;
import java.util.List;
import org.junit.jupiter.api.Test;

class IndexGapsTest {
  private static final int OWN_CLUSTER_ID = 1;
  private static final int RETIRED_CLUSTER_ID = 2;

  @Test
  void lostIndexLacksTheWholeLedger() {
    IndexGaps gaps = restartAt(new byte[0], 100);

    assertThat(gaps.isComplete(OWN_CLUSTER_ID)).isFalse();
    assertThat(gaps.computeUnion().listRanges()).containsExactly(new PositionRange(0, 100));
  }

  @Test
  void indexOlderThanTheSnapshotLacksTheEntriesBetweenThem() {
    IndexGaps gaps = restartAt(IndexGaps.encodeWithoutGaps(OWN_CLUSTER_ID, 60), 100);

    assertThat(gaps.computeUnion().listRanges()).containsExactly(new PositionRange(60, 100));
  }

  @Test
  void gapSurvivesRestartUpToTheSnapshot() {
    IndexGaps gaps = restartAt(IndexGaps.encodeWithoutGaps(OWN_CLUSTER_ID, 20), 20);
    gaps.recordJump(30, 100);
    gaps.recordIndexed(List.of(OWN_CLUSTER_ID), new PositionRange(40, 50));

    assertThat(restartAt(gaps.encode(120), 80).computeUnion().listRanges())
        .containsExactly(new PositionRange(30, 40), new PositionRange(50, 80));
  }

  @Test
  void rangeIndexedForOneSourceStaysOpenForAnother() {
    IndexGaps gaps = restartAt(new byte[0], 100);
    assertThat(gaps.isComplete(RETIRED_CLUSTER_ID)).isFalse();

    gaps.addSourceIfAbsent(RETIRED_CLUSTER_ID, 150);
    gaps.recordIndexed(List.of(OWN_CLUSTER_ID), new PositionRange(0, 150));

    assertThat(gaps.isComplete(OWN_CLUSTER_ID)).isTrue();
    assertThat(gaps.listIncompleteSources()).containsExactly(RETIRED_CLUSTER_ID);
  }

  private static IndexGaps restartAt(byte[] coverage, long snapshotSize) {
    IndexGaps gaps = IndexGaps.decode(coverage);
    gaps.recordJump(gaps.getStoredSize(), snapshotSize);
    gaps.addSourceIfAbsent(OWN_CLUSTER_ID, snapshotSize);
    return gaps;
  }
}
