package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.BankClient;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.Outcome;
import io.kestrel.client.Signer;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.server.ServerHooks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which of seven voters verify the banks' signatures. Voter 0 leads. */
class BankSignatureCheckTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final int VOTER_COUNT = 7;
  private static final int BURST_COUNT = 10;
  private static final int REQUESTS_PER_BURST = 200;
  private static final int BANK_ID = 0;

  private final Simulation simulation = new Simulation(SimulationSettings.create(1, VOTER_COUNT));
  private final List<CountingScheme> schemes = new ArrayList<>();
  private final Set<PublicKey> relayReceivers = new HashSet<>();

  @Test
  void onlyTheLeaderAndFOtherVotersCheck() {
    assertThat(listCheckingVoters(List.of())).containsExactly(0, 1, 2);
    assertThat(simulation.getLog().getCount("spare_check_started")).isZero();
    assertThat(relayReceivers).hasSize(2);
  }

  @Test
  void spareAttestsForASilentCheckerBeforeTheOthersTimeOut() {
    assertThat(listCheckingVoters(List.of(1))).containsExactly(0, 1, 2, 3);
    assertThat(simulation.getLog().getCount("attestation_timeout")).isZero();
    assertThat(relayReceivers).hasSize(3);
  }

  /** Saves the requests, and returns the voters that verified at least half as many signatures. */
  private List<Integer> listCheckingVoters(List<Integer> silentVoters) {
    for (int voter = 0; voter < VOTER_COUNT; voter++) {
      simulation.getReplicas(0).get(voter).setHooks(createHooks(silentVoters.contains(voter)));
    }
    simulation.start().getBanks().awaitReceipts(List.of(0), TIMEOUT);
    BankClient bank =
        simulation
            .openConnection("bank", 0, ClientSettings.DEFAULT.withMaxTransfersPerRequest(1))
            .openBank(
                BANK_ID,
                0,
                Signer.create(
                    FastSignatureScheme.INSTANCE, simulation.getKeys().getBankKey(BANK_ID)));
    for (int burst = 0; burst < BURST_COUNT; burst++) {
      List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
      while (outcomes.size() < REQUESTS_PER_BURST) {
        Transfer transfer = simulation.getBanks().createTransfer(BANK_ID);
        simulation.getBanks().recordSigned(transfer);
        outcomes.add(bank.submit(transfer));
      }
      for (CompletableFuture<Outcome> outcome : outcomes) {
        assertThat(simulation.await("an outcome", outcome, TIMEOUT))
            .isInstanceOf(Outcome.Saved.class);
      }
    }
    return IntStream.range(0, VOTER_COUNT)
        .filter(
            voter ->
                schemes.get(voter).getVerificationCount() >= BURST_COUNT * REQUESTS_PER_BURST / 2)
        .boxed()
        .toList();
  }

  private ServerHooks createHooks(boolean dropsAttestations) {
    CountingScheme scheme = new CountingScheme(FastSignatureScheme.INSTANCE);
    boolean isLeader = schemes.isEmpty();
    schemes.add(scheme);
    return new ServerHooks() {
      @Override
      public Environment decorateEnvironment(Environment environment, ReplicaStorage storage) {
        Network network =
            new InterceptedNetwork(
                environment.network(),
                (peer, topic, message) -> {
                  if (isLeader && topic == Topic.REQUESTS) {
                    relayReceivers.add(peer);
                  }
                  if (!dropsAttestations || topic != Topic.ATTESTATIONS) {
                    environment.network().send(peer, topic, message);
                  }
                });
        return new Environment(
            environment.scheduler(),
            environment.workers(),
            network,
            environment.random(),
            scheme,
            environment.diagnostics());
      }
    };
  }
}
