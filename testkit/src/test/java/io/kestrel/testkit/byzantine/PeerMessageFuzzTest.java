package io.kestrel.testkit.byzantine;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.AgreementEngines;
import io.kestrel.core.compact.CompactProposal;
import io.kestrel.core.membership.RotationMessage;
import io.kestrel.core.pool.RequestBundle;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.sync.message.SyncFrame;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.verification.Attestation;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.command.Observation;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.testkit.fixture.ByteMutator;
import io.kestrel.testkit.simulator.SimulatedBanks;
import io.kestrel.testkit.simulator.SimulatedReplica;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.simulator.SimulationSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One voter of each cluster sends mutated copies of its messages. An exception in any replica, a
 * broken promise or a missed deadline fails the simulation.
 */
class PeerMessageFuzzTest {
  private static final long SEED_COUNT = Long.getLong("fuzz.seedCount", 2);
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final int COPY_COUNT = 3;
  private static final int MAX_SAMPLE_COUNT = 64;
  private static final long UNKNOWN_ACCOUNT = 999_999;

  private final Map<Topic, List<byte[]>> samplesByTopic = new EnumMap<>(Topic.class);
  private final List<ScriptedLiar> liars = new ArrayList<>();
  private Simulation simulation;
  private RandomGenerator random;

  static LongStream listSeeds() {
    return LongStream.range(0, SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void mutatedMessagesOfEveryTopicStopNoReplica(long seed) {
    runScenario(seed, /* hasDeadline= */ true);

    assertThat(samplesByTopic.keySet())
        .containsExactlyElementsOf(EnumSet.complementOf(EnumSet.of(Topic.TRANSPORT)));
    assertThat(simulation.getLog().getCount("invalid_peer_message")).isGreaterThan(1_000);
  }

  /**
   * A hash and a signature protect a batch, so only a leader that signs it again gets it parsed.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void mutatedAndSignedProposalsStopNoReplica(long seed) {
    createNetwork(seed);
    List<ScriptedLiar> voters =
        simulation.getReplicas(1).stream()
            .map(replica -> new ScriptedLiar(simulation, replica))
            .toList();
    simulation.start().getBanks().startTraffic(60);

    for (int count = 0; count < 60; count++) {
      simulation.runUntil("a leader", () -> simulation.findLeader(1) != null, TIMEOUT);
      ScriptedLiar leader = voters.get(simulation.getReplicas(1).indexOf(simulation.findLeader(1)));
      leader.substituteProposal(this::mutateBatch);
      simulation.runFor(Duration.ofMillis(300));
      leader.substituteProposal(_ -> null);
    }

    simulation.finish(TIMEOUT);
    assertThat(simulation.getLog().getCount("agreement_proposal_rejected")).isPositive();
  }

  @Test
  void memoryDoesNotGrowWithTheNumberOfMutatedMessages() throws IllegalAccessException {
    runScenario(0, /* hasDeadline= */ false);
    SimulatedReplica target = simulation.getReplicas(0).getFirst();

    floodReplica(target, 4);
    long maxGrowthBytes = RetainedSize.estimateBytes(target.getReplica()) / 2;
    requestValidReadBarriers(target);
    long busyBytes = RetainedSize.estimateBytes(target.getReplica());
    floodReplica(target, 16);

    assertThat(RetainedSize.estimateBytes(target.getReplica()) - busyBytes)
        .isLessThan(maxGrowthBytes);
    assertThat(busyBytes).isLessThan(2 * maxGrowthBytes + (3L << 19));
  }

  /** Without read barriers the flood causes no batch, so the idle replica is the reference. */
  @Test
  void idleReplicaDoesNotGrowWithTheNumberOfMutatedMessages() throws IllegalAccessException {
    runScenario(0, /* hasDeadline= */ true);
    SimulatedReplica target = simulation.getReplicas(0).getFirst();
    samplesByTopic.remove(Topic.READ_BARRIERS);

    floodReplica(target, 4);
    long firstBytes = RetainedSize.estimateBytes(target.getReplica());
    floodReplica(target, 16);

    assertThat(RetainedSize.estimateBytes(target.getReplica())).isLessThan(firstBytes * 3 / 2);
  }

