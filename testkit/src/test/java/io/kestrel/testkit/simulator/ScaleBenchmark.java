package io.kestrel.testkit.simulator;

import io.kestrel.protocol.genesis.SnapshotInterval;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Prints a replica's mean work per round, which is one cut, in simulated networks of several sizes.
 * The load is just enough to put a transfer in every cut, so the figures are the cost of ordering
 * itself. Runs only if named; see docs/sizing.md.
 */
class ScaleBenchmark {
  /** Each size is clusters x voters. */
  private static final String SIZES =
      System.getProperty("kestrel.sizes", "5x4,10x4,25x4,5x13,10x13,25x13,5x40,5x100");

  private static final int CALLS_PER_SECOND = Integer.getInteger("kestrel.rate", 400);
  private static final int MEASURED_SECONDS = 2;

  @Test
  void printsWorkPerReplica() {
    for (String size : SIZES.split(",", -1)) {
      int[] counts = Stream.of(size.split("x", -1)).mapToInt(Integer::parseInt).toArray();
      measureNetwork(counts[0], counts[1]);
    }
  }

  private static void measureNetwork(int clusterCount, int voterCount) {
    int[] voterCounts = new int[clusterCount];
    Arrays.fill(voterCounts, voterCount);
    Simulation simulation =
        new Simulation(
            SimulationSettings.create(1, voterCounts)
                .withSnapshotInterval(new SnapshotInterval(1_000_000, 60_000)));
    WorkCounters counters = new WorkCounters(simulation);
    simulation.start().getBanks().startTraffic(CALLS_PER_SECOND);
    simulation.runFor(Duration.ofSeconds(2));
    long roundCount = counters.measureWork(Duration.ofSeconds(MEASURED_SECONDS));

    System.out.printf(
        "%d clusters of %d, %d rounds/s%n",
        clusterCount, voterCount, roundCount / MEASURED_SECONDS);
    System.out.println(
        "  coordinator: " + counters.computeMeans(replica -> replica.getClusterId() == 0));
    System.out.println("  others: " + counters.computeMeans(replica -> replica.getClusterId() > 0));
  }
}
