package io.kestrel.testkit.campaign;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.command.ArchiveLocation;
import io.kestrel.testkit.disk.SimulatedObjectStore;
import io.kestrel.testkit.simulator.SimulatedArchives;
import io.kestrel.testkit.simulator.Simulation;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Gives regions archives, and makes those fail or change. The last region's loses no data. */
final class ArchiveFaults {
  private final Simulation simulation;
  private final SimulatedArchives archives;
  private final RandomGenerator random;
  private final int regionCount;
  private final Map<ArchiveLocation, Integer> clusterIdsByLocation = new LinkedHashMap<>();

  ArchiveFaults(Simulation simulation, RandomGenerator random) {
    this.simulation = simulation;
    this.random = random;
    archives = simulation.getArchives();
    regionCount = simulation.getGenesis().getClusters().size();
    for (int clusterId = 0; clusterId < regionCount; clusterId++) {
      if (clusterId == 0 || random.nextInt(3) > 0) {
        setNewArchive(clusterId);
      }
    }
  }

  void injectFault(boolean losesData) {
    List<ArchiveLocation> locations = List.copyOf(clusterIdsByLocation.keySet());
    ArchiveLocation location = locations.get(random.nextInt(locations.size()));
    int clusterId = requireNonNull(clusterIdsByLocation.get(location));
    SimulatedObjectStore store = archives.getStore(location);
    int kind = random.nextInt(losesData && clusterId < regionCount - 1 ? 14 : 7);
    simulation
        .getLog()
        .createDiagnostics("faults")
        .recordEvent("archive_fault", "%s kind=%d", location, kind);
    switch (kind) {
      case 0 -> store.setDown(true);
      case 1 -> store.setFull(true);
      case 2 -> archives.setDelay(clusterId, Duration.ofMillis(100L << random.nextInt(8)));
      case 3, 4 -> restoreStores();
      case 5 -> setNewArchive(clusterId);
      case 6 -> {
        var _ = archives.setArchive(clusterId, random.nextBoolean() ? null : location, 0);
      }
      case 7, 8 -> store.damageObject("segment-", random);
      case 9, 10 -> store.damageObject("run-", random);
      case 11 -> store.makeObjectUnreadable("segment-", random);
      case 12 -> store.makeObjectUnreadable("run-", random);
      default -> store.deleteObjects("");
    }
  }

  /** Makes each store usable. Lost objects stay lost. */
  void restoreStores() {
    clusterIdsByLocation.forEach(
        (location, clusterId) -> {
          archives.getStore(location).setDown(false);
          archives.getStore(location).setFull(false);
          archives.setDelay(clusterId, Duration.ZERO);
          archives.initializeStore(location, clusterId);
        });
  }

  private void setNewArchive(int clusterId) {
    ArchiveLocation location = archives.createStore(clusterId);
    clusterIdsByLocation.put(location, clusterId);
    var _ = archives.setArchive(clusterId, location, random.nextInt(3) * 50L);
  }
}
