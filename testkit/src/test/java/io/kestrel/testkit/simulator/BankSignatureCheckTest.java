package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.server.ServerHooks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which of seven voters verify the banks' signatures. Voter 0 leads, and voter 1 receives. */
class BankSignatureCheckTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final int VOTER_COUNT = 7;
  private static final int RECEIVER = 1;
  private static final int BURST_COUNT = 10;
  private static final int REQUESTS_PER_BURST = 200;
  private static final int REQUEST_COUNT = BURST_COUNT * REQUESTS_PER_BURST;
  private static final int BANK_ID = 0;

  private final Simulation simulation = new Simulation(SimulationSettings.create(1, VOTER_COUNT));
  private final List<CountingScheme> schemes = new ArrayList<>();
  private LossRule lossRule = (_, _, _) -> false;

  private interface LossRule {
    boolean isLost(int senderIndex, int receiverIndex, Topic topic);
  }

  @Test
  void receiverAndFOthersVerifyAndTheLeaderDoesNot() {
    saveRequests();

    assertThat(listCheckingVoters()).containsExactly(1, 2, 3);
    assertThat(countChecks()).isLessThan(3L * REQUEST_COUNT + 100);
    assertThat(simulation.getLog().getCount("attestation_timeout")).isZero();
    assertThat(simulation.getLog().getCount("whole_proposal_queried")).isZero();
  }

  @Test
  void silentVerifierIsAvoidedAfterOneBurst() {
    lossRule = (sender, _, topic) -> sender == 2 && topic == Topic.BUNDLE_ATTESTATIONS;

    List<Duration> durations = saveRequests();

    assertThat(listCheckingVoters()).containsExactly(1, 3, 4);
    assertThat(countChecks()).isLessThan(3L * REQUEST_COUNT + 3 * REQUESTS_PER_BURST);
    assertPrompt(durations);
  }

  @Test
  void verifierThatAttestsOnlyToTheReceiverDelaysOneBurst() {
    lossRule =
        (sender, receiver, topic) ->
            sender == 2 && receiver == 0 && topic == Topic.BUNDLE_ATTESTATIONS;

    assertPrompt(saveRequests());
    assertThat(listCheckingVoters()).containsExactly(1, 2, 3);
  }

  @Test
  void votersFetchWithheldBundlesInsteadOfVerifyingThem() {
    lossRule =
        (sender, receiver, topic) -> sender == RECEIVER && receiver > 3 && topic == Topic.REQUESTS;

    assertPrompt(saveRequests());
    assertThat(listCheckingVoters()).containsExactly(1, 2, 3);
    assertThat(simulation.getLog().getCount("bundle_fetch_started")).isPositive();
  }

  @Test
  void bundlesThatAreWithheldFromTheLeaderDoNotDeposeIt() {
    lossRule =
        (sender, receiver, topic) -> sender == RECEIVER && receiver == 0 && topic == Topic.REQUESTS;

    saveRequests();

    assertThat(simulation.getLog().getCount("bundle_overdue")).isPositive();
  }

  private static void assertPrompt(List<Duration> durations) {
    assertThat(durations.subList(1, BURST_COUNT)).allMatch(duration -> duration.toMillis() < 100);
  }

  /** Returns how long each burst took. No burst may change the leader. */
  private List<Duration> saveRequests() {
    for (int voter = 0; voter < VOTER_COUNT; voter++) {
      simulation.getReplicas(0).get(voter).setHooks(createHooks(voter));
    }
    simulation.start().getBanks().awaitReceipts(List.of(0), TIMEOUT);
    FrameClient client =
        new FrameClient(simulation, simulation.getReplicas(0).get(RECEIVER))
            .authenticateBank(BANK_ID);
    List<Duration> durations = new ArrayList<>();
    for (int burst = 0; burst < BURST_COUNT; burst++) {
      long startNanos = simulation.getEvents().getNowNanos();
      List<Long> callIds = new ArrayList<>();
      while (callIds.size() < REQUESTS_PER_BURST) {
        Transfer transfer = simulation.getBanks().createTransfer(BANK_ID);
        simulation.getBanks().recordSigned(transfer);
        callIds.add(client.submit(BANK_ID, List.of(transfer)));
      }
      callIds.forEach(callId -> assertThat(client.awaitReceipts(callId, 1)).hasSize(1));
      durations.add(Duration.ofNanos(simulation.getEvents().getNowNanos() - startNanos));
    }
    assertThat(simulation.getLog().getCount("view_changed")).isZero();
    return durations;
  }

  private long countChecks() {
    return schemes.stream().mapToLong(CountingScheme::getRequestVerificationCount).sum();
  }

  /** Returns the voters that have verified at least a quarter of the requests. */
  private List<Integer> listCheckingVoters() {
    return IntStream.range(0, VOTER_COUNT)
        .filter(voter -> schemes.get(voter).getRequestVerificationCount() >= REQUEST_COUNT / 4)
        .boxed()
        .toList();
  }

  private ServerHooks createHooks(int voterIndex) {
    CountingScheme scheme = new CountingScheme(FastSignatureScheme.INSTANCE);
    schemes.add(scheme);
    Configuration configuration = simulation.getGenesis().getConfigurations().getFirst();
    return new ServerHooks() {
      @Override
      public Environment decorateEnvironment(Environment environment, ReplicaStorage storage) {
        Network network =
            new InterceptedNetwork(
                environment.network(),
                (peer, topic, message) -> {
                  if (!lossRule.isLost(voterIndex, configuration.findVoterIndex(peer), topic)) {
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
