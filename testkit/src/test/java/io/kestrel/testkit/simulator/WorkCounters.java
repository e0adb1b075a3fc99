package io.kestrel.testkit.simulator;

import io.kestrel.core.exchange.ExchangeMessage;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.server.ServerHooks;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Counts the work of every replica per round, which is one cut. */
final class WorkCounters {
  private final Simulation simulation;
  private final Map<SimulatedReplica, WorkCounter> counters = new LinkedHashMap<>();
  private long roundCount;

  /** Observes {@code simulation}, which must not have started. */
  WorkCounters(Simulation simulation) {
    this.simulation = simulation;
    simulation
        .getReplicas()
        .forEach(replica -> counters.put(replica, new WorkCounter(simulation, replica)));
  }

  /** Runs the simulation for {@code duration}, and returns the number of rounds. */
  long measureWork(Duration duration) {
    counters.values().forEach(WorkCounter::resetCounts);
    long firstHeight = getCutHeight();
    simulation.runFor(duration);
    roundCount = getCutHeight() - firstHeight;
    return roundCount;
  }

  /** Returns each count of the last measurement, per selected replica and round. */
  Map<String, Double> computeMeans(Predicate<SimulatedReplica> isSelected) {
    List<WorkCounter> selected =
        counters.keySet().stream().filter(isSelected).map(counters::get).toList();
    Map<String, Double> means = new TreeMap<>();
    for (WorkCounter counter : selected) {
      counter.counts.forEach((name, count) -> means.merge(name, (double) count, Double::sum));
      double verificationCount =
          (double) (counter.scheme.getVerificationCount() - counter.initialVerificationCount);
      means.merge("verifications", verificationCount, Double::sum);
    }
    means.replaceAll((_, sum) -> Math.round(10 * sum / selected.size() / roundCount) / 10.0);
    return means;
  }

  private long getCutHeight() {
    return simulation
        .getReplicas()
        .getFirst()
        .getReplica()
        .getStatus()
        .chains()
        .getFirst()
        .height();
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
