package io.kestrel.testkit.campaign;

import io.kestrel.ledger.Archive;
import io.kestrel.storage.disk.Frames;
import io.kestrel.testkit.disk.SimulatedObjectStore;
import io.kestrel.testkit.simulator.SimulatedReplica;
import io.kestrel.testkit.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Faults after which the history survives only by one rule of the stores. Random faults rarely hit
 * every copy, so each seed of {@link ArchiveScenario} adds one of these to an intact network.
 */
record LastCopyFaults(Simulation simulation, Duration timeout) {
  private static final String FIRST_SEGMENT_PREFIX = "segment-0.";
  private static final Duration SLOW_STORE_DELAY = Duration.ofMillis(1_500);

  void injectFault(long seed) {
    List<Integer> clusterIds = simulation.getNewestLedger().getTopology().clusterIds();
    if (clusterIds.size() == 1 || seed % 3 == 0) {
      failSyncsAndLosePower();
    } else if (seed % 3 == 1) {
      forEachFirstObject(
          clusterIds.getFirst(),
          (store, name) -> store.makeObjectUnreadable(name, simulation.getRandom()));
    } else {
      retireLastIntactRegion(clusterIds, /* damagesArchives= */ seed % 2 == 0);
    }
  }

  /** The restarted processes still read the bytes of their failed syncs from the page cache. */
  private void failSyncsAndLosePower() {
    List<SimulatedReplica> replicas =
        simulation.getReplicas().stream().filter(SimulatedReplica::isRunning).toList();
    simulation.getBanks().startTraffic(20);
    replicas.forEach(SimulatedReplica::fillDiskPool);
    simulation.runFor(Duration.ofSeconds(1));
    replicas.forEach(replica -> replica.setDiskFull(false));
    replicas.forEach(SimulatedReplica::start);
    simulation.runFor(Duration.ofSeconds(3));
    replicas.forEach(SimulatedReplica::losePower);
    replicas.forEach(SimulatedReplica::start);
    simulation.getBanks().stopTraffic();
    simulation.runUntil(
        "every submission has an outcome",
        () -> simulation.getBanks().getOpenSubmissionCount() == 0,
        timeout);
  }

  /**
   * Damages the oldest segment of each disk in every other region, and destroys each retired disk
   * at its release. With {@code damagesArchives}, their stores are also damaged and slow, so that
   * their read-back decides the release. Otherwise they keep no archive, whose uploads would find
   * the damage.
   */
  private void retireLastIntactRegion(List<Integer> clusterIds, boolean damagesArchives) {
    int retiredId = clusterIds.getLast();
    List<Integer> remainingIds = clusterIds.subList(0, clusterIds.size() - 1);
    List<SimulatedReplica> leaving = ReadBackChecker.listRunningVoters(simulation, retiredId);
    if (!damagesArchives) {
      remainingIds.forEach(this::disableArchive);
    }
    // A scrub would find the damage of so short a history at once, but not just after a start.
    remainingIds.forEach(this::restartVoters);
    List<ReadBackChecker> checkers = new ArrayList<>();
    for (int clusterId : remainingIds) {
      if (damagesArchives) {
        simulation.getArchives().setDelay(clusterId, SLOW_STORE_DELAY);
        forEachFirstObject(
            clusterId,
            (store, name) -> {
              if (store.isIntact(name)) {
                store.flipBit(name, Frames.HEADER_BYTES);
              }
            });
      }
      checkers.add(ReadBackChecker.damageDisks(simulation, clusterId));
    }
    var _ = simulation.getOperator().retireRegion(retiredId, clusterIds.getFirst());
    simulation.runUntil(
        "the retired region is released",
        () ->
            leaving.stream()
                .anyMatch(
                    replica -> replica.getReplica().getStatus().membership().canBeSwitchedOff()),
        timeout);
    ReadBackChecker.checkMajority(checkers);
    simulation.getReplicas(retiredId).forEach(SimulatedReplica::losePower);
    for (int clusterId : simulation.getNewestLedger().getTopology().clusterIds()) {
      simulation.getArchives().setDelay(clusterId, Duration.ZERO);
      // A restart drops the entries that are still in memory.
      restartVoters(clusterId);
    }
  }

  private void disableArchive(int clusterId) {
    if (simulation.getArchives().getHistory(clusterId).archive() != null) {
      var _ = simulation.getArchives().setArchive(clusterId, null, 0);
    }
    simulation.runUntil(
        "every voter stores the whole ledger",
        () ->
            simulation.getOperator().isIdle()
                && ReadBackChecker.listRunningVoters(simulation, clusterId).stream()
                    .map(voter -> voter.getReplica().getStatus().sync())
                    .allMatch(
                        sync -> sync.historyComplete() && sync.archive().retentionFloor() == 0),
        timeout);
  }

  private void restartVoters(int clusterId) {
    for (SimulatedReplica voter : ReadBackChecker.listRunningVoters(simulation, clusterId)) {
      voter.kill();
      voter.start();
    }
  }

  private void forEachFirstObject(int clusterId, BiConsumer<SimulatedObjectStore, String> fault) {
    Archive archive = simulation.getArchives().getHistory(clusterId).archive();
    if (archive != null) {
      SimulatedObjectStore store = simulation.getArchives().getStore(archive.location());
      store.listNames(FIRST_SEGMENT_PREFIX).forEach(name -> fault.accept(store, name));
    }
  }
}
