package io.kestrel.ledger;

import static io.kestrel.protocol.entry.ResultCode.ACCEPTORS_UNCHANGED;
import static io.kestrel.protocol.entry.ResultCode.NO_ACCEPTOR_LEFT;
import static io.kestrel.protocol.entry.ResultCode.OK;
import static io.kestrel.protocol.entry.ResultCode.UNKNOWN_REGION;
import static io.kestrel.protocol.entry.ResultCode.WRONG_NETWORK_EPOCH;
import static io.kestrel.protocol.entry.ResultCode.WRONG_REGION_STATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.command.RegionOperation.AddRegion;
import io.kestrel.protocol.command.RegionOperation.RetireRegion;
import io.kestrel.protocol.command.RegionOperation.SetAcceptors;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TopologyEntry;
import io.kestrel.protocol.genesis.ClusterSet;
import io.kestrel.protocol.genesis.Topology;
import java.util.List;
import org.junit.jupiter.api.Test;

class AcceptorRulesTest {
  private static final List<String> MEMBER_NAMES = List.of("t0", "t1", "t2", "t3");

  private final LedgerDriver driver = new LedgerDriver(4);

  @Test
  void changeOfRolesStartsANetworkEpochWithAnEntryThatListsNoRole() {
    assertThat(setAcceptors(0, 1, 2)).isEqualTo(OK);

    assertThat(driver.ledger.getTopology())
        .isEqualTo(new Topology(1, List.of(0, 1, 2), List.of(1, 2)));
    assertThat(driver.ledger.getTopology(0).acceptorIds()).containsExactly(0, 1, 2);
    TopologyEntry entry = (TopologyEntry) driver.getEntry(driver.entries.size() - 1L);
    assertThat(entry)
        .isEqualTo(
            new TopologyEntry(
                entry.origin(), new ClusterSet(1, List.of(0, 1, 2)), List.of(), List.of()));
    driver.assertReproducible();
  }

  @Test
  void failsForAnotherNetworkEpochTheCurrentSetOrAnInactiveRegion() {
    addRegion(/* isAcceptor= */ true);

    assertThat(setAcceptors(1, 0)).isEqualTo(WRONG_NETWORK_EPOCH);
    assertThat(setAcceptors(0, 0, 1, 2)).isEqualTo(ACCEPTORS_UNCHANGED);
    assertThat(setAcceptors(0, 0, 3)).isEqualTo(WRONG_REGION_STATE);
    assertThat(setAcceptors(0, 0, 4)).isEqualTo(UNKNOWN_REGION);
    assertThat(driver.ledger.getTopology().networkEpoch()).isZero();
  }

  @Test
  void lastAcceptorRetiresOnlyTogetherWithItsReplacement() {
    setAcceptors(0, 0);
    addRegion(/* isAcceptor= */ true);

    assertThat(driver.runCommand(Scope.NETWORK, new RetireRegion(0, 1)))
        .isEqualTo(NO_ACCEPTOR_LEFT);
    assertThat(
            driver.runCommand(
                Scope.NETWORK, new SetAcceptors(1, List.of(2)), new RetireRegion(2, 1)))
        .isEqualTo(NO_ACCEPTOR_LEFT);
    assertThat(
            driver.runCommand(
                Scope.NETWORK, new RetireRegion(0, 1), new SetAcceptors(1, List.of(2))))
        .isEqualTo(OK);

    assertThat(driver.ledger.getTopology()).isEqualTo(new Topology(2, List.of(1, 2), List.of(2)));
    driver.assertReproducible();
  }

  @Test
  void pendingRegionKeepsItsRoleThroughAChangeOfTheOthers() {
    addRegion(/* isAcceptor= */ false);
    setAcceptors(0, 0, 1);
    driver.assertReproducible();

    MEMBER_NAMES.forEach(driver::reportReady);
    MEMBER_NAMES.forEach(driver::reportComplete);

    assertThat(driver.ledger.getTopology())
        .isEqualTo(new Topology(2, List.of(0, 1, 2, 3), List.of(0, 1)));
    driver.assertReproducible();
  }

  private ResultCode setAcceptors(int networkEpoch, Integer... clusterIds) {
    return driver.runCommand(Scope.NETWORK, new SetAcceptors(networkEpoch, List.of(clusterIds)));
  }

  private void addRegion(boolean isAcceptor) {
    var addition =
        new AddRegion(
            "tokyo",
            "linear",
            LedgerDriver.createOperators(new Scope.RegionScope(3)),
            MEMBER_NAMES.stream().map(LedgerDriver::createMember).toList(),
            3,
            isAcceptor);
    assertThat(driver.runCommand(Scope.NETWORK, addition)).isEqualTo(OK);
  }
}
