package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.message.AgreementMessage;
import io.kestrel.consensus.message.Proposal;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.server.ServerHooks;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Counts the message delays of an agreement, on links so slow that nothing else matters. */
class AgreementDelayTest {
  private static final long DELAY_NANOS = Duration.ofMillis(10).toNanos();

  private long proposalCount;

  /** The delays are: proposal, prepare vote, certificate, commit vote. */
  @Test
  void agreementTakesFourMessageDelays() {
    assertDelayCount(startSimulation(), 4);
  }

  private void assertDelayCount(Simulation simulation, int expectedDelayCount) {

    proposalCount = 0;
    for (int step = 0; step < 200; step++) {
      for (int count = 0; count < 60; count++) {
        var _ = simulation.getBanks().submitNew(count % SimulatedBanks.BANKS_PER_REGION);
      }
      simulation.runFor(Duration.ofNanos(DELAY_NANOS));
    }

    assertThat(200 / proposalCount).isEqualTo(expectedDelayCount);
  }

  private Simulation startSimulation() {
    Simulation simulation = new Simulation(SimulationSettings.create(1, 10));
    simulation.getReplicas().forEach(replica -> replica.setHooks(createDelayingHooks()));
    simulation.start().getBanks().awaitReceipts(List.of(0), Duration.ofSeconds(20));
    return simulation;
  }

  private ServerHooks createDelayingHooks() {
    return new ServerHooks() {
      private long proposedHeight;

      @Override
      public Environment decorateEnvironment(Environment environment, ReplicaStorage storage) {
        return environment.withNetwork(
            new InterceptedNetwork(
                environment.network(),
                (peer, topic, message) -> {
                  if (topic == Topic.AGREEMENT
                      && ByteReader.decode(message, AgreementMessage::decode)
                          instanceof Proposal proposal
                      && proposal.round().height() > proposedHeight) {
                    proposedHeight = proposal.round().height();
                    proposalCount++;
                  }
                  environment
                      .scheduler()
                      .schedule(
                          DELAY_NANOS, () -> environment.network().send(peer, topic, message));
                }));
      }
    };
  }
}
