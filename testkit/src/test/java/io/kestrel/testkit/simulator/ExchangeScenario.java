package io.kestrel.testkit.simulator;

import io.kestrel.client.Outcome;
import io.kestrel.core.exchange.ExchangeMessage;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.server.ServerHooks;
import io.kestrel.testkit.emulation.EmulatedNetwork;
import io.kestrel.testkit.emulation.LinkConditions;
import io.kestrel.testkit.workload.PacketConditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A simulated network whose latency and wide-area traffic a test measures. */
final class ExchangeScenario {
  private static final Duration SUBMISSION_INTERVAL = Duration.ofMillis(17);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  final Simulation simulation;

  /** The messages with batch content that have crossed between regions, oldest first. */
  final List<Transmission> transmissions = new ArrayList<>();

  /** What a replica sends instead of an exchange message; null for nothing. */
  final Map<SimulatedReplica, UnaryOperator<byte[]>> rules = new HashMap<>();

  /** Selects the batches that {@link #batchDelay} applies to: by default, the last of an epoch. */
  Predicate<ExchangeMessage.BatchDelivery> isDelayedBatch =
      batch -> batch.decodeBatch().getHeader().nextConfigurationHash() != null;

  /** How late those batches leave for their subscribers. */
  Duration batchDelay = Duration.ZERO;

  /** How many transfers each region submits at a time. The last one is measured. */
  int transfersPerSubmission = 1;

  private final Map<SimulatedReplica, EmulatedNetwork> networks = new HashMap<>();
  private final Map<PublicKey, SimulatedReplica> replicasByKey = new HashMap<>();

  /** One message with a batch. */
  record Transmission(SimulatedReplica sender, SimulatedReplica receiver, int sizeBytes) {
    boolean involves(SimulatedReplica replica) {
      return sender.equals(replica) || receiver.equals(replica);
    }
  }

  /** Starts the network. It takes no snapshot, so replicas depend on the exchange alone. */
  ExchangeScenario(SimulationSettings settings) {
    this(settings, null);
  }

  ExchangeScenario(SimulationSettings settings, @Nullable PacketConditions conditions) {
    simulation =
        new Simulation(settings.withSnapshotInterval(new SnapshotInterval(1_000_000, 86_400_000)));
    simulation.getReplicas().forEach(this::observeReplica);
    if (conditions != null) {
      simulation.getLinks().setPacketConditions(conditions);
    }
    simulation.start();
    measureMaxLatencies(Duration.ofSeconds(conditions == null ? 3 : 8));
  }

  /** Caps each replica of a cluster to and from the other clusters; 0 removes the cap. */
  void throttleCluster(int clusterId, double megabitsPerSecond) {
    setConditions(clusterId, otherId -> otherId != clusterId, Duration.ZERO, megabitsPerSecond);
  }

  /** Adds {@code delay} to what one cluster sends to another. */
  void delayLink(int senderClusterId, int receiverClusterId, Duration delay) {
    setConditions(senderClusterId, otherId -> otherId == receiverClusterId, delay, 0);
  }

  /** Runs {@code replica} for 15 ms of every 100 ms from now on. */
  void limitToCpuShareOf15Percent(SimulatedReplica replica) {
    replica.setPaused(false);
    scheduleTask(Duration.ofMillis(15), () -> replica.setPaused(true));
    scheduleTask(Duration.ofMillis(100), () -> limitToCpuShareOf15Percent(replica));
  }

  /** Kills a voter that is being removed as soon as the ledger has released it. */
  void killOnceReleased(SimulatedReplica voter) {
    PublicKey key = voter.getMember().identityKey();
    if (simulation.getNewestLedger().findMember(voter.getClusterId(), key) == null) {
      voter.kill();
    } else {
      scheduleTask(Duration.ofMillis(20), () -> killOnceReleased(voter));
    }
  }

  /** Stops {@code replica} as the server does on SIGTERM. */
  void stopGracefully(SimulatedReplica replica) {
    replica.getReplica().handOverRoles();
    scheduleTask(Duration.ofSeconds(4), replica::kill);
    killAfterHandover(replica);
  }

  private void killAfterHandover(SimulatedReplica replica) {
    scheduleTask(
        Duration.ofMillis(10),
        () -> {
          if (replica.isRunning() && replica.getReplica().holdsRoles()) {
            killAfterHandover(replica);
          } else {
            replica.kill();
          }
        });
  }

  /** Like {@link #submitTransfers}, and then waits for every outcome. */
  long[] measureMaxLatencies(Duration duration) {
    long[] maxMillis = submitTransfers(duration);
    simulation.runUntil(
        "every submission has an outcome",
        () -> simulation.getBanks().getOpenSubmissionCount() == 0,
        TIMEOUT);
    return maxMillis;
  }

