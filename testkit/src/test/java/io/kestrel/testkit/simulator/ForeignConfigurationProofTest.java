package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.batch.ConfigurationProof;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Reproduces the rejected signature of voter 9 in journal/separate-machines.md. */
class ForeignConfigurationProofTest extends ReviewScenario {
  @Test
  void executionReplacesTheStoredProofOfAnotherRun() {
    createNetwork(4, 10, 4);
    simulation.start();
    waitUntilVoting(replaceMember(listFollowers(SINGAPORE).getFirst()));
    simulation.runFor(Duration.ofSeconds(2));
    ConfigurationProof foreignProof =
        getLeader(SINGAPORE).getStorage().proofs().read(SINGAPORE, 0, 1).getFirst();

    // The second run has the same genesis, and different random epoch keys for the joiner.
    createNetwork(4, 10, 4);
    var _ = simulation.splitRandom();
    simulation.start().getBanks().startTraffic(30);
    for (SimulatedReplica voter : simulation.getVoters(SINGAPORE)) {
      voter.getStorage().proofs().add(foreignProof);
    }
    waitUntilVoting(replaceMember(listFollowers(SINGAPORE).getFirst()));
    simulation.runFor(Duration.ofSeconds(60));

    assertThat(getClusterState(SINGAPORE).getConfiguration().voters().getLast().signingKey())
        .isNotEqualTo(foreignProof.nextConfiguration().voters().getLast().signingKey());
    assertThat(getEventCount("configuration_proof_conflict")).isGreaterThanOrEqualTo(10);
    assertThat(simulation.getVoters(SINGAPORE).subList(0, 9))
        .extracting(
            voter ->
                voter.getStorage().proofs().read(SINGAPORE, 0, 1).getFirst().nextConfiguration())
        .containsOnly(getClusterState(SINGAPORE).getConfiguration());
    assertThat(getEventCount("false_checkpoint_share")).isZero();
    assertThat(getEventCount("agreement_message_invalid")).isZero();
  }

  @Test
  void replacementsInOneRunCauseNoInvalidReply() {
    createNetwork(4, 10, 4);
    simulation.start().getBanks().startTraffic(50);
    for (int count = 0; count < 40; count++) {
      SimulatedReplica voter = simulation.getVoters(SINGAPORE).get(count * 7 % 10);
      waitUntilVoting(replaceMember(voter));
      switchOff(voter);
    }
    assertThat(getEventCount("invalid_reply")).isZero();
    assertThat(getEventCount("outcome_refused")).isZero();
  }
}
