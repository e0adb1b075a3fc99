package io.kestrel.core.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.genesis.Topology;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DayHistoryTest {
  @Test
  void dayBeginsOnlyWithAStrictMajorityAndNeverMovesAgain() {
    DayHistory history = appendCut(DayHistory.EMPTY, 0, 10, 10, 10, 10);
    history = appendCut(history, 5, 10, 10, 11, 900);
    assertThat(history.getFirstPosition(11)).isEqualTo(Entry.NO_POSITION);

    history = appendCut(history, 7, 1, 11, 11, 900);
    history = appendCut(history, 8, 1, 11, 0);
    history = appendCut(history, 9, 11, 11, 11);
    assertThat(history.getFirstPosition(11)).isEqualTo(7);
    assertThat(history.getFirstPosition(12)).isEqualTo(Entry.NO_POSITION);
  }

  @Test
  void daysOfAnOutageHaveNoEntries() {
    DayHistory history = appendCut(appendCut(DayHistory.EMPTY, 0, 10), 5, 13);
    assertThat(LongStream.rangeClosed(9, 13).map(history::getFirstPosition))
        .containsExactly(0L, 0L, 5L, 5L, 5L);
  }

  @Test
  void entriesBeforeAMajorityHasABatchBelongToTheFirstDay() {
    DayHistory history = appendCut(appendCut(DayHistory.EMPTY, 0, 10, 0, 0), 3, 10, 10, 0);
    assertThat(history.getFirstPosition(10)).isZero();
    assertThat(history.isUnrecorded(9)).isFalse();
  }

  @Test
  void upgradedLedgerRecordsOnlyWholeDays() {
    DayHistory history = appendCut(appendCut(DayHistory.EMPTY, 500, 10), 600, 11);
    assertThat(history.isUnrecorded(10)).isTrue();
    assertThat(history.isUnrecorded(11)).isFalse();
    assertThat(ByteReader.decode(history.toBytes(), DayHistory::decode)).isEqualTo(history);
  }

  @Test
  void recoveredLedgerRecordsNoDayUntilAfterTheFirstOneOfAMajority() {
    DayHistory history = appendCut(DayHistory.EMPTY, 500, 10, 0);
    assertThat(history.isUnrecorded(9)).isTrue();

    history = appendCut(appendCut(history, 500, 10, 10), 600, 11, 11);
    assertThat(LongStream.rangeClosed(0, 11).filter(history::isUnrecorded)).hasSize(11);
    assertThat(history.getFirstPosition(11)).isEqualTo(600);
  }

  private static DayHistory appendCut(DayHistory history, long firstPosition, long... chainDays) {
    Topology topology = new Topology(0, IntStream.range(0, chainDays.length).boxed().toList());
    return history.appendCut(
        firstPosition,
        topology.findMajorityValue(clusterId -> TimeUnit.DAYS.toMillis(chainDays[clusterId])));
  }
}
