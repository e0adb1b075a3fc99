package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.testkit.disk.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A region whose replicas all run joins the others, whatever it has missed or lost. */
class StrandedRegionTest extends MembershipScenario {
  @Test
  void returningRegionAcceptsTheSnapshotOfVotersThatHaveNotExecutedTheirNewestEpoch() {
    startNetwork(4, 4, 4);
    List<SimulatedReplica> returning = simulation.getReplicas(SAO_PAULO);
    returning.forEach(SimulatedReplica::kill);
    simulation.runFor(LONG_OUTAGE);
    List<Cancellable> cuts = new ArrayList<>();
    getLeader(FRANKFURT)
        .getReplica()
        .addChainListener(
            (_, _, payload) -> {
              if (payload.nextConfiguration() != null && cuts.isEmpty()) {
                cuts.add(
                    simulation
                        .getLinks()
                        .cutLinks(
                            (from, to) ->
                                to.region().equals("frankfurt")
                                    && !from.region().equals("frankfurt")));
              }
            });
    addMember(FRANKFURT);
    runUntil(
        "singapore executes the change",
        () -> simulation.getNewestLedger().getConfiguration(FRANKFURT).epoch() == 1);
    List<SimulatedReplica> singapore = simulation.getReplicas(SINGAPORE);
    simulation.runFor(Duration.ofMillis(200));
    singapore.subList(1, 4).forEach(SimulatedReplica::destroy);
    returning.forEach(SimulatedReplica::start);
    runUntil(
        "sao-paulo has the proof",
        () ->
            returning.stream()
                .allMatch(
                    replica ->
                        replica.getStorage().proofs().findFirstMissingEpoch(FRANKFURT, 0) == 1));
    singapore.getFirst().destroy();
    assertThat(getLeader(FRANKFURT).getReplica().getLedger().getConfiguration(FRANKFURT).epoch())
        .isZero();

    cuts.getFirst().cancel();

    assertThat(measureTimeToReceipt(SAO_PAULO)).isLessThan(TIME_TO_VOTE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pendingRegionBecomesActiveAfterAFirstVoterLosesItsVoteState(boolean keepsKeys) {
    startNetwork(4);
    var _ = simulation.getOperator().addRegion("singapore", 4);
    List<SimulatedReplica> region = simulation.getReplicas(SINGAPORE);
    SimulatedReplica voter = region.getFirst();
    region.getLast().kill();
    runUntil(
        "the keys are registered",
        () -> voter.getReplica().getStatus().membership().registeredKeyCount() > 0);

    voter.kill();
    SimulatedDisk disk = keepsKeys ? voter.getDisk() : new SimulatedDisk();
    disk.listPaths().stream()
        .filter(path -> path.endsWith(".log"))
        .forEach(path -> disk.flipBit(path, 10, 0));
    voter.replaceDisk(disk);
    voter.start();
    region.getLast().start();

    region.forEach(this::waitUntilVoting);
    simulation.finish(TIMEOUT);
  }
}
