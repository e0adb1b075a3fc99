package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.exchange.ExchangeMessage;
import io.kestrel.core.exchange.ExchangeMessage.BatchDelivery;
import io.kestrel.core.exchange.ExchangeMessage.Delivery;
import io.kestrel.core.pool.RequestBundle;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.server.ServerHooks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A voter misses 12 s of batches. The answers to its fetches then take a second each, as they do
 * when it waits for a core, so it stays behind for a while.
 */
class LaggingVoterTest {
  private static final int SINGAPORE = 1;
  private static final Duration ANSWER_DELAY = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final Simulation simulation =
      new Simulation(
          SimulationSettings.create(1, 4, 7, 4, 4)
              .withSnapshotInterval(new SnapshotInterval(1_000_000, 86_400_000)));

  /** It follows the leader, so the leader names it first as a verifier. */
  private final SimulatedReplica voter = simulation.getReplicas(SINGAPORE).get(1);

  private final List<Message> sent = new ArrayList<>();
  private final List<Message> received = new ArrayList<>();

  private record Message(PublicKey receiver, Topic topic, byte[] bytes) {}

  @BeforeEach
  void letVoterFallBehind() {
    simulation.getReplicas().forEach(this::observeReplica);
    simulation.setCheckCostFactor(2_000).start().getBanks().startTraffic(200);
    simulation.runFor(Duration.ofSeconds(1));
    var outage = simulation.getLinks().cutLinks((_, to) -> to.equals(voter.getHost()));
    simulation.runFor(Duration.ofSeconds(12));
    outage.cancel();
    // By then the voter has received its peers' statuses, and has sent one of its own.
    simulation.runFor(Duration.ofMillis(1_600));
    sent.clear();
    received.clear();
  }

  @Test
  void isNeitherSentNewBatchesNorAskedToCheckRequests() {
    simulation.runFor(ANSWER_DELAY);

    assertThat(decodeMessages(received, BatchDelivery.class))
        .extracting(BatchDelivery::delivery)
        .contains(Delivery.FETCH)
        .doesNotContain(Delivery.SPREAD);
    assertThat(received).noneMatch(LaggingVoterTest::isVerificationRequest);
    assertThat(decodeMessages(sent, ExchangeMessage.Subscribe.class)).isEmpty();
  }

  @Test
  void fetchesEachBatchOnceFromSeveralLocalPeers() {
    long expectedSize = simulation.getNewestLedger().getSize();

    simulation.runUntil(
        "the voter has executed what it missed",
        () -> voter.getReplica().getLedger().getSize() >= expectedSize,
        TIMEOUT);

    assertThat(decodeMessages(sent, ExchangeMessage.Fetch.class)).doesNotHaveDuplicates();
    List<PublicKey> localPeers =
        simulation.getReplicas(SINGAPORE).stream().map(LaggingVoterTest::getKey).toList();
    assertThat(sent.stream().filter(LaggingVoterTest::isFetch).map(Message::receiver).distinct())
        .hasSizeGreaterThanOrEqualTo(3)
        .isSubsetOf(localPeers);
  }

  @Test
  void checksRequestsAgainOnceItHasCaughtUp() {
    simulation.runUntil(
        "a receiver names the voter as a verifier",
        () -> received.stream().anyMatch(LaggingVoterTest::isVerificationRequest),
        TIMEOUT);
  }

  private void observeReplica(SimulatedReplica replica) {
    replica.setHooks(
        new ServerHooks() {
          @Override
          public Environment decorateEnvironment(Environment environment, ReplicaStorage storage) {
            Network network = environment.network();
            return environment.withNetwork(
                new InterceptedNetwork(
                    network,
                    (peer, topic, bytes) -> {
                      Message message = new Message(peer, topic, bytes);
                      if (replica.equals(voter)) {
                        sent.add(message);
                      } else if (peer.equals(getKey(voter))) {
                        received.add(message);
                      }
                      if (replica.equals(voter) && isFetch(message)) {
                        environment
                            .scheduler()
                            .schedule(
                                ANSWER_DELAY.toNanos(), () -> network.send(peer, topic, bytes));
                      } else {
                        network.send(peer, topic, bytes);
                      }
                    }));
          }
        });
  }

  private static boolean isVerificationRequest(Message message) {
    return message.topic() == Topic.REQUESTS
        && ByteReader.decode(message.bytes(), RequestBundle::decode).verify();
  }

  private static boolean isFetch(Message message) {
    return decodeMessages(List.of(message), ExchangeMessage.Fetch.class).findAny().isPresent();
  }

  private static <T> Stream<T> decodeMessages(List<Message> messages, Class<T> type) {
    return messages.stream()
        .filter(message -> message.topic() == Topic.EXCHANGE)
        .map(message -> ByteReader.decode(message.bytes(), ExchangeMessage::decode))
        .filter(type::isInstance)
        .map(type::cast);
  }

  private static PublicKey getKey(SimulatedReplica replica) {
    return replica.getMember().identityKey();
  }
}
