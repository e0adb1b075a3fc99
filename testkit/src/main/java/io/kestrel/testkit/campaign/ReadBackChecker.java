package io.kestrel.testkit.campaign;

import io.kestrel.ledger.Archive;
import io.kestrel.ledger.RegionHistory;
import io.kestrel.storage.disk.FileNames;
import io.kestrel.storage.disk.Frames;
import io.kestrel.testkit.disk.SimulatedDisk;
import io.kestrel.testkit.disk.SimulatedObjectStore;
import io.kestrel.testkit.simulator.SimulatedReplica;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.simulator.SimulationFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks from outside that a remaining region has read its copies back before a retired one is
 * released. A simulated history is so short that the scrub usually prevents the loss itself.
 */
final class ReadBackChecker {
  private final Simulation simulation;
  private final int clusterId;
  private final int voterCount;
  private final int weakQuorumSize;
  private final long floor;
  private final long droppedSegmentCount;
  private final @Nullable SimulatedObjectStore store;
  private final List<BooleanSupplier> unnoticedDamageTests = new ArrayList<>();

  private ReadBackChecker(Simulation simulation, int clusterId) {
    this.simulation = simulation;
    this.clusterId = clusterId;
    List<SimulatedReplica> voters = listRunningVoters(simulation, clusterId);
    voterCount = voters.size();
    weakQuorumSize = simulation.getNewestLedger().getConfiguration(clusterId).getWeakQuorumSize();
    RegionHistory history = simulation.getArchives().getHistory(clusterId);
    floor = history.getRetentionFloor();
    droppedSegmentCount = floor / voters.getFirst().getStorage().entries().getSegmentEntryCount();
    Archive archive = history.archive();
    store = archive == null ? null : simulation.getArchives().getStore(archive.location());
    var _ = takeReadObjects();
  }

  /** Flips a bit in each voter's oldest retained segment, and starts to record the reads. */
  static ReadBackChecker damageDisks(Simulation simulation, int clusterId) {
    ReadBackChecker checker = new ReadBackChecker(simulation, clusterId);
    String namePrefix = "/" + FileNames.formatName(checker.floor, "-");
    for (SimulatedReplica voter : listRunningVoters(simulation, clusterId)) {
      SimulatedDisk disk = voter.getDisk();
      for (String path : disk.listPaths()) {
        if (path.contains(namePrefix) && path.endsWith(".segment")) {
          checker.unnoticedDamageTests.add(disk.damageFile(path, Frames.HEADER_BYTES));
        }
      }
    }
    return checker;
  }

  static void checkMajority(List<ReadBackChecker> remainingRegions) {
    List<String> problems =
        remainingRegions.stream().flatMap(each -> Stream.ofNullable(each.findProblem())).toList();
    SimulationFailure.check(
        2 * problems.size() < remainingRegions.size(),
        "P1",
        "a retired region was released, but %s",
        String.join(", and ", problems));
  }

  private @Nullable String findProblem() {
    Set<String> readObjects = takeReadObjects();
    long unreadCount =
        LongStream.range(0, droppedSegmentCount)
            .filter(index -> !readObjects.contains("segment-" + index))
            .count();
    if (unreadCount > 0) {
      return "the archive of clusterId=%d has %d unread segments".formatted(clusterId, unreadCount);
    }
    long intactCount =
        voterCount - unnoticedDamageTests.stream().filter(BooleanSupplier::getAsBoolean).count();
    boolean isSegmentDropped =
        simulation.getArchives().getHistory(clusterId).getRetentionFloor() > floor;
    return isSegmentDropped || intactCount >= weakQuorumSize
        ? null
        : "%d voters of clusterId=%d have noticed their damaged segment, expected %d"
            .formatted(intactCount, clusterId, weakQuorumSize);
  }

  private Set<String> takeReadObjects() {
    return store == null
        ? Set.of()
        : store.takeReadNames().stream()
            .map(name -> name.replaceFirst("\\..*", ""))
            .collect(Collectors.toSet());
  }

  /** Omits the twins that have been stopped. */
  static List<SimulatedReplica> listRunningVoters(Simulation simulation, int clusterId) {
    return simulation.getVoters(clusterId).stream().filter(SimulatedReplica::isRunning).toList();
  }
}
