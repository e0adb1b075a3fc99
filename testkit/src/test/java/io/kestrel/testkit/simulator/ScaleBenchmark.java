package io.kestrel.testkit.simulator;

import io.kestrel.core.exchange.ExchangeMessage;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.server.ServerHooks;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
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
    List<WorkCounter> counters =
        simulation.getReplicas().stream()
            .map(replica -> new WorkCounter(simulation, replica))
            .toList();
    simulation.start().getBanks().startTraffic(CALLS_PER_SECOND);
    simulation.runFor(Duration.ofSeconds(2));
    counters.forEach(WorkCounter::resetCounts);
    long firstHeight = getCutHeight(simulation);
    simulation.runFor(Duration.ofSeconds(MEASURED_SECONDS));
    long roundCount = getCutHeight(simulation) - firstHeight;

    System.out.printf(
        "%d clusters of %d, %d rounds/s%n",
        clusterCount, voterCount, roundCount / MEASURED_SECONDS);
    System.out.println(
        "  coordinator: " + formatMeans(counters.subList(0, voterCount), roundCount));
    System.out.println(
        "  others: " + formatMeans(counters.subList(voterCount, counters.size()), roundCount));
  }

  private static long getCutHeight(Simulation simulation) {
    return simulation
        .getReplicas()
        .getFirst()
        .getReplica()
        .getStatus()
        .chains()
        .getFirst()
        .height();
  }

  private static String formatMeans(List<WorkCounter> counters, long roundCount) {
    Map<String, Long> sums = new TreeMap<>();
    for (WorkCounter counter : counters) {
      counter.counts.forEach((name, count) -> sums.merge(name, count, Long::sum));
      sums.merge(
          "verifications",
          counter.scheme.getVerificationCount() - counter.initialVerificationCount,
          Long::sum);
    }
    return sums.entrySet().stream()
        .map(
            sum ->
                "%s=%.1f"
                    .formatted(
                        sum.getKey(), (double) sum.getValue() / counters.size() / roundCount))
        .collect(Collectors.joining(", "));
  }

  /**
   * Counts what one replica sends and verifies. Simultaneous messages to one peer are one write.
   */
  private static final class WorkCounter implements ServerHooks {
    private final Map<String, Long> counts = new TreeMap<>();
    private final Set<PublicKey> localPeers = new HashSet<>();
    private final Map<PublicKey, Long> writeNanosByPeer = new HashMap<>();
    private CountingScheme scheme;
    private long initialVerificationCount;

    WorkCounter(Simulation simulation, SimulatedReplica replica) {
      simulation
          .getReplicas(replica.getClusterId())
          .forEach(peer -> localPeers.add(peer.getMember().identityKey()));
      replica.setHooks(this);
    }

    @Override
    public Environment decorateEnvironment(Environment environment, ReplicaStorage storage) {
      Network network = environment.network();
      scheme = new CountingScheme(environment.signatureScheme());
      return new Environment(
          environment.scheduler(),
          environment.workers(),
          new InterceptedNetwork(
              network,
              (peer, topic, message) -> {
                countMessage(peer, topic, message, environment.scheduler().getMonotonicNanos());
                network.send(peer, topic, message);
              }),
          environment.random(),
          scheme,
          environment.diagnostics());
    }

    void resetCounts() {
      counts.clear();

      initialVerificationCount = scheme.getVerificationCount();
    }

    private void countMessage(PublicKey peer, Topic topic, byte[] message, long nowNanos) {
      if (!Objects.equals(writeNanosByPeer.put(peer, nowNanos), nowNanos)) {
        addCount(localPeers.contains(peer) ? "localWrites" : "remoteWrites", 1);
      }
      addCount("messages", 1);
      addCount("bytes", message.length);
      addCount(
          topic == Topic.EXCHANGE
              ? ByteReader.decode(message, ExchangeMessage::decode).getClass().getSimpleName()
              : topic.name(),
          1);
    }

    private void addCount(String name, long count) {
      counts.merge(name, count, Long::sum);
    }
  }
}
