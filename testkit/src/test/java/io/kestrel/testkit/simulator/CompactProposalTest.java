package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.message.Proposal;
import io.kestrel.core.compact.CompactProposal;
import io.kestrel.core.compact.CompactProposalNetwork;
import io.kestrel.core.pool.RequestBundle;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.NetworkListener;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.Transfer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader and one voter, each behind a {@link CompactProposalNetwork}. */
class CompactProposalTest {
  private final EventQueue events = new EventQueue();
  private final SimulationLog log = new SimulationLog(events);
  private final SplittableRandom random = new SplittableRandom(1);
  private final PublicKey origin = PublicKey.fromBytes(createBytes(1, PublicKey.SIZE));
  private final Node leader = new Node(2);
  private final Node voter = new Node(3);
  private final List<Request> requests =
      IntStream.range(0, 8).mapToObj(this::createRequest).toList();
  private final byte[] proposal = createProposal();

  @BeforeEach
  void connectNodes() {
    leader.remote = voter;
    voter.remote = leader;
  }

  @Test
  void leaderSendsNoPayloadOfSpreadRequests() {
    leader.receiveSpread(requests);
    voter.receiveSpread(requests);

    propose();

    assertThat(voter.proposals).containsExactly(proposal);
    assertThat(leader.sentBytes).isLessThan(proposal.length / 20);
  }

  @Test
  void leaderSendsRelayedRequestsOnceAndTheOthersInTheProposal() {
    leader.network.send(
        voter.key, Topic.REQUESTS, new RequestBundle(requests.subList(2, 7), true).toBytes());

    propose();

    assertThat(voter.proposals).containsExactly(proposal);
    assertThat(leader.sentBytes).isLessThan(proposal.length * 21 / 20);
  }

  @Test
  void proposalThatOvertakesItsRequestsWaitsForThem() {
    leader.receiveSpread(requests);
    events.schedule(1_000_000, () -> voter.receiveSpread(requests.subList(4, 8)));
    events.schedule(2_000_000, () -> voter.receiveSpread(requests.subList(0, 4)));

    propose();

    assertThat(voter.proposals).containsExactly(proposal);
    assertThat(log.getCount("whole_proposal_queried")).isZero();
  }

  @Test
  void voterThatTheOriginOmittedGetsTheWholeProposalOnce() {
    leader.receiveSpread(requests);

    propose();
    voter.send(leader.key, Topic.COMPACT_PROPOSALS, new byte[0]);
    runEvents();

    assertThat(voter.proposals).containsExactly(proposal);
  }

  @Test
  void forgeryWithTheSameDigestDoesNotChangeTheProposal() {
    leader.receiveSpread(requests);
    voter.receiveSpread(List.of(createRequest(3)));
    voter.receiveSpread(requests);

    propose();

    assertThat(voter.proposals).containsExactly(proposal);
    assertThat(log.getCount("whole_proposal_queried")).isOne();
  }

  @Test
  void floodEvictsOldRequestsAndCostsOnlyAQuery() {
    leader.receiveSpread(requests);
    voter.receiveSpread(requests);
    for (int seed = 100; seed < 1_200; seed++) {
      voter.receiveSpread(List.of(createRequest(seed)));
    }

    propose();

    assertThat(voter.proposals).containsExactly(proposal);
    assertThat(log.getCount("whole_proposal_queried")).isOne();
  }

  @Test
  void anotherPeerEvictsNothingByFloodOrByReference() {
    leader.receiveSpread(requests);
    voter.receiveSpread(requests);
    PublicKey liar = PublicKey.fromBytes(createBytes(4, PublicKey.SIZE));
    for (int seed = 100; seed < 1_200; seed++) {
      voter.receiver.onMessage(
          liar, Topic.REQUESTS, new RequestBundle(List.of(createRequest(seed)), true).toBytes());
    }
    byte[] bundle = new RequestBundle(requests, true).toBytes();
    List<Request> views = ByteReader.decode(bundle, RequestBundle::decode).requests();
    voter.receiver.onMessage(
        liar, Topic.COMPACT_PROPOSALS, CompactProposal.create(bundle, Hash.ZERO, views).toBytes());
    runEvents();

    propose();

    assertThat(voter.proposals).containsExactly(proposal);
    assertThat(leader.sentBytes).isLessThan(proposal.length / 20);
  }

