package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.command.RegionOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.entry.ResultCode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An addition that names no cluster ID gets another one than its replicas have. */
class WrongClusterIdTest extends MembershipScenario {
  @Test
  void replicasLogTheIdThatTheLedgerHasAssigned() {
    startNetwork(4);
    var _ = simulation.createRegion("nairobi", 4);
    List<SimulatedReplica> voters = simulation.createRegion("tokyo", 4);
    voters.forEach(SimulatedReplica::start);
    var addition =
        new RegionOperation.AddRegion(
            "tokyo",
            simulation.getSettings().getEngineName(FRANKFURT),
            simulation.getKeys().createOperators(new Scope.RegionScope(1)),
            voters.stream().map(SimulatedReplica::getMember).toList());

    assertThat(
            simulation.await(
                "the addition",
                simulation.getOperator().submit(Scope.NETWORK, List.of(addition)),
                TIMEOUT))
        .isEqualTo(ResultCode.OK);

    runUntil(
        "the reason in the log",
        () ->
            simulation
                .getLog()
                .formatRecentLines()
                .contains("cluster_id=2, but the ledger lists this replica under cluster_id=1"));
  }
}
