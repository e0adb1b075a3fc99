package io.kestrel.testkit.campaign;

import io.kestrel.ledger.Archive;
import io.kestrel.storage.disk.FileNames;
import io.kestrel.storage.disk.Frames;
import io.kestrel.testkit.disk.SimulatedDisk;
import io.kestrel.testkit.disk.SimulatedObjectStore;
import io.kestrel.testkit.simulator.SimulatedReplica;
import io.kestrel.testkit.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Faults after which the history survives only by one rule of the stores. Random faults rarely hit
 * every copy, so each seed of {@link ArchiveScenario} adds one of these to an intact network.
 */
record LastCopyFaults(Simulation simulation, Duration timeout) {
  private static final String FIRST_SEGMENT_PREFIX = "segment-0.";

  void injectFault(long seed) {
    List<Integer> clusterIds = simulation.getNewestLedger().getTopology().clusterIds();
    if (clusterIds.size() == 1 || seed % 3 == 0) {
      failSyncsAndLosePower();
    } else if (seed % 3 == 1) {
      forEachFirstObject(
          clusterIds.getFirst(),
          (store, name) -> store.makeObjectUnreadable(name, simulation.getRandom()));
    } else {
      retireLastIntactRegion(clusterIds);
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

  /** Damages the first segment in every other region, and destroys each disk at its release. */
  private void retireLastIntactRegion(List<Integer> clusterIds) {
    int retiredId = clusterIds.getLast();
    List<SimulatedReplica> leaving = listRunningVoters(retiredId);
    for (int clusterId : clusterIds.subList(0, clusterIds.size() - 1)) {
      // The scrub of a slow store finds the damage later than the release could follow.
      simulation.getArchives().setDelay(clusterId, Duration.ofMillis(700));
      forEachFirstObject(
          clusterId,
          (store, name) -> {
            if (store.isIntact(name)) {
              store.flipBit(name, Frames.HEADER_BYTES);
            }
          });
      simulation.getVoters(clusterId).stream()
          .map(SimulatedReplica::getDisk)
          .forEach(LastCopyFaults::damageFirstSegment);
    }
    var _ = simulation.getOperator().retireRegion(retiredId, clusterIds.getFirst());
    simulation.runUntil(
        "the retired region is released",
        () ->
            leaving.stream()
                .anyMatch(
                    replica -> replica.getReplica().getStatus().membership().canBeSwitchedOff()),
        timeout);
    simulation.getReplicas(retiredId).forEach(SimulatedReplica::losePower);
    for (int clusterId : simulation.getNewestLedger().getTopology().clusterIds()) {
      simulation.getArchives().setDelay(clusterId, Duration.ZERO);
      // A restart drops the entries that are still in memory.
      for (SimulatedReplica voter : listRunningVoters(clusterId)) {
        voter.kill();
        voter.start();
      }
    }
  }

  /** Omits the twins that have been stopped. */
  private List<SimulatedReplica> listRunningVoters(int clusterId) {
    return simulation.getVoters(clusterId).stream().filter(SimulatedReplica::isRunning).toList();
  }

  private static void damageFirstSegment(SimulatedDisk disk) {
    disk.listPaths().stream()
        .filter(
            path -> path.contains("/" + FileNames.formatName(0, "-")) && path.endsWith(".segment"))
        .forEach(path -> disk.flipBit(path, Frames.HEADER_BYTES, 0));
  }

  private void forEachFirstObject(int clusterId, BiConsumer<SimulatedObjectStore, String> fault) {
    Archive archive = simulation.getArchives().getHistory(clusterId).archive();
    if (archive != null) {
      SimulatedObjectStore store = simulation.getArchives().getStore(archive.location());
      store.listNames(FIRST_SEGMENT_PREFIX).forEach(name -> fault.accept(store, name));
    }
  }
}
