package io.kestrel.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.ReplicaReport;
import io.kestrel.protocol.api.OperatorStatus;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Member;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RegionStatusTest {
  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "2, true", "4, true"})
  void regionIsIndexingOnlyIfACorrectVoterSaysSo(int indexingCount, boolean isExpected) {
    List<ReplicaReport> reports =
        IntStream.rangeClosed(1, 4)
            .mapToObj(number -> createReport(number, number <= indexingCount ? 500 : 0))
            .toList();

    assertThat(RegionStatus.summarize("lagos", reports).isIndexingHistory()).isEqualTo(isExpected);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "1, false"})
  void regionIsHealthyOnlyOnceEveryVoterHasReadItsDiskBack(int entryCount, boolean isExpected) {
    RegionStatus status =
        RegionStatus.summarize(
            "lagos",
            IntStream.rangeClosed(1, 4)
                .mapToObj(
                    number ->
                        createReport(number, formatReadBackStatus(number == 4 ? entryCount : 0)))
                .toList());

    assertThat(status.isHealthy()).isEqualTo(isExpected);
    assertThat(status.voters().getLast().describeProblems().contains("keep the disks"))
        .isEqualTo(!isExpected);
  }

  @Test
  void readBackHidesNoVoterThatDoesNotVote() {
    RegionStatus status = summarizeDuringReadBack("{}");

    assertThat(RegionStatus.describeWait(List.of(status), true))
        .singleElement()
        .asString()
        .startsWith("Waiting for lagos-4 (recovering)");
  }

  @ParameterizedTest
  @CsvSource({"true, 0, true", "false, 0, false", "true, 1, false"})
  void onlyReadBacksRemainIfAllRegionsAreListedAndNoVoterIsBehind(
      boolean isComplete, long minLedgerSize, boolean isExpected) {
    RegionStatus status =
        summarizeDuringReadBack(formatReadBackStatus(0)).requireLedgerSize(minLedgerSize);

    assertThat(
            RegionStatus.describeWait(List.of(status), isComplete).stream()
                .anyMatch(line -> line.startsWith("Only read-backs remain")))
        .isEqualTo(isExpected);
  }

  @ParameterizedTest
  @CsvSource({
    "4, 0, 1, true",
    "4, 1, 0, false",
    "4, 4, -3, false",
    "7, 1, 1, true",
    "7, 2, 0, false"
  })
  void voterThatLacksHistoryLowersTheMargin(
      int voterCount, int incompleteCount, int expectedMargin, boolean isReady) {
    RegionStatus status =
        RegionStatus.summarize(
            "lagos",
            IntStream.rangeClosed(1, voterCount)
                .mapToObj(
                    number -> createReport(number, formatStatus(number <= incompleteCount, 0)))
                .toList());

    assertThat(status.computeFailureMargin().value()).isEqualTo(expectedMargin);
    assertThat(status.isReady()).isEqualTo(isReady);
    assertThat(status.isHealthy()).isEqualTo(incompleteCount == 0);
  }

  private static RegionStatus summarizeDuringReadBack(String lastDetailsJson) {
    return RegionStatus.summarize(
        "lagos",
        List.of(
            createReport(1, formatReadBackStatus(1)),
            createReport(2, formatReadBackStatus(0)),
            createReport(3, formatReadBackStatus(0)),
            createReport(4, lastDetailsJson)));
  }

  private static String formatReadBackStatus(int unverifiedEntryCount) {
    return formatStatus(/* lacksHistory= */ false, unverifiedEntryCount);
  }

  private static String formatStatus(boolean lacksHistory, int unverifiedEntryCount) {
    return """
    {"health": {"diagnosis": {"voting": true, "lacks_history": %b}},
     "sync": {"history_complete": true, "unverified_entry_count": %d}}\
    """
        .formatted(lacksHistory, unverifiedEntryCount);
  }

  private static ReplicaReport createReport(int number, int unindexedEntryCount) {
    return createReport(
        number, "{\"sync\":{\"unindexed_entry_count\":" + unindexedEntryCount + "}}");
  }

  private static ReplicaReport createReport(int number, String detailsJson) {
    return new ReplicaReport(
        new Member(
            "lagos-" + number,
            PublicKey.parseHex(("0" + number).repeat(32)),
            "localhost:100" + number,
            "localhost:200" + number),
        OperatorStatus.newBuilder().setDetailsJson(detailsJson).build(),
        "");
  }
}
