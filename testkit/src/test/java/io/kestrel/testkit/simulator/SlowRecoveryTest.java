package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.exchange.ExchangeMessage;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.testkit.disk.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** A recovery that is slow repeats no work, and runs its steps concurrently. */
class SlowRecoveryTest extends MembershipScenario {
  private final List<ExchangeMessage.Fetch> fetches = new ArrayList<>();
  private Duration exchangeDelay = Duration.ZERO;
  private SimulatedReplica restarted;

  @Test
  void restartedVoterFetchesALargeGapOnceAlthoughTheAnswerTakes700Millis() {
    startInterceptedNetwork();
    restarted.kill();
    simulation.runFor(Duration.ofSeconds(2));
    exchangeDelay = Duration.ofMillis(700);
    fetches.clear();

    restarted.start();
    waitUntilVoting(restarted);

    assertThat(fetches)
        .filteredOn(fetch -> fetch.firstHeight() == fetches.getFirst().firstHeight())
        .hasSize(1);
  }

  @Test
  void voterReportsItsLostKeysBeforeTheBatchesAfterItsSnapshotArrive() {
    startInterceptedNetwork();
    long reportCount = getEventCount("member_report_submitted");
    exchangeDelay = TIMEOUT;

    restarted.restartOnDisk(new SimulatedDisk());
    runUntil("a snapshot is installed", () -> getEventCount("snapshot_installed") > 0);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(getEventCount("member_report_submitted")).isGreaterThan(reportCount);
  }

  @Test
  void stalledReplicasThatAreShortOfCpuPollForSnapshotsOnceASecond() {
    int pollsPerRound = 4;
    int stallSeconds = 10;
    startNetwork(4, 4, 4);
    simulation.getReplicas().forEach(replica -> replica.starveCpu(Duration.ofMillis(200)));
    simulation.runFor(Duration.ofSeconds(3));
    AtomicInteger pollCount = new AtomicInteger();
    interceptor.setRule(
        transmission -> {
          if (transmission.getMessage() instanceof SyncRequest.GetOffer) {
            pollCount.incrementAndGet();
          }
          transmission.deliver();
        });

    // Replicas answer polls, but no vote becomes durable.
    simulation.getReplicas().forEach(replica -> replica.setDiskDelayFactor(100_000));
    simulation.runFor(Duration.ofSeconds(stallSeconds));

    assertThat(pollCount)
        .hasValueBetween(1, simulation.getReplicas().size() * pollsPerRound * stallSeconds);
  }

  /** Records the fetches of {@link #restarted}, and delays the exchange's messages to it. */
  private void startInterceptedNetwork() {
    createNetwork(UnaryOperator.identity(), 4);
    restarted = simulation.getReplicas().getLast();
    for (SimulatedReplica sender : simulation.getReplicas()) {
      liars.put(sender, (environment, _) -> interceptExchange(sender, environment));
    }
    simulation.start();
    simulation.getBanks().startTraffic(30);
    simulation.runFor(LONG_OUTAGE);
  }

  private Network interceptExchange(SimulatedReplica sender, Environment environment) {
    Network network = environment.network();
    return new InterceptedNetwork(
        network,
        (peer, topic, message) -> {
          if (topic == Topic.EXCHANGE
              && sender.equals(restarted)
              && ByteReader.decode(message, ExchangeMessage::decode)
                  instanceof ExchangeMessage.Fetch fetch) {
            fetches.add(fetch);
          }
          if (topic == Topic.EXCHANGE && peer.equals(restarted.getMember().identityKey())) {
            environment
                .scheduler()
                .schedule(exchangeDelay.toNanos(), () -> network.send(peer, topic, message));
          } else {
            network.send(peer, topic, message);
          }
        });
  }
}
