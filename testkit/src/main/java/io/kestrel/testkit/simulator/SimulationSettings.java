package io.kestrel.testkit.simulator;

import io.kestrel.consensus.AgreementEngines;
import io.kestrel.core.runtime.ReplicaSettings;
import io.kestrel.core.runtime.WideAreaPayloads;
import io.kestrel.protocol.genesis.SnapshotInterval;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The network that a {@link Simulation} starts with.
 *
 * @param voterCounts by region, in coordinator preference order
 * @param engineNames the clusters take these in rotation
 * @param payloads the same
 */
public record SimulationSettings(
    long seed,
    SequencedMap<String, Integer> voterCounts,
    List<String> engineNames,
    SnapshotInterval snapshotInterval,
    Duration batchInterval,
    List<WideAreaPayloads> payloads) {
  private static final List<String> REGIONS =
      List.of("frankfurt", "singapore", "sao-paulo", "lagos", "sydney");

  /** Returns settings with one region per count, and snapshots every few seconds. */
  public static SimulationSettings create(long seed, int... voterCounts) {
    SequencedMap<String, Integer> countByRegion = new LinkedHashMap<>();
    for (int index = 0; index < voterCounts.length; index++) {
      String region = index < REGIONS.size() ? REGIONS.get(index) : "region-" + (index + 1);
      countByRegion.put(region, voterCounts[index]);
    }
    return new SimulationSettings(
        seed,
        countByRegion,
        List.of(AgreementEngines.DEFAULT_NAME),
        new SnapshotInterval(200, 4_000),
        Duration.ofNanos(ReplicaSettings.createDefault(0, List.of()).batchIntervalNanos()),
        List.of(WideAreaPayloads.ONE_COPY));
  }

  public String getEngineName(int clusterId) {
    return engineNames.get(clusterId % engineNames.size());
  }

  public WideAreaPayloads getPayloads(int clusterId) {
    return payloads.get(clusterId % payloads.size());
  }

  public SimulationSettings withPayloads(List<WideAreaPayloads> settings) {
    return new SimulationSettings(
        seed, voterCounts, engineNames, snapshotInterval, batchInterval, settings);
  }

  public SimulationSettings withEngineName(String name) {
    return withEngineNames(List.of(name));
  }

  public SimulationSettings withEngineNames(List<String> names) {
    return new SimulationSettings(
        seed, voterCounts, names, snapshotInterval, batchInterval, payloads);
  }

  public SimulationSettings withSnapshotInterval(SnapshotInterval interval) {
    return new SimulationSettings(
        seed, voterCounts, engineNames, interval, batchInterval, payloads);
  }

  public SimulationSettings withBatchInterval(Duration interval) {
    return new SimulationSettings(
        seed, voterCounts, engineNames, snapshotInterval, interval, payloads);
  }
}
