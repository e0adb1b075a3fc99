package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.command.IdRun;
import io.kestrel.storage.index.RunLayout;
import io.kestrel.testkit.disk.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every voter's copy of one ID run is damaged, and the run's first entries are dropped. */
class DamagedRunRepairTest extends ArchiveScenarioSteps {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void votersRepairARunFromEachOthersIntactPartitions(boolean restartsVoters) {
    runLayout = new RunLayout(2, List.of(5, 8, 13));
    TransferReceipt old = startSmallNetwork(4);
    setNewArchive(FRANKFURT);
    growLedger(700);
    waitUntilDropped(FRANKFURT, 256);
    simulation.getBanks().stopTraffic();
    simulation.runFor(Duration.ofSeconds(70));
    List<SimulatedReplica> voters = simulation.getVoters(FRANKFURT);
    IdRun run = voters.getFirst().getStorage().idIndex().listLocalRuns().getFirst();
    assertThat(run.end()).isEqualTo(256);
    String path = "id-runs/%019d-%019d.run".formatted(run.start(), run.end());

    for (int index = 0; index < voters.size(); index++) {
      SimulatedDisk disk = voters.get(index).getDisk();
      disk.flipBit(
          path, index == 0 && restartsVoters ? 20 : disk.getFileSize(path) - 1 - 700 * index, 0);
    }
    voters.forEach(voter -> countReadablePartitions(voter, run));
    if (restartsVoters) {
      voters.forEach(this::restartReplica);
      voters.forEach(this::waitUntilVoting);
    }

    runUntil(
        "the repair",
        () ->
            voters.stream()
                .allMatch(voter -> voter.getStorage().idIndex().listLocalRuns().contains(run)));
    for (SimulatedReplica voter : voters) {
      assertThat(countReadablePartitions(voter, run)).isGreaterThanOrEqualTo(15);
      assertThat(voter.getStorage().idIndex().listLocalRuns()).contains(run);
      assertThat(voter.getDisk().listPaths()).noneMatch(name -> name.endsWith(".damaged"));
    }
    assertRetryKeepsPosition(old);
  }

  /** Reads each partition, as a peer's requests would. */
  private static long countReadablePartitions(SimulatedReplica voter, IdRun run) {
    return IntStream.range(0, 32)
        .filter(partition -> voter.getStorage().idIndex().readPartition(run, partition) != null)
        .count();
  }
}
