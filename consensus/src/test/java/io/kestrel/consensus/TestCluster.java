package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.message.AgreementMessage;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.RestartNonce;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.membership.Configuration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Real engines on a virtual clock, network and disk. A seed determines the whole run. */
final class TestCluster {
  private static final long FOLLOW_INTERVAL_NANOS = VirtualClock.toNanos(200);

  private final String engineName;
  private final RandomGenerator random;
  private final VirtualClock clock = new VirtualClock();
  private final TestKeys keys = new TestKeys();
  private final SafetyChecker checker = new SafetyChecker();
  private final TestNetwork network;
  private final ChainTip origin;
  private final List<TestReplica> processes = new ArrayList<>();
  private final Map<Long, Configuration> decidedConfigurations = new HashMap<>();
  private long batchIntervalNanos = VirtualClock.toNanos(10);
  private long builtBatchCount;

  TestCluster(String engineName, long seed, Configuration configuration) {
    this.engineName = engineName;
    this.random = new SplittableRandom(seed);
    this.network = new TestNetwork(clock, random);
    BatchHeader header = BatchHeader.createOrigin(Hash.ZERO, configuration);
    this.origin = new ChainTip(header, header.computeHash(), null, configuration);
    clock.schedule(FOLLOW_INTERVAL_NANOS, this::followChain);
  }

  /** Returns a cluster of replicas 0 to {@code voterCount - 1} that has committed some batches. */
  static TestCluster startCommitting(String engineName, int voterCount) {
    List<Integer> replicaIds = TestKeys.listReplicaIds(voterCount);
    TestCluster cluster =
        new TestCluster(engineName, 1, TestKeys.createConfiguration(0, replicaIds));
    replicaIds.forEach(id -> cluster.startReplica(id, TestDisk.createFormatted()));
    cluster.waitForBatches(5, 2_000);
    return cluster;
  }

  String getEngineName() {
    return engineName;
  }

  RandomGenerator getRandom() {
    return random;
  }

  VirtualClock getClock() {
    return clock;
  }

  TestKeys getKeys() {
    return keys;
  }

  SafetyChecker getChecker() {
    return checker;
  }

  TestNetwork getNetwork() {
    return network;
  }

  ChainTip getOrigin() {
    return origin;
  }

  long getBatchIntervalNanos() {
    return batchIntervalNanos;
  }

  void setBatchIntervalMillis(long millis) {
    batchIntervalNanos = VirtualClock.toNanos(millis);
  }

  List<TestReplica> listProcesses() {
    return List.copyOf(processes);
  }

  /** Lists the running processes of a replica: none, one, or twins. */
  List<TestReplica> listProcesses(int replicaId) {
    return processes.stream().filter(process -> process.getReplicaId() == replicaId).toList();
  }

  TestReplica getReplica(int replicaId) {
    return listProcesses(replicaId).getFirst();
  }

  long getMaxHeight() {
    return processes.stream().mapToLong(TestReplica::getHeight).max().orElse(0);
  }

  TestReplica startReplica(int replicaId, TestDisk disk) {
    TestReplica replica = new TestReplica(this, replicaId, disk);
    processes.add(replica);
    replica.getEngine().start();
    return replica;
  }

  /** Stops a process without closing its connections, and returns what is left on its disk. */
  TestDisk cutPower(TestReplica replica) {
    replica.stop();
    processes.remove(replica);
    return replica.getDisk().copyAfterPowerLoss(random);
  }

  /** Like {@link #cutPower}, but the peers see their connections break. */
  TestDisk crashReplica(TestReplica replica) {
    TestDisk disk = cutPower(replica);
    for (TestReplica peer : processes) {
      network.transmit(
          replica, peer, () -> peer.getEngine().onPeerDisconnected(replica.getIdentityKey()));
    }
    return disk;
  }

  /** Makes the leaders of the preceding epoch propose {@code configuration}. */
  void decideConfiguration(Configuration configuration) {
    decidedConfigurations.put(configuration.epoch(), configuration);
  }

  Batch createBatch(ChainTip tip) {
    List<RestartNonce> nonces =
        processes.stream().map(TestReplica::findPendingNonce).filter(Objects::nonNull).toList();
    Configuration next = decidedConfigurations.get(tip.nextConfiguration().epoch() + 1);
    return TestKeys.createBatch(tip, TestKeys.createPayload(nonces, next), ++builtBatchCount);
  }

  void deliverMessage(TestReplica sender, int receiverId, AgreementMessage message) {
    if (network.isDropped(message)) {
      return;
    }
    for (TestReplica receiver : processes) {
      if (receiver.getReplicaId() == receiverId) {
        network.transmit(
            sender,
            receiver,
            () -> receiver.getEngine().onMessage(sender.getIdentityKey(), message.toBytes()));
      }
    }
  }

  void waitUntil(BooleanSupplier condition, long timeoutMillis) {
    assertThat(clock.runUntil(condition, timeoutMillis))
        .as("condition within timeoutMillis=%d; processes=%s", timeoutMillis, processes)
        .isTrue();
  }

  /** Waits until every correct, running voter is voting and has {@code batchCount} new batches. */
  void waitForBatches(int batchCount, long timeoutMillis) {
    long expectedHeight = getMaxHeight() + batchCount;
    Predicate<TestReplica> isBehind =
        replica ->
            !checker.isFaulty(replica.getReplicaId())
                && replica.isVoter()
                && (replica.getHeight() < expectedHeight
                    || !replica.getEngine().getStatus().voting());
    waitUntil(
        () -> processes.stream().noneMatch(isBehind) && getMaxHeight() >= expectedHeight,
        timeoutMillis);
  }

  /** Stands in for the exchange, on which learners and replicas many epochs behind depend. */
  private void followChain() {
    for (TestReplica replica : processes) {
      TestReplica source = processes.get(random.nextInt(processes.size()));
      long epochLag =
          source.getTip().nextConfiguration().epoch()
              - replica.getTip().nextConfiguration().epoch();
      if (!replica.isVoter() || epochLag > 1) {
        replica.fetchBatchesFrom(source);
      }
    }
    clock.schedule(FOLLOW_INTERVAL_NANOS, this::followChain);
  }
}
