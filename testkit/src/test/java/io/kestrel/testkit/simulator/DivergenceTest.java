package io.kestrel.testkit.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.api.call.FrameSink;
import io.kestrel.core.divergence.DivergenceStatus;
import io.kestrel.core.divergence.ReportMessage;
import io.kestrel.core.divergence.StateDigest;
import io.kestrel.core.divergence.StateReport;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.stage.StageId;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.EntryKind;
import io.kestrel.protocol.entry.EntryLayout;
import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.server.ServerHooks;
import io.kestrel.storage.disk.Directory;
import io.kestrel.testkit.fixture.StateCorruption;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class DivergenceTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** One snapshot interval of the simulation, the delay of its write, and two ticks. */
  private static final Duration DETECTION_TIMEOUT = Duration.ofSeconds(8);

  @ParameterizedTest
  @EnumSource
  void corruptedLeaderExecutesAgainAndVotes(StateCorruption corruption) {
    Simulation simulation = startTraffic(new Simulation(SimulationSettings.create(1, 4, 4, 4)));
    SimulatedReplica leader = requireNonNull(simulation.findLeader(0));

    leader.corruptState(corruption);
    simulation.runUntil("the repair", () -> leader.getRepairCount() == 1, DETECTION_TIMEOUT);

    checkRecovery(simulation, leader);
    assertThat(leader.getRepairCount()).isEqualTo(1);
    assertThat(simulation.getLog().getCount("state_diverged")).isZero();
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("divergence.seedCount", 3));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void repairSurvivesPowerLossAndChangeOfEpoch(long seed) {
    Simulation simulation =
        startTraffic(new Simulation(SimulationSettings.create(seed, 4 + (int) (seed % 4), 4, 4)));
    RandomGenerator random = simulation.splitRandom();
    SimulatedReplica replica = simulation.getReplicas(0).get(random.nextInt(4));
    simulation.runFor(Duration.ofMillis(random.nextInt(4_000)));

    replica.corruptState(StateCorruption.values()[random.nextInt(StateCorruption.values().length)]);
    if (random.nextBoolean()) {
      simulation.getOperator().addMember(0);
    }
    for (int count = random.nextInt(4); count > 0; count--) {
      simulation.runFor(Duration.ofMillis(random.nextInt(4_000)));
      replica.losePower();
      replica.start();
    }
    simulation.runFor(DETECTION_TIMEOUT.multipliedBy(3));

    checkRecovery(simulation, replica);
  }

  @Test
  void idleReplicaComparesItsRootBeforeAnySnapshot() {
    Simulation simulation =
        new Simulation(
                SimulationSettings.create(2, 4)
                    .withSnapshotInterval(new SnapshotInterval(1_000_000, 3_600_000)))
            .start();
    simulation.runFor(Duration.ofSeconds(10));
    SimulatedReplica replica = simulation.getReplicas(0).getLast();

    replica.corruptState(StateCorruption.MERKLE_FRONTIER);
    simulation.runUntil("the repair", () -> replica.getRepairCount() == 1, Duration.ofSeconds(5));

    checkRecovery(simulation, replica);
  }

  @ParameterizedTest
  @EnumSource
  void replicaWithCorruptedSnapshotStopsAnsweringAndAdoptsItsPeersState(
      StateCorruption corruption) {
    Simulation simulation = startTraffic(new Simulation(SimulationSettings.create(3, 4)));
    SimulatedReplica replica = simulation.getReplicas(0).getLast();
    Set<Topic> sentTopics = EnumSet.noneOf(Topic.class);
    AtomicBoolean isDownloadBlocked = new AtomicBoolean(true);
    replica.setHooks(
        createSendFilter(
            topic -> {
              sentTopics.add(topic);
              return topic != Topic.BULK_SYNC || !isDownloadBlocked.get();
            }));
    restartFromCorruptedSnapshot(simulation, replica, corruption);

    simulation.runUntil(
        "the replica stops answering",
        () -> getDivergence(replica) == DivergenceStatus.DIVERGED,
        DETECTION_TIMEOUT);
    sentTopics.clear();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(sentTopics).doesNotContain(Topic.AGREEMENT, Topic.CHECKPOINTS, Topic.ATTESTATIONS);
    assertThat(requireNonNull(replica.getReplica().getStatus().writeRefusal()).detail())
        .contains("diverged");
    assertThat(openSession(replica)).singleElement().asString().contains("CATCHING_UP", "diverged");

    isDownloadBlocked.set(false);
    simulation.runUntil("the adoption", () -> replica.getRepairCount() == 1, TIMEOUT);
    checkRecovery(simulation, replica);
  }

  @Test
  void divergedReplicaSignsNothingWhenItsStalledApiResumes() {
    Simulation simulation = startTraffic(new Simulation(SimulationSettings.create(3, 4)));
    SimulatedReplica replica = simulation.getReplicas(0).getLast();
    Set<Topic> sentTopics = EnumSet.noneOf(Topic.class);
    replica.setHooks(
        createSendFilter(
            topic -> {
              sentTopics.add(topic);
              return topic != Topic.BULK_SYNC;
            }));
    restartFromCorruptedSnapshot(simulation, replica, StateCorruption.values()[0]);
    Cancellable stall = replica.stallStage(StageId.API);
    simulation.runUntil(
        "the replica stops voting",
        () -> getDivergence(replica) == DivergenceStatus.DIVERGED,
        DETECTION_TIMEOUT);

    sentTopics.clear();
    stall.cancel();
    simulation.runFor(Duration.ofMillis(100));

    assertThat(sentTopics).doesNotContain(Topic.AGREEMENT, Topic.CHECKPOINTS, Topic.ATTESTATIONS);
    assertThat(openSession(replica)).singleElement().asString().contains("CATCHING_UP", "diverged");
  }

  @Test
  void replicaKilledBeforeDetectionReplacesItsStoredNodes() {
    Simulation simulation =
        startTraffic(
            new Simulation(
                SimulationSettings.create(4, 4).withSnapshotInterval(SnapshotInterval.DEFAULT)));
    SimulatedReplica replica = simulation.getReplicas(0).getLast();
    replica.corruptState(StateCorruption.MERKLE_FRONTIER);
    for (int index = 0; index < 100; index++) {
      var _ = simulation.getBanks().submitNew(SimulatedBanks.getFirstBankId(0));
    }
    simulation.runFor(Duration.ofMillis(300));
    assertThat(replica.getRepairCount()).isZero();

    replica.kill();
    replica.start();

    checkRecovery(simulation, replica);
  }

  @ParameterizedTest
  @CsvSource({"1,0", "2,0", "3,1", "4,1", "5,20", "6,20"})
  void replicaThatInstallsASnapshotBeforeAnyComparisonReplacesItsStoredNodes(
      long seed, int callsPerSecond) {
    Simulation simulation = new Simulation(SimulationSettings.create(seed, 4));
    AtomicBoolean areReportsSent = new AtomicBoolean();
    for (SimulatedReplica voter : simulation.getReplicas(0)) {
      voter.setHooks(
          createSendFilter(topic -> topic != Topic.STATE_REPORTS || areReportsSent.get()));
    }
    SimulatedReplica replica = startTraffic(simulation).getReplicas(0).getLast();
    replica.corruptState(StateCorruption.MERKLE_FRONTIER);
    simulation.runFor(Duration.ofSeconds(15));
    installSnapshotAfterOutage(
        simulation, replica, callsPerSecond, /* losesPower= */ seed % 2 == 0);
    areReportsSent.set(true);

    checkRecovery(simulation, replica);
    assertThat(replica.getRepairCount()).isZero();
    assertThat(simulation.getLog().getCount("stored_entries_diverged")).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"1,0", "2,0", "3,1", "4,1", "5,20", "6,20"})
  void replicaThatInstallsASnapshotWithADivergedSizeRebuildsItsIdIndex(
      long seed, int callsPerSecond) throws ReflectiveOperationException {
    Simulation simulation = new Simulation(SimulationSettings.create(seed, 4));
    for (SimulatedReplica voter : simulation.getReplicas(0)) {
      voter.setHooks(createSendFilter(topic -> topic != Topic.STATE_REPORTS));
    }
    SimulatedReplica replica = startTraffic(simulation).getReplicas(0).getLast();
    duplicateLastEntry(replica);
    simulation.runFor(Duration.ofSeconds(15));
    installSnapshotAfterOutage(
        simulation, replica, callsPerSecond, /* losesPower= */ seed % 2 == 0);
    simulation.getBanks().stopTraffic();
    simulation.runFor(TIMEOUT);

    assertThat(replica.getReplica().getStatus().sync().historyComplete()).isTrue();
    for (int position = 0; position < replica.getStorage().entries().getSize(); position++) {
      byte[] entry = simulation.getOrderChecker().getEntries().get(position).toBytes();
      if (EntryLayout.getKind(entry) == EntryKind.TRANSFER) {
        List<TransferKey> keys = List.of(EntryLayout.getTransferKey(entry));
        assertThat(replica.getStorage().idIndex().findPositions(keys)).containsExactly(position);
      }
    }
    checkRecovery(simulation, replica);
  }

  @Test
  void replicaThatBackfilledAgainstAWrongRootTrustsItsPeersAfterASnapshotInstall() {
    Simulation simulation = new Simulation(SimulationSettings.create(1, 4));
    for (SimulatedReplica voter : simulation.getReplicas(0)) {
      voter.setHooks(createSendFilter(topic -> topic != Topic.STATE_REPORTS));
    }
    SimulatedReplica replica = startTraffic(simulation).getReplicas(0).getLast();
    replica.corruptState(StateCorruption.MERKLE_FRONTIER);
    simulation.runFor(Duration.ofSeconds(15));
    replica.kill();
    Directory entries = replica.getDisk().getRoot().openSubdirectory("entries");
    entries.listFiles(".segment").forEach(entries::delete);
    simulation.runFor(MembershipScenario.LONG_OUTAGE);

    replica.start();
    simulation.runUntil(
        "the snapshot install",
        () -> simulation.getLog().getCount("snapshot_installed") > 0,
        TIMEOUT);
    simulation.runUntil(
        "a complete history",
        () -> replica.getReplica().getStatus().sync().historyComplete(),
        TIMEOUT);

    assertThat(simulation.getLog().getCount("sync_response_invalid")).isPositive();
    checkRecovery(simulation, replica);
  }

  private static void duplicateLastEntry(SimulatedReplica replica)
      throws ReflectiveOperationException {
    replica.corruptState(StateCorruption.BALANCE);
    EntryStore entries = replica.getStorage().entries();
    long size = entries.getSize();
    byte[] entry = entries.readEntries(new PositionRange(size - 1, size), 1).getFirst();
    entries.append(entry, 0, entry.length);
    Field sizeField = Ledger.class.getDeclaredField("size");
    sizeField.setAccessible(true);
    sizeField.setLong(replica.getReplica().getLedger(), size + 1);
  }

  private static void installSnapshotAfterOutage(
      Simulation simulation, SimulatedReplica replica, int callsPerSecond, boolean losesPower) {
    simulation.getBanks().stopTraffic();
    simulation.runFor(Duration.ofSeconds(5));
    replica.kill();
    if (callsPerSecond > 0) {
      simulation.getBanks().startTraffic(callsPerSecond);
    }
    simulation.runFor(MembershipScenario.LONG_OUTAGE);

    replica.start();
    simulation.runUntil(
        "the snapshot install",
        () -> simulation.getLog().getCount("snapshot_installed") > 0,
        TIMEOUT);
    if (losesPower) {
      replica.losePower();
      replica.start();
    }
  }

  @Test
  void repairReplacesAWrongEntryOnDiskBeforeAnyLaterWrite() {
    Simulation simulation =
        new Simulation(
            SimulationSettings.create(8, 4)
                .withSnapshotInterval(new SnapshotInterval(1_000_000, 3_600_000)));
    simulation.start().runFor(Duration.ofSeconds(3));
    SimulatedReplica replica = simulation.getReplicas(0).getLast();
    replica.corruptState(StateCorruption.BALANCE);
    replica.getStorage().entries().append(new byte[] {-1}, 0, 1);
    replica.getStorage().entries().flush(() -> {});
    var _ = simulation.getBanks().submitNew(SimulatedBanks.getFirstBankId(0));

    simulation.runUntil("the repair", () -> replica.getRepairCount() == 1, DETECTION_TIMEOUT);
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(replica.getDisk().listPaths()).anyMatch(path -> path.endsWith(".damaged"));
    checkRecovery(simulation, replica);
  }

  @Test
  void historyIsCompleteOnlyOnceTheReplayedEntriesAreComparedWithTheDisk() {
    Simulation simulation =
        new Simulation(
                SimulationSettings.create(4, 4).withSnapshotInterval(SnapshotInterval.DEFAULT))
            .start();
    SimulatedReplica replica = simulation.getReplicas(0).getLast();
    saveTransfers(simulation, 4);
    replica.corruptState(StateCorruption.MERKLE_FRONTIER);
    saveTransfers(simulation, 8);
    flushEntries(simulation, replica);
    assertThat(replica.getRepairCount()).isZero();

    replica.kill();
    replica.setDiskDelayFactor(500);
    replica.start();
    simulation.runUntil(
        "a complete history",
        () -> replica.getReplica().getStatus().sync().historyComplete(),
        TIMEOUT);

    assertThat(replica.getDisk().listPaths())
        .as("files with a wrong stored node")
        .anyMatch(path -> path.endsWith(".damaged"));
    flushEntries(simulation, replica);
    assertThat(replica.getStorage().entries().getMissingRanges()).isEmpty();
  }

  private static void saveTransfers(Simulation simulation, int transferCount) {
    for (int index = 0; index < transferCount; index++) {
      var _ = simulation.getBanks().submitNew(SimulatedBanks.getFirstBankId(0));
    }
    simulation.runUntil(
        "the receipts", () -> simulation.getBanks().getOpenSubmissionCount() == 0, TIMEOUT);
  }

  private static void flushEntries(Simulation simulation, SimulatedReplica replica) {
    AtomicBoolean isDurable = new AtomicBoolean();
    replica.getStorage().entries().flush(() -> isDurable.set(true));
    simulation.runUntil("the flush", isDurable::get, TIMEOUT);
  }

  @Test
  void toleratedLiarsCauseNoDispute() {
    Simulation simulation = new Simulation(SimulationSettings.create(5, 7, 4, 4));
    for (SimulatedReplica liar : simulation.getReplicas(0).subList(0, 2)) {
      liar.setHooks(
          createReportHooks(simulation, digest -> new StateDigest(digest.subject(), Hash.ZERO)));
    }

    startTraffic(simulation).runFor(Duration.ofSeconds(15));

    assertThat(simulation.getLog().getCount("state_disputed")).isZero();
    simulation.finish(TIMEOUT);
  }

  @Test
  void liarThatEchoesDivergedVoterCannotMakeCorrectVotersDiscardState() {
    Simulation simulation = runEchoScenario(SimulationSettings.create(6, 4));

    assertThat(simulation.getLog().getCount("state_diverged"))
        .as("replicas that stopped answering")
        .isZero();
    for (SimulatedReplica correct : simulation.getReplicas(0).subList(0, 2)) {
      assertThat(getDivergence(correct)).isEqualTo(DivergenceStatus.DISPUTED);
      assertThat(correct.getRepairCount()).isEqualTo(1);
      assertThat(correct.getReplica().getStatus().writeRefusal()).isNull();
      assertThat(correct.getReplica().getStatus().sync().backfilledBytes()).isZero();
      checkStoredLedger(simulation, correct);
    }
  }

  @Test
  void majorityOfRegionsRestoresVoterThatLiarEchoes() {
    Simulation simulation = runEchoScenario(SimulationSettings.create(7, 4, 4, 4));

    assertThat(simulation.getLog().getCount("state_diverged")).isEqualTo(1);
    checkRecovery(simulation, simulation.getReplicas(0).getLast());
  }

  /**
   * In cluster 0, voter 3 starts from a corrupted snapshot, and voter 2 signs what voter 3 signs.
   */
  private static Simulation runEchoScenario(SimulationSettings settings) {
    Simulation simulation = new Simulation(settings);
    List<SimulatedReplica> voters = simulation.getReplicas(0);
    Map<StateDigest.Subject, StateDigest> echoed = new HashMap<>();
    voters
        .get(2)
        .setHooks(
            createReportHooks(
                simulation,
                digest ->
                    echoed.getOrDefault(
                        digest.subject(), new StateDigest(digest.subject(), Hash.ZERO))));
    voters
        .get(3)
        .setHooks(
            createReportHooks(
                simulation,
                digest -> {
                  echoed.put(digest.subject(), digest);
                  return digest;
                }));
    voters.forEach(SimulatedReplica::allowRepair);
    restartFromCorruptedSnapshot(
        startTraffic(simulation), voters.get(3), StateCorruption.MERKLE_FRONTIER);
    simulation.runFor(TIMEOUT);
    return simulation;
  }

  private static Simulation startTraffic(Simulation simulation) {
    simulation.start().getBanks().startTraffic(20);
    simulation.runFor(Duration.ofSeconds(10));
    return simulation;
  }

  /**
   * The links are cut while the snapshot is written, so that no report arrives before the restart.
   */
  private static void restartFromCorruptedSnapshot(
      Simulation simulation, SimulatedReplica replica, StateCorruption corruption) {
    long nextSequence = replica.getReplica().getStatus().sync().snapshotSequence() + 1;
    long intervalNanos =
        TimeUnit.MILLISECONDS.toNanos(simulation.getSettings().snapshotInterval().durationMillis());
    simulation.runFor(
        Duration.ofNanos(intervalNanos - simulation.getEvents().getNowNanos() % intervalNanos)
            .minusMillis(700));
    replica.corruptState(corruption);
    simulation.runUntil(
        "the snapshot is taken",
        () -> replica.getReplica().getStatus().sync().snapshotSequence() >= nextSequence,
        TIMEOUT);
    Cancellable isolation =
        simulation.getLinks().cutLinks((_, receiver) -> receiver.equals(replica.getHost()));
    simulation.runUntil(
        "the snapshot is stored",
        () -> replica.getStorage().snapshots().listSequences().contains(nextSequence),
        TIMEOUT);
    assertThat(replica.getRepairCount()).isZero();
    replica.kill();
    isolation.cancel();
    replica.start();
  }

  /** Stops another voter, so that the cluster commits only if {@code replica} votes. */
  private static void checkRecovery(Simulation simulation, SimulatedReplica replica) {
    replica.resumeChecks();
    simulation.finish(TIMEOUT);
    simulation.getReplicas(0).stream()
        .filter(other -> !other.equals(replica))
        .findFirst()
        .orElseThrow()
        .kill();
    simulation.getBanks().awaitReceipts(List.of(0), TIMEOUT);
    simulation.runFor(DETECTION_TIMEOUT);
    simulation.finish(TIMEOUT);
    assertThat(getDivergence(replica)).isEqualTo(DivergenceStatus.NONE);
    checkStoredLedger(simulation, replica);
  }

  /** Checks each stored entry, and each Merkle node that it completes. */
  static void checkStoredLedger(Simulation simulation, SimulatedReplica replica) {
    EntryStore store = replica.getStorage().entries();
    MerkleFrontier frontier = new MerkleFrontier();
    for (int position = 0; position < store.getSize(); position++) {
      byte[] expected = simulation.getOrderChecker().getEntries().get(position).toBytes();
      assertThat(store.readEntries(new PositionRange(position, position + 1L), 1))
          .containsExactly(expected);
      frontier.append(
          expected,
          0,
          expected.length,
          (level, index, buffer, offset) ->
              assertThat(store.getNode(level, index))
                  .as("stored node")
                  .isEqualTo(Hash.copyFrom(buffer, offset)));
    }
  }

  private static DivergenceStatus getDivergence(SimulatedReplica replica) {
    return replica.getReplica().getStatus().divergence();
  }

  private static List<ServerFrame> openSession(SimulatedReplica replica) {
    List<ServerFrame> frames = new ArrayList<>();
    replica
        .getApi()
        .openSession(
            new FrameSink() {
              @Override
              public void send(ServerFrame frame) {
                frames.add(frame);
              }

              @Override
              public boolean isWritable() {
                return true;
              }

              @Override
              public void close() {}
            });
    return frames;
  }

  private static ServerHooks createSendFilter(Predicate<Topic> isSent) {
    return new ServerHooks() {
      @Override
      public Environment decorateEnvironment(Environment environment, ReplicaStorage storage) {
        Network network = environment.network();
        return environment.withNetwork(
            new InterceptedNetwork(
                network,
                (peer, topic, message) -> {
                  if (isSent.test(topic)) {
                    network.send(peer, topic, message);
                  }
                }));
      }
    };
  }

  /** Makes a voter of epoch 0 sign and send the edited digests. */
  private static ServerHooks createReportHooks(
      Simulation simulation, UnaryOperator<StateDigest> editDigest) {
    return new ServerHooks() {
      @Override
      public Environment decorateEnvironment(Environment environment, ReplicaStorage storage) {
        SigningContext signing =
            new SigningContext(
                environment.signatureScheme(), simulation.getGenesis().getNetworkId());
        PrivateKey key =
            requireNonNull(
                storage
                    .epochKeys()
                    .findPrivateKey(storage.epochKeys().listPublicKeys().getFirst()));
        Network network = environment.network();
        return environment.withNetwork(
            new InterceptedNetwork(
                network,
                (peer, topic, message) -> {
                  byte[] sent = message;
                  if (topic == Topic.STATE_REPORTS
                      && ByteReader.decode(message, ReportMessage::decode)
                          instanceof ReportMessage.SignedReport(StateReport report, _)) {
                    StateReport edited =
                        new StateReport(
                            report.clusterId(),
                            report.epoch(),
                            report.digests().stream().map(editDigest).toList());
                    sent =
                        new ReportMessage.SignedReport(
                                edited, signing.sign(key, Domain.STATE_REPORT, edited))
                            .toBytes();
                  }
                  network.send(peer, topic, sent);
                }));
      }
    };
  }
}
