package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.TransferReceipt;
import io.kestrel.core.archive.ArchiveStatus;
import io.kestrel.protocol.command.ArchiveLocation;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.storage.index.RunLayout;
import io.kestrel.testkit.disk.SimulatedObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The steps that the tests of archives share. */
abstract class ArchiveScenarioSteps extends MembershipScenario {
  static final int RETAINED_ENTRY_COUNT = 100;
  static final int FINAL_RUN_ENTRY_COUNT = 512;
  static final int BANK_ID = SimulatedBanks.getFirstBankId(FRANKFURT);

  RunLayout runLayout = new RunLayout(2, List.of(5, 7, 9));

  /** Starts a network, and returns one of Frankfurt's first transfers. */
  TransferReceipt startSmallNetwork(int... voterCounts) {
    createNetwork(
        settings -> settings.withSnapshotInterval(new SnapshotInterval(200, 2_000)), voterCounts);
    simulation.setRunLayout(runLayout);
    simulation.start().getBanks().startTraffic(10);
    return Stream.generate(() -> saveTransfer(FRANKFURT))
        .filter(receipt -> receipt.getResult() == ResultCode.OK)
        .findFirst()
        .orElseThrow();
  }

  void growLedger(long size) {
    simulation.getBanks().startTraffic(200);
    runUntil("ledgerSize=" + size, () -> simulation.getNewestLedger().getSize() >= size);
    simulation.getBanks().startTraffic(5);
  }

  SimulatedObjectStore setNewArchive(int clusterId) {
    ArchiveLocation location = simulation.getArchives().createStore(clusterId);
    var _ = simulation.getArchives().setArchive(clusterId, location, RETAINED_ENTRY_COUNT);
    return simulation.getArchives().getStore(location);
  }

  void disableArchive(int clusterId) {
    var _ = simulation.getArchives().setArchive(clusterId, null, 0);
    runUntil("no retention floor", () -> getArchiveStatus(clusterId).retentionFloor() == 0);
    simulation.runFor(Duration.ofSeconds(2));
  }

  /** Returns once the region's voters have dropped the first final ID run and its entries. */
  void dropFirstRun(int clusterId) {
    growLedger(2 * FINAL_RUN_ENTRY_COUNT);
    waitUntilDropped(clusterId, FINAL_RUN_ENTRY_COUNT);
    assertThat(getLeader(clusterId).getStorage().idIndex().listLocalRuns())
        .allMatch(run -> run.start() >= FINAL_RUN_ENTRY_COUNT);
  }

  void waitUntilDropped(int clusterId, long size) {
    runUntil(
        "retentionFloor=" + size,
        () ->
            simulation.getVoters(clusterId).stream()
                .filter(SimulatedReplica::isRunning)
                .allMatch(voter -> getSyncStatus(voter).archive().retentionFloor() >= size));
    simulation.runFor(Duration.ofSeconds(2));
  }

  void waitUntilIntact(int clusterId) {
    runUntil(
        "an intact archive",
        () -> simulation.getOperator().isIdle() && simulation.getArchives().isIntact(clusterId));
  }

  ArchiveStatus getArchiveStatus(int clusterId) {
    return getSyncStatus(getLeader(clusterId)).archive();
  }

  void assertServesAllEntries(SimulatedReplica replica) {
    assertThat(OldEntryChecker.servesAllEntries(simulation, replica, TIMEOUT))
        .as("%s serves every entry", replica.getName())
        .isTrue();
  }

  <T> T awaitResult(CompletableFuture<T> future) {
    return simulation.await("a result", future, TIMEOUT);
  }

  void waitUntilBoundRenewed(int networkEpoch, int clusterId) {
    long deadlineNanos = simulation.getEvents().getNowNanos() + TIMEOUT.multipliedBy(3).toNanos();
    while (!awaitResult(simulation.getOperator().readLossBoundRenewed(networkEpoch, clusterId))) {
      assertThat(simulation.getEvents().getNowNanos())
          .as("time of the renewal of networkEpoch=%d", networkEpoch)
          .isLessThan(deadlineNanos);
    }
  }
}