  /**
   * Submits transfers in every region for {@code duration}. The result has each region's highest
   * latency in milliseconds, by cluster ID. It is infinite until all of that region's are saved.
   */
  long[] submitTransfers(Duration duration) {
    long[] maxMillis = new long[simulation.getRegions().size()];
    Arrays.fill(maxMillis, Long.MAX_VALUE);
    long roundCount = duration.dividedBy(SUBMISSION_INTERVAL);
    List<LongSummaryStatistics> latencies =
        Stream.generate(LongSummaryStatistics::new).limit(maxMillis.length).toList();
    for (long round = 0; round < roundCount; round++) {
      for (int index = 0; index < maxMillis.length; index++) {
        int clusterId = index;
        submitTransfer(
            clusterId,
            millis -> {
              LongSummaryStatistics statistics = latencies.get(clusterId);
              statistics.accept(millis);
              if (statistics.getCount() == roundCount) {
                maxMillis[clusterId] = statistics.getMax();
              }
            });
      }
      simulation.runFor(SUBMISSION_INTERVAL);
    }
    return maxMillis;
  }

  long sumWideAreaBytes() {
    return transmissions.stream().mapToLong(Transmission::sizeBytes).sum();
  }

  private void setConditions(
      int clusterId, IntPredicate isAffectedCluster, Duration delay, double megabitsPerSecond) {
    List<String> peerKeys =
        simulation.getReplicas().stream()
            .filter(replica -> isAffectedCluster.test(replica.getClusterId()))
            .map(replica -> replica.getMember().identityKey().toString())
            .toList();
    LinkConditions.Route route =
        new LinkConditions.Route("remote", peerKeys, delay.toNanos(), false);
    for (SimulatedReplica replica : simulation.getReplicas(clusterId)) {
      networks
          .get(replica)
          .setConditions(new LinkConditions(List.of(route), 0, megabitsPerSecond, false));
    }
  }

  private void submitTransfer(int clusterId, LongConsumer onSavedMillis) {
    long startNanos = simulation.getEvents().getNowNanos();
    for (int count = 1; count < transfersPerSubmission; count++) {
      var _ = simulation.getBanks().submitNew(SimulatedBanks.getFirstBankId(clusterId));
    }
    var _ =
        simulation
            .getBanks()
            .submitNew(SimulatedBanks.getFirstBankId(clusterId))
            .thenAccept(
                outcome -> {
                  if (outcome instanceof Outcome.Saved) {
                    long nanos = simulation.getEvents().getNowNanos() - startNanos;
                    onSavedMillis.accept(Duration.ofNanos(nanos).toMillis());
                  }
                });
  }

  private void scheduleTask(Duration delay, Runnable task) {
    simulation.getEvents().schedule(delay.toNanos(), task);
  }

  /** Records what is sent to {@code replica}, and from its next start on what it sends. */
  void observeReplica(SimulatedReplica replica) {
    replicasByKey.put(replica.getMember().identityKey(), replica);
    replica.setHooks(
        new ServerHooks() {
          @Override
          public Environment decorateEnvironment(Environment environment, ReplicaStorage storage) {
            EmulatedNetwork network =
                new EmulatedNetwork(environment.network(), environment.scheduler());
            networks.put(replica, network);
            return environment.withNetwork(
                new InterceptedNetwork(
                    network,
                    (peer, topic, message) -> {
                      recordMessage(replica, peer, topic, message);
                      byte[] sent =
                          topic == Topic.EXCHANGE
                              ? rules.getOrDefault(replica, bytes -> bytes).apply(message)
                              : message;
                      if (sent != null && topic == Topic.EXCHANGE && isDelayed(sent)) {
                        environment
                            .scheduler()
                            .schedule(batchDelay.toNanos(), () -> network.send(peer, topic, sent));
                      } else if (sent != null) {
                        network.send(peer, topic, sent);
                      }
                    }));
          }
        });
  }

  private boolean isDelayed(byte[] exchangeMessage) {
    return batchDelay.isPositive()
        && ByteReader.decode(exchangeMessage, ExchangeMessage::decode)
            instanceof ExchangeMessage.BatchDelivery batch
        && batch.delivery() == ExchangeMessage.Delivery.SUBSCRIPTION
        && isDelayedBatch.test(batch);
  }

  static boolean isSpread(byte[] exchangeMessage) {
    return ByteReader.decode(exchangeMessage, ExchangeMessage::decode)
            instanceof ExchangeMessage.BatchDelivery batch
        && batch.delivery() == ExchangeMessage.Delivery.SPREAD;
  }

  static boolean hasBatchContent(byte[] exchangeMessage) {
    ExchangeMessage message = ByteReader.decode(exchangeMessage, ExchangeMessage::decode);
    return message instanceof ExchangeMessage.BatchDelivery;
  }

  private void recordMessage(SimulatedReplica sender, PublicKey peer, Topic topic, byte[] message) {
    SimulatedReplica receiver = replicasByKey.get(peer);
    if (receiver != null
        && receiver.getClusterId() != sender.getClusterId()
        && topic == Topic.EXCHANGE
        && hasBatchContent(message)) {
      transmissions.add(new Transmission(sender, receiver, message.length));
    }
  }
}
