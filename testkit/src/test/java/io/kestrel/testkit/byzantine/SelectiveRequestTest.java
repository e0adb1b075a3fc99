package io.kestrel.testkit.byzantine;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.pool.RequestBundle;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.testkit.simulator.*;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SelectiveRequestTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void followerThatShowsRequestsToAllButTheLeaderDeposesNobody(int liarIndex) {
    Simulation simulation = new Simulation(SimulationSettings.create(1, 4, 4, 4));
    ScriptedLiar liar = new ScriptedLiar(simulation, simulation.getReplicas(1).get(liarIndex));
    liar.setMessageRule(
        (peer, topic, message) -> {
          if (topic != Topic.REQUESTS) {
            return List.of(message);
          }
          var requests = ByteReader.decode(message, RequestBundle::decode).requests();
          for (SimulatedReplica voter : simulation.getReplicas(1)) {
            if (!voter.equals(simulation.findLeader(1))
                && !voter.equals(simulation.getReplicas(1).get(liarIndex))) {
              liar.send(
                  voter.getMember().identityKey(),
                  topic,
                  new RequestBundle(requests, true).toBytes());
            }
          }
          return List.of();
        });
    simulation.start();
    simulation.runFor(Duration.ofSeconds(3));
    for (int count = 0; count < 30; count++) {
      var _ = simulation.getBanks().submitNew(SimulatedBanks.getFirstBankId(1) + count % 2);
      simulation.runFor(Duration.ofMillis(1_137));
    }
    assertThat(simulation.getLog().getCount("view_changed")).isZero();
  }
}
