package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.EntryLayout;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.storage.disk.StorageThreads;
import io.kestrel.storage.entries.SegmentStore;
import io.kestrel.testkit.disk.SimulatedDisk;
import io.kestrel.testkit.disk.SimulatedStorage;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A replica is restored from a backup of another history, shorter or longer than the ledger. */
class ForkedBackupTest extends MembershipScenario {
  @ParameterizedTest
  @CsvSource({"100,10,1", "1500,1,10"})
  void replicaKeepsNoEntryAndNoIdOfTheBackup(
      int forkedEntryCount, int firstCallsPerSecond, int secondCallsPerSecond) {
    List<Entry> forkedEntries = createForkedEntries(forkedEntryCount);
    startNetwork(4);
    SimulatedReplica replica = listFollowers(FRANKFURT).getFirst();
    replica.kill();
    replica.replaceDisk(createDisk(forkedEntries));

    for (int callsPerSecond : List.of(firstCallsPerSecond, secondCallsPerSecond)) {
      replica.kill();
      simulation.getBanks().startTraffic(callsPerSecond);
      simulation.runFor(LONG_OUTAGE);
      simulation.getBanks().stopTraffic();
      replica.start();
      waitUntilVoting(replica);
      waitUntilComplete(replica);
      simulation.runFor(TIME_TO_VOTE);
    }

    EntryStore store = replica.getStorage().entries();
    assertThat(store.readEntries(new PositionRange(0, store.getSize()), Integer.MAX_VALUE))
        .as("entries")
        .map(Entry::fromBytes)
        .isEqualTo(simulation.getOrderChecker().getEntries());
    List<TransferKey> forkedKeys =
        forkedEntries.stream()
            .filter(TransferEntry.class::isInstance)
            .map(entry -> EntryLayout.getTransferKey(entry.toBytes(), 0))
            .toList();
    assertThat(replica.getStorage().idIndex().findPositions(forkedKeys))
        .as("positions")
        .containsOnly(TransferIdIndex.ABSENT);
  }

  private static List<Entry> createForkedEntries(int entryCount) {
    Simulation fork = new Simulation(SimulationSettings.create(1_000, 4)).start();
    fork.getBanks().startTraffic(500);
    fork.runUntil("the history", () -> fork.getNewestLedger().getSize() >= entryCount, TIMEOUT);
    return fork.getOrderChecker().getEntries();
  }

  private static SimulatedDisk createDisk(List<Entry> entries) {
    SimulatedDisk disk = new SimulatedDisk();
    try (SegmentStore store =
        new SegmentStore(
            disk.getRoot().openSubdirectory("entries"),
            SimulatedStorage.SETTINGS.layout(),
            SimulatedStorage.SETTINGS.recentEntryBytes(),
            new StorageThreads(_ -> Runnable::run, Runnable::run))) {
      store.reset(new MerkleFrontier());
      entries.stream().map(Entry::toBytes).forEach(bytes -> store.append(bytes, 0, bytes.length));
    }
    return disk;
  }
}
