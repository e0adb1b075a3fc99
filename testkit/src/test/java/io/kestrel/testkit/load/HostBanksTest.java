package io.kestrel.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.testkit.history.SubmissionTable;
import io.kestrel.testkit.traffic.TrafficPlanner;
import io.kestrel.testkit.workload.WorkloadParser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostBanksTest {
  @ParameterizedTest
  @CsvSource({"19500, 20000, 1", "19501, 20000, 2", "105750, 20000, 6", "600, 400, 3"})
  void startsAsManyProcessesAsTheSocketsNeed(
      long socketCount, long maxFileCount, int expectedCount) {
    assertThat(HostBanks.countProcesses(socketCount, maxFileCount)).isEqualTo(expectedCount);
  }

  @Test
  void dealsEachBankToOneShare() {
    BitSet bankIds = createBankIds(2, 4, 6, 8, 9);

    assertThat(HostBanks.divideBanks(bankIds, 2))
        .containsExactly(createBankIds(2, 6, 9), createBankIds(4, 8));
    assertThat(HostBanks.divideBanks(bankIds, 0)).containsExactly(bankIds);
    assertThat(HostBanks.divideBanks(new BitSet(), 2)).isEmpty();
  }

  @Test
  void outcomesOfEachShareFillOneTable(@TempDir Path directory) throws IOException {
    TrafficPlanner planner =
        new TrafficPlanner(
            WorkloadParser.parseText(
                """
                topology.replicas = { lagos = 4 }
                population.banks = 3
                traffic.rate = [[0, 10]]
                """));
    SubmissionTable expected = planner.planSubmissions(0);
    SubmissionTable actual = planner.planSubmissions(0);
    for (BitSet share : HostBanks.divideBanks(createBankIds(1, 2, 3), 2)) {
      SubmissionTable written = planner.planSubmissions(0);
      for (int row = 0; row < written.getRowCount(); row++) {
        if (share.get(written.getBankId(row))) {
          for (SubmissionTable table : List.of(written, expected)) {
            table.recordReceipt(
                row,
                SubmissionTable.Status.CONFLICT,
                -row,
                2L * row,
                ResultCode.INSUFFICIENT_FUNDS);
          }
        }
      }
      new OutcomeFiles(directory, share).writeOutcomes(written);
      new OutcomeFiles(directory, share).readOutcomes(actual);
    }

    assertThat(actual).usingRecursiveComparison().isEqualTo(expected);
  }

  private static BitSet createBankIds(int... bankIds) {
    return IntStream.of(bankIds).collect(BitSet::new, BitSet::set, BitSet::or);
  }
}
