package io.kestrel.testkit.workload;

import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The clusters of the genesis and the links between them.
 *
 * @param replicaCounts voters by region, in coordinator preference order
 * @param acceptors the regions that are acceptors
 * @param siteCounts the voters of a network's only cluster by location; empty if each cluster is in
 *     its own region
 * @param jitterMillis upper bound of the uniform extra delay of a round trip
 * @param retainedEntryCount the retention of each region's archive; 0 for no archives
 * @param packets null if each replica delays its own messages instead
 */
public record Topology(
    SequencedMap<String, Integer> replicaCounts,
    List<String> acceptors,
    SequencedMap<String, Integer> siteCounts,
    double delayScale,
    double jitterMillis,
    long preloadedEntryCount,
    long retainedEntryCount,
    @Nullable PacketConditions packets) {

  public List<String> getRegions() {
    return List.copyOf(replicaCounts.keySet());
  }
}
