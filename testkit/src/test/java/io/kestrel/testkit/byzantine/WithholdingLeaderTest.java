package io.kestrel.testkit.byzantine;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.message.CertificateMessage;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.evidence.Phase;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.testkit.simulator.SimulatedReplica;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.simulator.SimulationSettings;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The leader of seven voters gives some of them no usable commit certificate. */
class WithholdingLeaderTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** What a target receives instead of a commit certificate. */
  enum Substitute {
    NOTHING,
    INVALID_CERTIFICATE,
    PREVIOUS_CERTIFICATE
  }

  private final Map<PublicKey, byte[]> previousCertificates = new HashMap<>();

  /** The suspicions of f = 2 voters could be lies, so they must end no view. */
  @ParameterizedTest
  @CsvSource({
    "2, NOTHING, false",
    "3, NOTHING, true",
    "3, INVALID_CERTIFICATE, true",
    "3, PREVIOUS_CERTIFICATE, true"
  })
  void isReplacedIfItWithholdsFromMoreThanFVoters(
      int targetCount, Substitute substitute, boolean expectsReplacement) {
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
                ? createSubstitute(substitute, peer, certificate)
                : List.of(message));
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(simulation.findLeader(0) != leader).isEqualTo(expectsReplacement);
    assertThat(simulation.getBanks().awaitReceipts(List.of(0), TIMEOUT))
        .isLessThan(Duration.ofMillis(200));
    simulation.finish(TIMEOUT);
  }

  private List<byte[]> createSubstitute(
      Substitute substitute, PublicKey peer, CertificateMessage certificate) {
    return switch (substitute) {
      case NOTHING -> List.of();
      case INVALID_CERTIFICATE ->
          List.of(
              new CertificateMessage(
                      Phase.COMMIT,
                      certificate.round(),
                      certificate.headerHash(),
                      new SignatureSet(certificate.signatures().signatures().subList(0, 1)))
                  .toBytes());
      case PREVIOUS_CERTIFICATE ->
          Stream.ofNullable(previousCertificates.put(peer, certificate.toBytes())).toList();
    };
  }
}
