package io.kestrel.testkit.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.verification.Attestation;
import io.kestrel.core.verification.ClusterCoverage;
import io.kestrel.core.verification.RequestAttestations;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.testkit.disk.SimulatedDisk;
import io.kestrel.testkit.simulator.EventQueue;
import io.kestrel.testkit.simulator.FastSignatureScheme;
import io.kestrel.testkit.simulator.SimulatedProcess;
import io.kestrel.testkit.simulator.SimulationLog;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RequestAttestationsTest {
  private final Genesis genesis = ChainHarness.createGenesis(1);
  private final Configuration configuration = genesis.getConfigurations().getFirst();
  private final Hash proposalHash = genesis.getNetworkId();
  private int resumptionCount;

  @Test
  void eachAttesterResumesTheCheckOfAProposalOnce() {
    RequestAttestations attestations = createAttestations();
    attestations.setChangeListener(() -> resumptionCount++);
    var _ =
        attestations.createCheck(proposalHash, configuration, getVoterKey(1), new UndecidedCheck());

    for (int count = 0; count < 100; count++) {
      for (Hash hash : List.of(proposalHash, configuration.computeHash())) {
        attestations.onMessage(getVoterKey(1), new Attestation(hash).toBytes());
      }
    }
    attestations.onMessage(getVoterKey(2), new Attestation(proposalHash).toBytes());

    assertThat(resumptionCount).isEqualTo(2);
  }

  private PublicKey getVoterKey(int index) {
    return configuration.voters().get(index).getIdentityKey();
  }

  private RequestAttestations createAttestations() {
    ChainHarness harness = new ChainHarness(genesis, 0, new SimulatedDisk());
    EventQueue events = new EventQueue();
    SplittableRandom random = new SplittableRandom(1);
    Scheduler scheduler = new SimulatedProcess(events, random, _ -> {});
    Workers workers = new UnusedWorkers();
    Environment environment =
        new Environment(
            scheduler,
            workers,
            null,
            random,
            FastSignatureScheme.INSTANCE,
            new SimulationLog(events).createDiagnostics("voter"));
    PeerDirectory directory =
        new PeerDirectory(getVoterKey(0), harness.chains, harness.views, scheduler);
    return new RequestAttestations(
        new ClusterCoverage(
            harness.chains, directory, () -> true, () -> Long.MAX_VALUE, environment),
        directory);
  }

  private static final class UndecidedCheck implements RequestAttestations.OwnCheck {
    @Override
    public boolean resume() {
      return false;
    }

    @Override
    public boolean isComplete() {
      return false;
    }

    @Override
    public boolean isAbstaining() {
      return false;
    }
  }
}
