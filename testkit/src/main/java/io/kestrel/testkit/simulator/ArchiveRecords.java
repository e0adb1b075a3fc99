package io.kestrel.testkit.simulator;

import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.command.ArchiveLocation;
import io.kestrel.protocol.command.ArchivedRange;
import io.kestrel.protocol.command.HistoryStatement;
import io.kestrel.protocol.command.SetArchive;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.genesis.Topology;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.storage.disk.ByteRangeSource;
import io.kestrel.storage.entries.SealedSegmentReader;
import io.kestrel.storage.entries.SegmentLayout;
import io.kestrel.testkit.disk.SimulatedObjectStore;
import io.kestrel.testkit.disk.SimulatedStorage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What the archives hold, from the canonical ledger's commands and the stores' objects. It uses no
 * state of a replica. An object that a fault took still counts, like a lost disk.
 */
final class ArchiveRecords {
  private static final SegmentLayout LAYOUT = SimulatedStorage.SETTINGS.layout();

  private static final class Region {
    @Nullable ArchiveLocation location;

    /** The prefix that is recorded for the current location. */
    long heldSize;

    /** The longest prefix that one of its archives had while every active region held it too. */
    long droppableSize;
  }

  private final Function<ArchiveLocation, SimulatedObjectStore> stores;
  private final Map<Integer, Region> regions = new HashMap<>();

  ArchiveRecords(Function<ArchiveLocation, SimulatedObjectStore> stores) {
    this.stores = stores;
  }

  long getDroppableSize(int clusterId) {
    return getRegion(clusterId).droppableSize;
  }

  boolean hasArchive(int clusterId) {
    return getRegion(clusterId).location != null;
  }

  void recordSettings(int clusterId, SetArchive settings, Topology topology) {
    Region region = getRegion(clusterId);
    if (!Objects.equals(region.location, settings.location())) {
      region.location = settings.location();
      region.heldSize = 0;
    }
    raiseDroppableSizes(topology);
  }

  void recordRange(HistoryStatement statement, Topology topology, List<Entry> canonical) {
    Region region = getRegion(statement.clusterId());
    if (region.location != null) {
      checkSegments(stores.apply(region.location), statement.range(), canonical);
    }
    region.heldSize = Math.max(region.heldSize, statement.range().end());
    raiseDroppableSizes(topology);
  }

  private void raiseDroppableSizes(Topology topology) {
    long size =
        topology.clusterIds().stream().mapToLong(id -> getRegion(id).heldSize).min().orElse(0);
    for (Region region : regions.values()) {
      if (region.location != null) {
        region.droppableSize = Math.max(region.droppableSize, size);
      }
    }
  }

  private static void checkSegments(
      SimulatedObjectStore store, ArchivedRange range, List<Entry> canonical) {
    int level = LAYOUT.segmentLevel();
    for (int index = (int) (range.start() >>> level); index < range.end() >>> level; index++) {
      MerkleFrontier expected = new MerkleFrontier();
      canonical
          .subList(index << level, (index + 1) << level)
          .forEach(entry -> expected.append(entry.toBytes()));
      byte[] object = store.findCreatedObject(range.formatObjectName("segment-" + index));
      try {
        SealedSegmentReader.open(
                ByteRangeSource.wrap(object == null ? new byte[0] : object),
                LAYOUT,
                index,
                expected.getRoot())
            .verifyBlocks();
      } catch (VerificationException exception) {
        throw new SimulationFailure(
            "P1: the ledger records a range that its archive never had: " + exception.getMessage(),
            exception);
      }
    }
  }

  private Region getRegion(int clusterId) {
    return regions.computeIfAbsent(clusterId, _ -> new Region());
  }
}
