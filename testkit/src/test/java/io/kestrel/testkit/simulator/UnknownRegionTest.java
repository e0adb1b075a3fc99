package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.receipt.Certified;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A region returns when the only live regions are ones that were added during its outage. */
class UnknownRegionTest extends MembershipScenario {
  @BeforeEach
  void startOutage() {
    startNetwork(4, 4, 4);
    simulation.getReplicas(SAO_PAULO).forEach(SimulatedReplica::kill);
  }

  @Test
  void commitsWithAnAddedRegionThatHasLostPower() {
    waitUntilVoting(addMember(FRANKFURT));
    addRegion("lagos", LAGOS);
    retireRegion(SINGAPORE, LAGOS);
    simulation.getReplicas(FRANKFURT).forEach(SimulatedReplica::kill);
    simulation.getReplicas(LAGOS).forEach(SimulatedReplica::losePower);
    simulation.getReplicas(LAGOS).forEach(SimulatedReplica::start);

    assertReturningRegionCommits();
  }

  @Test
  void commitsWithTwoAddedRegions() {
    addRegion("lagos", LAGOS);
    addRegion("sydney", ReviewScenario.SYDNEY);
    retireRegion(SINGAPORE, LAGOS);
    simulation.getReplicas(FRANKFURT).forEach(SimulatedReplica::kill);

    assertReturningRegionCommits();
  }

  @Test
  void joinerGetsTheProofOfASignerThatWasRetiredBeforeItJoined() {
    addRegion("lagos", LAGOS);
    retireRegion(SINGAPORE, LAGOS);

    SimulatedReplica joiner = addMember(LAGOS);

    runUntil(
        "the joiner stores singapore's proof",
        () ->
            joiner.getStorage().proofs().readAdditionProofs().stream()
                .anyMatch(proof -> proof.statement().clusterId() == SINGAPORE));
  }

  @Test
  void trustsNoRegionWhoseAdditionOnlyFVotersHaveSigned() {
    addRegion("lagos", LAGOS);
    retireRegion(SINGAPORE, LAGOS);
    simulation.getReplicas(FRANKFURT).forEach(SimulatedReplica::kill);
    List<SimulatedReplica> added = simulation.getReplicas(LAGOS);
    var proof = added.getFirst().getStorage().proofs().readAdditionProofs().getFirst();
    var signatures = new SignatureSet(proof.signatures().signatures().subList(0, 1));
    for (SimulatedReplica replica : added) {
      replica.getDisk().flipBit("configurations/additions", 10, 0);
      replica
          .getStorage()
          .proofs()
          .addAdditionProof(new Certified<>(proof.statement(), signatures));
      replica.kill();
    }
    added.forEach(SimulatedReplica::start);

    simulation.getReplicas(SAO_PAULO).forEach(SimulatedReplica::start);
    simulation.runFor(TIME_TO_VOTE);

    assertThat(getEventCount("sync_response_invalid")).isPositive();
    assertThat(simulation.getReplicas(SAO_PAULO))
        .allMatch(replica -> replica.getReplica().getLedger().getTopology().networkEpoch() == 0);
  }

  private void addRegion(String name, int clusterId) {
    var _ = simulation.getOperator().addRegion(name, 4);
    simulation.getReplicas(clusterId).forEach(this::waitUntilVoting);
  }

  private void retireRegion(int clusterId, int successorId) {
    var result = simulation.getOperator().retireRegion(clusterId, successorId);
    assertThat(simulation.await("the retirement", result, TIMEOUT)).isEqualTo(ResultCode.OK);
    simulation.runFor(Duration.ofSeconds(2));
    simulation.getReplicas(clusterId).forEach(SimulatedReplica::kill);
  }

  private void assertReturningRegionCommits() {
    simulation.runFor(Duration.ofSeconds(10));
    simulation.getReplicas(SAO_PAULO).forEach(SimulatedReplica::start);
    assertThat(measureTimeToReceipt(SAO_PAULO)).isLessThan(TIME_TO_VOTE);
  }
}
