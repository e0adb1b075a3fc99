package io.kestrel.testkit.byzantine;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.message.CertificateMessage;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.evidence.Phase;
import io.kestrel.testkit.simulator.SimulatedReplica;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.simulator.SimulationSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The leader of seven voters gives some of them no commit certificate. */
class WithholdingLeaderTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** The suspicions of f = 2 voters could be lies, so they must end no view. */
  @ParameterizedTest
  @CsvSource({"2, false", "3, true"})
  void isReplacedIfItWithholdsFromMoreThanFVoters(int targetCount, boolean expectsReplacement) {
    Simulation simulation = new Simulation(SimulationSettings.create(1, 7));
    SimulatedReplica leader = simulation.getReplicas().getFirst();
    ScriptedLiar liar = new ScriptedLiar(simulation, leader);
    List<PublicKey> targets =
        simulation.getReplicas().subList(7 - targetCount, 7).stream()
            .map(replica -> replica.getMember().identityKey())
            .toList();
    simulation.start().getBanks().startTraffic(100);

    liar.setMessageRule(
        (peer, topic, message) ->
            targets.contains(peer)
                    && LyingNetwork.decodeAgreement(topic, message)
                        instanceof CertificateMessage certificate
                    && certificate.phase() == Phase.COMMIT
                ? List.of()
                : List.of(message));
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(simulation.findLeader(0) != leader).isEqualTo(expectsReplacement);
    assertThat(simulation.getBanks().awaitReceipts(List.of(0), TIMEOUT))
        .isLessThan(Duration.ofMillis(200));
    simulation.finish(TIMEOUT);
  }
}