  /**
   * Causes a batch in every interval, as current reads do, for longer than the 20 s for which
   * executed links are retained. Some mutated barriers are valid too, and have the same effect.
   */
  private void requestValidReadBarriers(SimulatedReplica target) {
    byte[] request = new ByteWriter().writeLong(Long.MAX_VALUE).toByteArray();
    for (int count = 0; count < 2_500; count++) {
      liars.getFirst().send(target.getMember().identityKey(), Topic.READ_BARRIERS, request);
      simulation.runFor(Duration.ofMillis(10));
    }
  }

  private void createNetwork(long seed) {
    String engineName = AgreementEngines.NAMES.get((int) (seed % AgreementEngines.NAMES.size()));
    simulation =
        new Simulation(SimulationSettings.create(seed, 4, 4, 4).withEngineName(engineName));
    random = simulation.splitRandom();
  }

  /**
   * Large requests, a restart, a change of leader, a join and costly checks make the liars use
   * every topic.
   */
  private void runScenario(long seed, boolean hasDeadline) {
    createNetwork(seed);
    for (int clusterId = 0; clusterId < 3; clusterId++) {
      ScriptedLiar liar = new ScriptedLiar(simulation, simulation.getReplicas(clusterId).get(1));
      liar.setMessageRule(
          (peer, topic, message) -> {
            if (topic == Topic.REQUESTS) {
              sendMutatedReferences(liar, peer, message);
            }
            return addMutatedCopies(topic, message);
          });
      liars.add(liar);
    }
    simulation.start().getBanks().startTraffic(40);
    if (hasDeadline) {
      submitReservation();
    }
    for (int count = 0; count < 400; count++) {
      var _ = simulation.getBanks().submitNew(count % 2);
    }
    simulation.runFor(Duration.ofSeconds(1));
    submitLargeRequests();
    simulation.runFor(Duration.ofSeconds(1));
    for (int clusterId = 0; clusterId < 3; clusterId++) {
      SimulatedReplica restarted = simulation.getReplicas(clusterId).get(clusterId % 2);
      restarted.kill();
      restarted.start();
    }
    simulation.runFor(Duration.ofSeconds(4));
    submitLargeRequests();
    liars.forEach(this::requestBulkData);
    liars.forEach(this::sendRotationMessages);
    IntStream.range(0, 3).forEach(simulation.getOperator()::addMember);
    simulation.runUntil(
        "the joins",
        () ->
            IntStream.range(0, 3)
                .allMatch(clusterId -> simulation.getVoters(clusterId).size() == 5),
        TIMEOUT);
    simulation.runFor(Duration.ofSeconds(2));
    simulation.setCheckCostFactor(10_000).runFor(Duration.ofSeconds(2));
    liars.forEach(liar -> liar.setMessageRule((_, _, message) -> List.of(message)));
    simulation.finish(TIMEOUT);
  }

  /** A deadline makes the voters request readings of the other regions' clocks. */
  private void submitReservation() {
    long deadlineMillis =
        simulation.getReplicas().getFirst().getReplica().getStatus().ordering().chainTimeMillis()
            + Duration.ofHours(1).toMillis();
    Transfer payment = new Transfer(new UUID(7, 1), UNKNOWN_ACCOUNT, 0, 1, "EUR", new byte[0]);
    var _ =
        simulation.getBanks().submit(0, payment.withAction(new Action.Reservation(deadlineMillis)));
  }

  /** Only large bundles are attested, so every cluster gets large requests. */
  private void submitLargeRequests() {
    for (int count = 0; count < 600; count++) {
      var _ = simulation.getBanks().submitNew(SimulatedBanks.getFirstBankId(count % 3));
    }
  }

