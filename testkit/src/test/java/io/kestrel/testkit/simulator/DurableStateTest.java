package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.core.chain.LogRecord;
import io.kestrel.core.store.WriteAheadLog;
import io.kestrel.protocol.genesis.SnapshotInterval;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The durability checker counts a batch only while the log retains a synced copy of it. */
class DurableStateTest extends MembershipScenario {
  private record CopiedLog(WriteAheadLog log, long firstCopyAddress) {}

  @Test
  void countsASyncedBatchThatHasAnUnsyncedCopy() {
    List<CopiedLog> logs = appendUnsyncedCopies();

    assertThatCode(() -> logs.forEach(copied -> copied.log().prune(0))).doesNotThrowAnyException();
  }

  @Test
  void reportsABatchThatIsPrunedBeforeItsCopyIsSynced() {
    List<CopiedLog> logs = appendUnsyncedCopies();

    assertThatThrownBy(() -> logs.forEach(copied -> copied.log().prune(copied.firstCopyAddress())))
        .isInstanceOf(SimulationFailure.class)
        .hasMessageContaining("is durable only in");
  }

  private List<CopiedLog> appendUnsyncedCopies() {
    // Without a snapshot, the log has the only durable copy of the entry.
    SnapshotInterval interval = new SnapshotInterval(1_000_000, Duration.ofDays(1).toMillis());
    createNetwork(settings -> settings.withSnapshotInterval(interval), 4);
    simulation.start();
    // The first cut starts an interval, and its snapshot's flush has a random delay.
    runUntil(
        "the first snapshot",
        () ->
            simulation.getReplicas().stream()
                .noneMatch(replica -> replica.getStorage().snapshots().listSequences().isEmpty()));
    List<LogRecord> copies = new ArrayList<>();
    getLeader(FRANKFURT)
        .getReplica()
        .addChainListener((_, batch, _) -> copies.add(new LogRecord.ReceivedBatch(batch)));
    simulation.await(
        "the receipt",
        simulation.getBanks().submitNew(SimulatedBanks.getFirstBankId(FRANKFURT)),
        TIMEOUT);
    simulation.runFor(Duration.ofSeconds(1));
    List<CopiedLog> logs = new ArrayList<>();
    for (SimulatedReplica replica : simulation.getReplicas(FRANKFURT)) {
      WriteAheadLog log = replica.getStorage().log();
      logs.add(new CopiedLog(log, copies.stream().map(log::append).toList().getFirst()));
    }
    return logs;
  }
}
