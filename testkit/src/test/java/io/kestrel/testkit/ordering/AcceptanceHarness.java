package io.kestrel.testkit.ordering;

import io.kestrel.core.acceptance.Acceptance;
import io.kestrel.core.acceptance.AcceptanceCollector;
import io.kestrel.core.acceptance.AcceptanceGate;
import io.kestrel.core.acceptance.AcceptanceMessage;
import io.kestrel.core.acceptance.AcceptanceMessage.VoteRequest;
import io.kestrel.core.acceptance.AcceptanceMessage.Votes;
import io.kestrel.core.acceptance.AcceptanceVote;
import io.kestrel.core.acceptance.AcceptanceVoter;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.NetworkListener;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.batch.RestartNonce;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.membership.VoterSignature;
import io.kestrel.testkit.disk.SimulatedDisk;
import io.kestrel.testkit.simulator.EventQueue;
import io.kestrel.testkit.simulator.FastSignatureScheme;
import io.kestrel.testkit.simulator.SimulatedProcess;
import io.kestrel.testkit.simulator.SimulationLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** The acceptance classes of a follower in cluster 1 of 3, with scripted batches and peers. */
final class AcceptanceHarness {
  static final int COORDINATOR_ID = 0;
  static final int OWN_CLUSTER_ID = 1;

  private static final Genesis GENESIS = ChainHarness.createGenesis(3);
  private static final SigningContext SIGNING =
      new SigningContext(FastSignatureScheme.INSTANCE, GENESIS.getNetworkId());
  private static final PublicKey LEADER = getIdentityKey(0);
  private static final RestartNonce OWN_NONCE = new RestartNonce(1, 1);

  final ChainHarness replica;
  final AcceptanceGate gate;
  final SimulationLog events = new SimulationLog(new EventQueue());

  private final AcceptanceVoter voter;
  private final List<Acceptance> sentAcceptances = new ArrayList<>();

  /** Starts from the log on {@code disk}. */
  AcceptanceHarness(SimulatedDisk disk) {
    replica = new ChainHarness(GENESIS, OWN_CLUSTER_ID, disk);
    ChainStore chains = replica.chains;
    RandomGenerator random = new SplittableRandom(1);
    SimulatedProcess process = new SimulatedProcess(new EventQueue(), random, _ -> {});
    Environment environment =
        new Environment(
            process,
            process,
            new RecordingNetwork(),
            random,
            FastSignatureScheme.INSTANCE,
            events.createDiagnostics("replica"));
    PeerDirectory directory = new PeerDirectory(getIdentityKey(3), chains, replica.views, process);
    gate = new AcceptanceGate(chains, replica.views);
    AcceptanceCollector collector =
        new AcceptanceCollector(
            SIGNING,
            chains,
            replica.dispatcher,
            replica.views,
            directory,
            () -> LEADER,
            environment);
    AcceptanceVoter.Roles roles =
        new AcceptanceVoter.Roles(
            () -> LEADER, _ -> getEpochKey(3), List::of, () -> 0, () -> false);
    voter =
        new AcceptanceVoter(
            SIGNING,
            gate,
            collector,
            chains,
            replica.views,
            replica.log,
            directory,
            roles,
            /* requestsVotes= */ false);
    List.of(gate, collector, voter).forEach(chains::addListener);
    gate.start();
    gate.setRestartNonce(OWN_NONCE);
  }

  static Payload createNoncePayload(RestartNonce nonce) {
    return new Payload(List.of(), List.of(), List.of(), List.of(nonce), null);
  }

  static AcceptanceVote signVote(int voterIndex, Acceptance acceptance) {
    Signature signature = SIGNING.sign(getEpochKey(voterIndex), Domain.ACCEPTANCE, acceptance);
    return new AcceptanceVote(acceptance, new VoterSignature(voterIndex, signature));
  }

  void certifyOwnNonce() {
    replica.appendBatch(createOwnBatch(0, createNoncePayload(OWN_NONCE)));
  }

  /** Returns a child of the own tip that imports the coordinator's chain to {@code cutHeight}. */
  Batch createOwnBatch(long cutHeight, Payload payload) {
    ChainHeights imports = ChainHeights.create(new TreeMap<>(Map.of(COORDINATOR_ID, cutHeight)));
    return replica.createBatch(OWN_CLUSTER_ID, imports, 0, payload);
  }

  CutId appendCut(Payload payload) {
    return appendCut(0, payload);
  }

  /**
   * Appends a cut that imports the third cluster's chain to {@code importedHeight}, held or not.
   */
  CutId appendCut(long importedHeight, Payload payload) {
    BatchHeader parent = replica.getTipHeader(COORDINATOR_ID);
    CutId parentCut = parent.merge().acceptedCut();
    Batch cut =
        ChainHarness.createChild(
            parent,
            ChainHeights.create(new TreeMap<>(Map.of(2, importedHeight))),
            new MergeFields(0, 0, 0, parentCut.withHeight(parent.height() + 1), parentCut),
            payload);
    replica.appendBatch(cut);
    return cut.getHeader().merge().acceptedCut();
  }

  /** Delivers the leader's request, and returns the result of {@link #takeSentAcceptances}. */
  List<Acceptance> requestVote(CutId cut) {
    voter.onMessage(LEADER, new VoteRequest(cut, List.of(LEADER)).toBytes());
    return takeSentAcceptances();
  }

  /** Completes the disk's tasks, and returns what the leader was sent since the last call. */
  List<Acceptance> takeSentAcceptances() {
    replica.runDiskTasks();
    List<Acceptance> taken = List.copyOf(sentAcceptances);
    sentAcceptances.clear();
    return taken;
  }

  /** Delivers {@code votes}, and returns the executed cut. */
  CutId deliverVotes(AcceptanceVote... votes) {
    voter.onMessage(LEADER, new Votes(List.of(votes)).toBytes());
    replica.pipeline.executeAll();
    return replica.executor.getExecutedCut();
  }

  private static PublicKey getIdentityKey(int voterIndex) {
    return GENESIS
        .getConfigurations()
        .get(OWN_CLUSTER_ID)
        .voters()
        .get(voterIndex)
        .getIdentityKey();
  }

  private static PrivateKey getEpochKey(int voterIndex) {
    return ChainHarness.KEYS.getEpochKeys("region-1-" + voterIndex).getFirst();
  }

  private final class RecordingNetwork implements Network {
    @Override
    public void start(NetworkListener listener) {}

    @Override
    public void send(PublicKey peer, Topic topic, byte[] message) {
      if (peer.equals(LEADER)
          && ByteReader.decode(message, AcceptanceMessage::decode) instanceof Votes(var votes)) {
        votes.forEach(vote -> sentAcceptances.add(vote.acceptance()));
      }
    }

    @Override
    public void connectToSeed(String address) {}
  }
}