  private void propose() {
    leader.network.send(voter.key, Topic.AGREEMENT, proposal);
    runEvents();
  }

  private void runEvents() {
    long endNanos = events.getNowNanos() + 1_000_000_000;
    while (events.runNext(endNanos)) {
      // Each event is a delivery or a timer.
    }
  }

  /** Returns a request with new transfers, whose signature depends on the seed alone. */
  private Request createRequest(int signatureSeed) {
    List<Transfer> transfers =
        Stream.generate(() -> new UUID(random.nextLong(), random.nextLong()))
            .map(id -> new Transfer(id, 1, 2, 3, "EUR", new byte[0]))
            .limit(100)
            .toList();
    return Request.create(
        0,
        0,
        0,
        0,
        transfers,
        _ -> Signature.fromBytes(createBytes(signatureSeed, Signature.SIZE)));
  }

  private byte[] createProposal() {
    List<MarkedRequest> marked =
        requests.stream().map(request -> new MarkedRequest(request, new BitSet())).toList();
    Batch batch =
        Batch.create(
            new Payload(marked, List.of(), List.of(), List.of(), null).toBytes(),
            hash ->
                new BatchHeader(
                    Hash.ZERO,
                    0,
                    0,
                    Hash.ZERO,
                    1,
                    Hash.ZERO,
                    0,
                    hash,
                    null,
                    ChainHeights.EMPTY,
                    MergeFields.INITIAL));
    return new Proposal(0, Signature.fromBytes(new byte[Signature.SIZE]), null, batch).toBytes();
  }

  private static byte[] createBytes(int seed, int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(seed).nextBytes(bytes);
    return bytes;
  }

  /** Is both the network below the compaction and the replica above it. */
  private final class Node implements Network, NetworkListener {
    final PublicKey key;
    final Network network;
    final List<byte[]> proposals = new ArrayList<>();
    NetworkListener receiver;
    Node remote;
    int sentBytes;

    Node(int seed) {
      key = PublicKey.fromBytes(createBytes(seed, PublicKey.SIZE));
      SimulatedProcess process =
          new SimulatedProcess(
              events,
              random,
              exception -> {
                throw exception;
              });
      Environment environment =
          new Environment(
              process,
              process,
              this,
              random,
              FastSignatureScheme.INSTANCE,
              log.createDiagnostics("node"));
      network = CompactProposalNetwork.wrapNetwork(environment).network();
      network.start(this);
    }

    void receiveSpread(List<Request> spread) {
      receiver.onMessage(origin, Topic.REQUESTS, new RequestBundle(spread, false, true).toBytes());
    }

    @Override
    public void start(NetworkListener listener) {
      receiver = listener;
    }

    @Override
    public void send(PublicKey peer, Topic topic, byte[] message) {
      sentBytes += message.length;
      events.schedule(0, () -> remote.receiver.onMessage(key, topic, message));
    }

    @Override
    public void connectToSeed(String address) {}

    @Override
    public void onMessage(PublicKey peer, Topic topic, byte[] message) {
      if (topic == Topic.AGREEMENT) {
        proposals.add(message);
      }
    }

    @Override
    public boolean isLocalPeer(PublicKey peer) {
      return true;
    }

    @Override
    public boolean isLeader(PublicKey peer) {
      return peer.equals(leader.key);
    }

    @Override
    public void onConnected(PublicKey peer) {}

    @Override
    public void onDisconnected(PublicKey peer) {}

    @Override
    public String findAddress(PublicKey peer) {
      return null;
    }
  }
}