  /** A voter that is up to date sends no bulk request, and is asked to attest no proposal. */
  private void requestBulkData(ScriptedLiar liar) {
    SimulatedReplica first = simulation.getReplicas().getFirst();
    long size = first.getReplica().getLedger().getSize();
    List<SyncRequest> requests =
        List.of(
            new SyncRequest.GetChunk(first.getReplica().getStatus().sync().snapshotSequence(), 0),
            new SyncRequest.GetEntries(new PositionRange(0, size), size));
    for (SimulatedReplica replica : simulation.getReplicas()) {
      PublicKey peer = replica.getMember().identityKey();
      addMutatedCopies(Topic.ATTESTATIONS, new Attestation(Hash.ZERO).toBytes())
          .forEach(message -> liar.send(peer, Topic.ATTESTATIONS, message));
      for (SyncRequest request : requests) {
        addMutatedCopies(Topic.BULK_SYNC, new SyncFrame(1, request).toBytes())
            .forEach(message -> liar.send(peer, Topic.BULK_SYNC, message));
      }
    }
  }

  /** Without a rotation policy, a voter sends none of these. */
  private void sendRotationMessages(ScriptedLiar liar) {
    for (SimulatedReplica replica : simulation.getReplicas()) {
      PublicKey peer = replica.getMember().identityKey();
      var observation =
          new RotationMessage.SignedObservation(
              new Observation(
                  replica.getClusterId(), 0, 0, 0, Observation.Kind.VOTER_UNREACHABLE, peer),
              Signature.decode(new ByteReader(new byte[64])));
      for (RotationMessage message :
          List.of(
              new RotationMessage.ProgressQuery(),
              new RotationMessage.Progress(1),
              new RotationMessage.Observations(List.of(observation)))) {
        addMutatedCopies(Topic.ROTATION, message.toBytes())
            .forEach(bytes -> liar.send(peer, Topic.ROTATION, bytes));
      }
    }
  }

  /** Proposals are compacted below a liar's rule, so it sends references to a bundle itself. */
  private void sendMutatedReferences(ScriptedLiar liar, PublicKey peer, byte[] bundle) {
    CompactProposal proposal =
        CompactProposal.create(
            bundle, Hash.ZERO, ByteReader.decode(bundle, RequestBundle::decode).requests());
    addMutatedCopies(Topic.COMPACT_PROPOSALS, proposal.toBytes())
        .forEach(message -> liar.send(peer, Topic.COMPACT_PROPOSALS, message));
  }

  private List<byte[]> addMutatedCopies(Topic topic, byte[] message) {
    List<byte[]> samples = samplesByTopic.computeIfAbsent(topic, _ -> new ArrayList<>());
    if (samples.size() < MAX_SAMPLE_COUNT) {
      samples.add(message);
    } else {
      samples.set(random.nextInt(MAX_SAMPLE_COUNT), message);
    }
    List<byte[]> messages = new ArrayList<>();
    while (messages.size() < COPY_COUNT) {
      messages.add(ByteMutator.mutateBytes(message, random));
    }
    messages.add(random.nextInt(COPY_COUNT + 1), message);
    return messages;
  }

  private @Nullable Batch mutateBatch(Batch batch) {
    if (random.nextBoolean()) {
      return ScriptedLiar.replacePayload(
          batch.getHeader(), ByteMutator.mutateBytes(batch.getPayloadBytes(), random));
    }
    try {
      BatchHeader header =
          ByteReader.decode(
              ByteMutator.mutateBytes(batch.getHeader().toBytes(), random), BatchHeader::decode);
      return ScriptedLiar.replacePayload(header, batch.getPayloadBytes());
    } catch (DecodeException exception) {
      return null;
    }
  }

  private void floodReplica(SimulatedReplica target, int seconds) {
    for (int millis = 0; millis < seconds * 1_000; millis++) {
      samplesByTopic.forEach(
          (topic, samples) ->
              liars
                  .getFirst()
                  .send(
                      target.getMember().identityKey(),
                      topic,
                      ByteMutator.mutateBytes(
                          samples.get(random.nextInt(samples.size())), random)));
      simulation.runFor(Duration.ofMillis(1));
    }
  }
}
