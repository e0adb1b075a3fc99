package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.replica.ReplicaStatus;
import io.kestrel.testkit.disk.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A voter that lost its disk is reported as recovered only once the region tolerates a next loss.
 */
class DiskRecoveryTest extends MembershipScenario {
  @Test
  void voterIsNotReportedAsVotingBeforeItsKeyIsRenewed() {
    startNetwork(4, 4, 4);
    SimulatedReplica voter = listFollowers(SINGAPORE).getFirst();
    long nonceCount = getEventCount("restart_nonce_committed");
    voter.kill();
    runUntil("the peers miss the voter", () -> !isReportedAsVoting(voter));
    voter.restartOnDisk(new SimulatedDisk());
    runUntil("its nonce commits", () -> getEventCount("restart_nonce_committed") > nonceCount);
    // The cluster goes on certifying batches, but the report of lost keys cannot execute.
    var partition =
        simulation.getLinks().cutLinks((from, to) -> !from.region().equals(to.region()));

    for (int step = 0; step < 100; step++) {
      assertThat(isReportedAsVoting(voter)).isFalse();
      simulation.runFor(Duration.ofMillis(100));
    }
    partition.cancel();
    runUntil("the voter is reported", () -> isReportedAsVoting(voter));

    assertThat(voter.getReplica().getStatus().ordering().epoch()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 300})
  void regionSurvivesTheLossOfEachDiskAtTheFirstReportOfTheLastRecovery(int maxPauseMillis) {
    startNetwork(4, 4, 4);
    simulation
        .getReplicas()
        .forEach(replica -> replica.starveCpu(Duration.ofMillis(maxPauseMillis)));
    List<SimulatedReplica> voters = simulation.getReplicas(SINGAPORE);
    List<SimulatedDisk> oldDisks = voters.stream().map(voter -> voter.getDisk().copy()).toList();

    // The second round restores disks whose keys the first round has replaced.
    for (int index = 0; index < 2 * voters.size(); index++) {
      SimulatedReplica voter = voters.get(index % voters.size());
      voter.restartOnDisk(
          index < voters.size() ? new SimulatedDisk() : oldDisks.get(index % voters.size()));
      runUntil(
          voter.getName() + " reports that it votes",
          () -> voter.getReplica().getStatus().health().diagnosis().voting());
    }

    saveTransfer(SINGAPORE);
    simulation.finish(TIMEOUT);
  }

  /** These values are the source of the probes, the metrics and {@code kestrel status}. */
  private boolean isReportedAsVoting(SimulatedReplica voter) {
    for (SimulatedReplica reporter : simulation.getReplicas(voter.getClusterId())) {
      if (!reporter.isRunning()) {
        continue;
      }
      ReplicaStatus status = reporter.getReplica().getStatus();
      if ((reporter.equals(voter) && status.findServingProblem() == null)
          || status.health().voters().stream()
              .anyMatch(peer -> peer.name().equals(voter.getName()) && peer.diagnosis().voting())) {
        return true;
      }
    }
    return false;
  }
}
