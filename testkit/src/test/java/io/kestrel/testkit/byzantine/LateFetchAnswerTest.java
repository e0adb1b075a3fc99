package io.kestrel.testkit.byzantine;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.exchange.ExchangeMessage;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.testkit.simulator.SimulatedReplica;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.simulator.SimulationSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** One region receives no batch of another's chain, except one answer whose fetch has timed out. */
class LateFetchAnswerTest {
  private static final int CHAIN_ID = 1;
  private static final int RECEIVER_CLUSTER_ID = 2;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private record Transmission(
      PublicKey sender, PublicKey receiver, ExchangeMessage message, Runnable delivery) {}

  private final Simulation simulation =
      new Simulation(
          SimulationSettings.create(1, 4, 4, 4)
              .withSnapshotInterval(new SnapshotInterval(1_000_000, 86_400_000)));
  private final Set<PublicKey> blockedReceivers = new HashSet<>();
  private final List<Transmission> remoteFetches = new ArrayList<>();
  private final List<Transmission> subscriptions = new ArrayList<>();
  private final List<Transmission> withheldAnswers = new ArrayList<>();

  @Test
  void lateAnswerThatLeavesALargeGapRestartsTheStream() {
    simulation.getReplicas().forEach(this::interceptMessages);
    simulation.start().getBanks().startTraffic(60);
    simulation.runFor(Duration.ofSeconds(3));
    simulation
        .getReplicas(RECEIVER_CLUSTER_ID)
        .forEach(replica -> blockedReceivers.add(replica.getMember().identityKey()));
    simulation.runFor(Duration.ofSeconds(8));
    remoteFetches.clear();
    withheldAnswers.clear();
    simulation.runUntil("a fetch", () -> !remoteFetches.isEmpty(), TIMEOUT);
    PublicKey relay = remoteFetches.getFirst().sender();
    PublicKey source = remoteFetches.getFirst().receiver();
    simulation.runUntil(
        "a fetch from another source",
        () ->
            remoteFetches.stream()
                .anyMatch(
                    fetch -> fetch.sender().equals(relay) && !fetch.receiver().equals(source)),
        TIMEOUT);
    long streamId = findStreamId(relay);

    withheldAnswers.stream()
        .filter(answer -> answer.sender().equals(source) && answer.receiver().equals(relay))
        .forEach(answer -> answer.delivery().run());
    simulation.runFor(Duration.ofMillis(300));

    assertThat(findStreamId(relay)).isEqualTo(streamId + 1);
  }

  private long findStreamId(PublicKey relay) {
    return subscriptions.stream()
        .filter(subscription -> subscription.sender().equals(relay))
        .mapToLong(subscription -> ((ExchangeMessage.Subscribe) subscription.message()).streamId())
        .max()
        .orElseThrow();
  }

  private void interceptMessages(SimulatedReplica replica) {
    ScriptedLiar sender = new ScriptedLiar(simulation, replica);
    sender.setMessageRule(
        (peer, topic, bytes) -> {
          ExchangeMessage message = LyingNetwork.decodeExchange(topic, bytes);
          Transmission transmission =
              new Transmission(
                  replica.getMember().identityKey(),
                  peer,
                  message,
                  () -> sender.send(peer, topic, bytes));
          return recordTransmission(transmission) ? List.of(bytes) : List.of();
        });
  }

  /** Returns whether {@code transmission} is delivered at once. */
  private boolean recordTransmission(Transmission transmission) {
    boolean isBlocked = blockedReceivers.contains(transmission.receiver());
    switch (transmission.message()) {
      case ExchangeMessage.Fetch fetch when !isBlocked && fetch.clusterId() == CHAIN_ID ->
          remoteFetches.add(transmission);
      case ExchangeMessage.Subscribe subscribe when subscribe.clusterId() == CHAIN_ID ->
          subscriptions.add(transmission);
      case ExchangeMessage.BatchDelivery batch when isBlocked && batch.clusterId() == CHAIN_ID -> {
        if (batch.delivery() == ExchangeMessage.Delivery.FETCH) {
          withheldAnswers.add(transmission);
        }
        return false;
      }
      case ExchangeMessage.FetchEnd end when isBlocked && end.clusterId() == CHAIN_ID -> {
        withheldAnswers.add(transmission);
        return false;
      }
      case null, default -> {}
    }
    return true;
  }
}
