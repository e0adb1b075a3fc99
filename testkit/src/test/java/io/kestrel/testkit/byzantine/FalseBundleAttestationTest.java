package io.kestrel.testkit.byzantine;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.pool.RequestBundle;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.verification.BundleAttestation;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.testkit.simulator.SimulatedReplica;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.simulator.SimulationSettings;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class FalseBundleAttestationTest {
  /** Two liars of seven attest forged requests, with each voter in turn as the third verifier. */
  @Test
  void forgedRequestIsNotRecordedAndDeposesNobody() {
    Simulation simulation = new Simulation(SimulationSettings.create(1, 7));
    List<SimulatedReplica> voters = simulation.getReplicas(0);
    List<PublicKey> keys = voters.stream().map(voter -> voter.getMember().identityKey()).toList();
    List<ScriptedLiar> liars =
        voters.subList(5, 7).stream().map(voter -> new ScriptedLiar(simulation, voter)).toList();
    simulation.start().getBanks().awaitReceipts(List.of(0), Duration.ofSeconds(20));
    long ledgerSize = simulation.getOrderChecker().getEntries().size();

    for (PublicKey thirdVerifier : keys) {
      Request forged =
          Request.create(
              0,
              0,
              0,
              Long.MAX_VALUE,
              List.of(simulation.getBanks().createTransfer(0)),
              _ -> Signature.fromBytes(new byte[Signature.SIZE]));
      byte[] bundle =
          new RequestBundle(
                  List.of(forged), false, true, List.of(keys.get(5), keys.get(6), thirdVerifier))
              .toBytes();
      byte[] attestation =
          new BundleAttestation(BundleAttestation.computeBundleHash(bundle), new BitSet())
              .toBytes();
      for (PublicKey receiver : keys.subList(0, 5)) {
        liars.getFirst().send(receiver, Topic.REQUESTS, bundle);
        liars.forEach(liar -> liar.send(receiver, Topic.BUNDLE_ATTESTATIONS, attestation));
      }
      simulation.runFor(Duration.ofSeconds(1));
    }

    assertThat(simulation.getOrderChecker().getEntries().size()).isEqualTo(ledgerSize);
    assertThat(simulation.getLog().getCount("invalid_request_signature")).isPositive();
    assertThat(simulation.getLog().getCount("view_changed")).as("view changes").isZero();
  }
}
