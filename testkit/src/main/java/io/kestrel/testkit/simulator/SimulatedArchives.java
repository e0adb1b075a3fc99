package io.kestrel.testkit.simulator;

import io.kestrel.core.store.ArchiveOwner;
import io.kestrel.ledger.Archive;
import io.kestrel.ledger.RegionHistory;
import io.kestrel.protocol.command.ArchiveLocation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SetArchive;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.storage.archive.ObjectStores;
import io.kestrel.testkit.disk.SimulatedObjectStore;
import io.kestrel.testkit.disk.SimulatedStorage;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The stores of the regions' archives, and what an operator does with them. */
public final class SimulatedArchives {
  private final Simulation simulation;
  private final Map<ArchiveLocation, SimulatedObjectStore> stores = new HashMap<>();
  private final Map<Integer, Duration> delaysByClusterId = new HashMap<>();

  SimulatedArchives(Simulation simulation) {
    this.simulation = simulation;
  }

  public SimulatedObjectStore getStore(ArchiveLocation location) {
    return stores.computeIfAbsent(location, _ -> new SimulatedObjectStore());
  }

  /** Makes each task of a region's replicas that uses an archive take {@code delay} longer. */
  public void setDelay(int clusterId, Duration delay) {
    delaysByClusterId.put(clusterId, delay);
  }

  Duration getDelay(int clusterId) {
    return delaysByClusterId.getOrDefault(clusterId, Duration.ZERO);
  }

  /** Initializes a new store for a region. */
  public ArchiveLocation createStore(int clusterId) {
    ArchiveLocation location = new ArchiveLocation("/archive-" + stores.size());
    initializeStore(location, clusterId);
    return location;
  }

  public void initializeStore(ArchiveLocation location, int clusterId) {
    var owner =
        new ArchiveOwner(
            simulation.getRegions().get(clusterId), simulation.getGenesis().getNetworkId());
    var _ = ObjectStores.assignStore(getStore(location), owner.formatText());
  }

  /** With a null {@code location}, the region's voters store everything again. */
  public CompletableFuture<ResultCode> setArchive(
      int clusterId, @Nullable ArchiveLocation location, long retainedEntryCount) {
    return simulation
        .getOperator()
        .submit(
            new Scope.RegionScope(clusterId),
            List.of(new SetArchive(location, retainedEntryCount, /* allowsMutableStore= */ false)));
  }

  public RegionHistory getHistory(int clusterId) {
    return simulation.getNewestLedger().getClusters().get(clusterId).getHistory();
  }

  /**
   * Returns whether the region holds all that it has dropped, and each recorded segment is intact.
   */
  public boolean isIntact(int clusterId) {
    RegionHistory history = getHistory(clusterId);
    Archive archive = history.archive();
    int level = SimulatedStorage.SETTINGS.layout().segmentLevel();
    return history.holdsDroppedPrefix()
        && (archive == null
            || archive.ranges().stream()
                .flatMap(
                    range ->
                        LongStream.range(range.start() >>> level, range.end() >>> level)
                            .mapToObj(index -> range.formatObjectName("segment-" + index)))
                .allMatch(getStore(archive.location())::isIntact));
  }
}
