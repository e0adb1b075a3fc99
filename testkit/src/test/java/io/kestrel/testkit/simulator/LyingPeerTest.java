package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Outcome;
import io.kestrel.core.exchange.ExchangeMessage;
import io.kestrel.core.exchange.ExchangeMessage.BatchDelivery;
import io.kestrel.core.exchange.ExchangeMessage.Delivery;
import io.kestrel.core.pool.RequestBundle;
import io.kestrel.core.proposal.OrderingStatus;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.server.ServerHooks;
import io.kestrel.testkit.simulator.InterceptedNetwork.SendRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A voter that does not lead tries to exhaust or delay the correct replicas. */
class LyingPeerTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** No snapshot is taken, so a replica that is behind depends on the exchange alone. */
  private final Simulation simulation =
      new Simulation(
          SimulationSettings.create(1, 4, 4, 4)
              .withSnapshotInterval(new SnapshotInterval(1_000_000, 86_400_000)));

  /** The bank submits through correct voters. The deadline is too short for a failover. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void forgedRequestsDoNotUseUpQuotaOfBank(int liarIndex) {
    simulation.getReplicas(0).get(liarIndex).setApiReachable(false);
    assertSavedDuringForgeries(liarIndex, Duration.ofMillis(500));
  }

  /** The peers drop all that a forger relays, so a bank that has selected it must fail over. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void bankThatSubmitsThroughTheForgerLosesOneFailover(int liarIndex) {
    assertSavedDuringForgeries(liarIndex, Duration.ofMillis(500 + 750));
  }

  private void assertSavedDuringForgeries(int liarIndex, Duration timeout) {
    ScriptedPeer liar = new ScriptedPeer(simulation.getReplicas(0).get(liarIndex));
    simulation.start();
    Transfer transfer = simulation.getBanks().createTransfer(0);
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    long initialFailureCount = simulation.getLog().getCount("call_failed");

    for (int round = 0; round < 20; round++) {
      liar.sendToCluster(0, Topic.REQUESTS, createForgedBundle(transfer, round).toBytes());
      simulation.runFor(Duration.ofMillis(50));
      outcomes.add(simulation.getBanks().submitNew(0));
      simulation.runFor(Duration.ofMillis(50));
    }
    simulation.runFor(timeout);

    assertThat(outcomes).allMatch(outcome -> outcome.getNow(null) instanceof Outcome.Saved);
    assertThat(simulation.getLog().getCount("call_failed")).isEqualTo(initialFailureCount);
    assertThat(simulation.getLog().getCount("peer_bundle_over_budget")).isPositive();
  }

  @Test
  void nonceInBatchOfAnotherClusterIsStillOffered() {
    SimulatedReplica restarted = simulation.getReplicas(0).getLast();
    ScriptedPeer restartedPeer = new ScriptedPeer(restarted);
    ScriptedPeer remoteLiar = new ScriptedPeer(simulation.getReplicas(1).getLast());
    simulation.start();

    // The own cluster does not get the nonce in time, and a liar has its cluster certify it.
    restartedPeer.rule =
        (peer, topic, message) -> {
          if (topic == Topic.CONTROL_RECORDS) {
            remoteLiar.sendToCluster(1, topic, message);
          } else {
            restartedPeer.send(peer, topic, message);
          }
        };
    restarted.kill();
    restarted.start();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(getOrderingStatus(restarted).voting()).isFalse();
    restartedPeer.rule = restartedPeer::send;

    simulation.runUntil("the replica votes", () -> getOrderingStatus(restarted).voting(), TIMEOUT);
  }

  @Test
  void sourceThatSendsOneBatchPerFetchIsReplaced() {
    List<SimulatedReplica> voters = simulation.getReplicas(0);
    ScriptedPeer liar = new ScriptedPeer(voters.get(1));
    SimulatedReplica lagging = voters.getLast();
    simulation.start().getBanks().startTraffic(100);
    lagging.kill();
    simulation.runFor(Duration.ofSeconds(15));
    List<Integer> answeredClusterIds = new ArrayList<>();
    liar.rule =
        (peer, topic, message) -> {
          switch (decodeExchange(topic, message)) {
            case ExchangeMessage.FetchEnd end ->
                answeredClusterIds.remove(Integer.valueOf(end.clusterId()));
            case BatchDelivery batch when batch.delivery() == Delivery.FETCH -> {
              if (!answeredClusterIds.contains(batch.clusterId())) {
                answeredClusterIds.add(batch.clusterId());
                liar.send(peer, topic, message);
              }
            }
            case null, default -> liar.send(peer, topic, message);
          }
        };

    // The liar's heights are the first that the replica hears of.
    var cut =
        simulation
            .getLinks()
            .cutLinks(
                (sender, receiver) ->
                    receiver.equals(lagging.getHost()) && !sender.equals(voters.get(1).getHost()));
    lagging.start();
    simulation.runFor(Duration.ofMillis(100));
    cut.cancel();

    simulation.runUntil("the replica votes", () -> getOrderingStatus(lagging).voting(), TIMEOUT);
  }

  @Test
  void relayThatWithholdsFromMorePeersDelaysReceiptsOnlyOnce() {
    // The leader has rank 0 for the coordinator's chain, and the next voter rank 1.
    List<SimulatedReplica> voters = simulation.getReplicas(1);
    ScriptedPeer liar = new ScriptedPeer(voters.getFirst());
    Set<PublicKey> targets = new HashSet<>();
    liar.rule =
        (peer, topic, message) -> {
          if (!targets.contains(peer)
              || !(decodeExchange(topic, message) instanceof BatchDelivery)) {
            liar.send(peer, topic, message);
          }
        };
    simulation.start().getBanks().startTraffic(100);
    simulation.runFor(Duration.ofSeconds(3));
    targets.add(voters.get(1).getMember().identityKey());
    simulation.runFor(Duration.ofSeconds(3));

    voters.forEach(voter -> targets.add(voter.getMember().identityKey()));
    simulation.runFor(Duration.ofMillis(700));

    for (int round = 0; round < 10; round++) {
      assertThat(simulation.getBanks().awaitReceipts(List.of(1), TIMEOUT))
          .isLessThan(Duration.ofMillis(250));
    }
  }

  @Test
  void invalidCopyOfHeldBatchIsNotPassedOn() {
    ScriptedPeer remoteLiar = new ScriptedPeer(simulation.getReplicas(1).getLast());
    SimulatedReplica receiver = simulation.getReplicas(0).getFirst();
    ScriptedPeer receiverPeer = new ScriptedPeer(receiver);
    simulation.start();
    byte[] invalidBatch = new byte[100_000];
    List<Integer> sentSizes = new ArrayList<>();
    receiverPeer.rule =
        (peer, topic, message) -> {
          sentSizes.add(message.length);
          receiverPeer.send(peer, topic, message);
        };
    receiver
        .getReplica()
        .addChainListener(
            (chain, _, _) -> {
              // The liar times its copy of the next batch to arrive just after the real one.
              long height = chain.getHeight() + 1;
              if (chain.getClusterId() == 1) {
                byte[] copy =
                    new BatchDelivery(Delivery.SUBSCRIPTION, 1, height, invalidBatch, 0).toBytes();
                for (int delayMillis = 0; delayMillis < 250; delayMillis += 10) {
                  remoteLiar.sendLater(Duration.ofMillis(delayMillis), receiver, copy);
                }
              }
            });

    simulation.runFor(Duration.ofSeconds(2));

    assertThat(simulation.getLog().getCount("invalid_peer_message")).isPositive();
    assertThat(Collections.max(sentSizes)).isLessThan(invalidBatch.length);
  }

  /** Returns as many transfers of bank 0 as its quota allows, with invalid signatures. */
  private RequestBundle createForgedBundle(Transfer transfer, int round) {
    long expiryMillis =
        getOrderingStatus(simulation.getReplicas(0).getFirst()).chainTimeMillis() + 60_000 + round;
    List<Transfer> transfers = Collections.nCopies(RequestHeader.MAX_TRANSFER_COUNT, transfer);
    List<Request> requests = new ArrayList<>();
    for (int index = 0; index < 32; index++) {
      byte[] signature = new byte[Signature.SIZE];
      signature[0] = (byte) index;
      requests.add(
          Request.create(0, 0, 0, expiryMillis, transfers, _ -> Signature.fromBytes(signature)));
    }
    return new RequestBundle(requests, round % 2 == 0);
  }

  private static OrderingStatus getOrderingStatus(SimulatedReplica replica) {
    return Objects.requireNonNull(replica.getReplica().getStatus().ordering());
  }

  private static @Nullable ExchangeMessage decodeExchange(Topic topic, byte[] message) {
    return topic == Topic.EXCHANGE ? ByteReader.decode(message, ExchangeMessage::decode) : null;
  }

  /** A replica whose messages pass through {@link #rule}, and in whose name the test can send. */
  private final class ScriptedPeer implements ServerHooks {
    SendRule rule = this::send;
    private final SimulatedReplica replica;
    private @Nullable Environment environment;

    ScriptedPeer(SimulatedReplica replica) {
      this.replica = replica;
      replica.setHooks(this);
    }

    @Override
    public Environment decorateEnvironment(Environment original, ReplicaStorage storage) {
      environment = original;
      return original.withNetwork(
          new InterceptedNetwork(
              original.network(), (peer, topic, message) -> rule.send(peer, topic, message)));
    }

    void send(PublicKey peer, Topic topic, byte[] message) {
      Objects.requireNonNull(environment).network().send(peer, topic, message);
    }

    void sendLater(Duration delay, SimulatedReplica receiver, byte[] exchangeMessage) {
      PublicKey peer = receiver.getMember().identityKey();
      simulation
          .getEvents()
          .schedule(delay.toNanos(), () -> send(peer, Topic.EXCHANGE, exchangeMessage));
    }

    void sendToCluster(int clusterId, Topic topic, byte[] message) {
      for (SimulatedReplica receiver : simulation.getReplicas(clusterId)) {
        if (!receiver.equals(replica)) {
          send(receiver.getMember().identityKey(), topic, message);
        }
      }
    }
  }
}
