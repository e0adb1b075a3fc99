package io.kestrel.ledger;

import static io.kestrel.ledger.LedgerDriver.FRANKFURT;
import static io.kestrel.ledger.LedgerDriver.createAdmission;
import static io.kestrel.ledger.LedgerDriver.createOperators;
import static io.kestrel.ledger.LedgerDriver.getPublicKey;
import static io.kestrel.protocol.entry.ResultCode.CHANGE_PENDING;
import static io.kestrel.protocol.entry.ResultCode.NAME_IN_USE;
import static io.kestrel.protocol.entry.ResultCode.OK;
import static io.kestrel.protocol.entry.ResultCode.UNKNOWN_REGION;
import static io.kestrel.protocol.entry.ResultCode.WRONG_REGION_STATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.command.RegionOperation.AddRegion;
import io.kestrel.protocol.command.RegionOperation.CancelRegion;
import io.kestrel.protocol.command.RegionOperation.RetireRegion;
import io.kestrel.protocol.command.RegistryOperation.OpenAccounts;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TopologyEntry;
import io.kestrel.protocol.genesis.Topology;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.membership.Voter;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RegionTest {
  private static final List<String> MEMBER_NAMES = List.of("t0", "t1", "t2", "t3");

  private final LedgerDriver driver = new LedgerDriver(4);

  @Test
  void activatesARegionOnceAllItsMembersAreReadyAndComplete() {
    addRegion("tokyo");
    MEMBER_NAMES.forEach(driver::reportReady);
    MEMBER_NAMES.subList(0, 3).forEach(driver::reportComplete);
    assertThat(driver.ledger.listClusterIds()).containsExactly(0, 1, 2, 3);
    assertThat(driver.ledger.getTopology().networkEpoch()).isZero();
    assertThat(driver.runCommand(Scope.NETWORK, createAdmission(1, 3)))
        .isEqualTo(WRONG_REGION_STATE);
    assertThat(driver.runCommand(Scope.NETWORK, new RetireRegion(1, 3)))
        .isEqualTo(WRONG_REGION_STATE);

    driver.reportComplete("t3");

    Topology topology = new Topology(1, List.of(0, 1, 2, 3));
    long position = driver.entries.size() - 1L;
    assertThat(driver.ledger.getNetworkEpochs().getLast())
        .isEqualTo(new NetworkEpoch(topology, position));
    assertThat(((TopologyEntry) driver.getEntry(position)).additions())
        .containsExactly(new TopologyEntry.Addition("tokyo", driver.ledger.getConfiguration(3)));
    assertThat(driver.ledger.getConfiguration(3).voters()).hasSize(4).allMatch(Voter::canLead);
    assertThat(driver.runCommand(Scope.NETWORK, new CancelRegion(3))).isEqualTo(WRONG_REGION_STATE);
    driver.assertReproducible();
  }

  @Test
  void neverReusesAClusterId() {
    assertThat(addRegion("lagos")).isEqualTo(NAME_IN_USE);
    addRegion("tokyo");
    driver.runCommand(Scope.NETWORK, new CancelRegion(3));
    assertThat(addRegion("tokyo")).isEqualTo(OK);

    assertThat(driver.ledger.listClusterIds()).containsExactly(0, 1, 2, 4);
    assertThat(driver.ledger.listMembers(3)).isEmpty();
  }

  @Test
  void addsARegionOnlyUnderTheIdThatItNames() {
    List<Member> members = MEMBER_NAMES.stream().map(LedgerDriver::createMember).toList();

    assertThat(
            Stream.of(2, 4, 3)
                .map(
                    clusterId ->
                        driver.runCommand(
                            Scope.NETWORK,
                            new AddRegion(
                                "tokyo",
                                "linear",
                                createOperators(new Scope.RegionScope(3)),
                                members,
                                clusterId))))
        .containsExactly(UNKNOWN_REGION, UNKNOWN_REGION, OK);
    driver.assertReproducible();
  }

  @Test
  void movesBanksThroughEachSuccession() {
    driver.runCommand(Scope.NETWORK, createAdmission(1, 1), new OpenAccounts(1, 0, 2, "EUR", 10));
    driver.runCommand(Scope.NETWORK, new RetireRegion(1, 0));
    driver.runCommand(Scope.NETWORK, new RetireRegion(0, 2));

    assertThat(driver.ledger.getTopology(1).clusterIds()).containsExactly(0, 2);
    assertThat(driver.ledger.getTopology().clusterIds()).containsExactly(2);
    assertThat(driver.ledger.listPredecessors(2))
        .extracting(ClusterState::getClusterId)
        .containsExactly(1, 0);
    assertThat(driver.ledger.listBanks().getFirst().movedPosition())
        .isEqualTo(driver.getCluster(0).getRetirementPosition());
    assertThat(driver.runTransfer(2, 1, 0, driver.createTransfer(0, 1, 5))).isEqualTo(OK);
    assertThat(driver.ledger.isOperator(getPublicKey(FRANKFURT + "/0"))).isFalse();
    driver.assertReproducible();
  }

  @Test
  void refusesARetirementWithoutAnActiveSuccessor() {
    assertThat(driver.runCommand(Scope.NETWORK, new RetireRegion(1, 1)))
        .isEqualTo(WRONG_REGION_STATE);
    assertThat(driver.runCommand(Scope.NETWORK, new RetireRegion(1, 9))).isEqualTo(UNKNOWN_REGION);
    assertThat(driver.runCommand(Scope.NETWORK, new RetireRegion(1, 0), new RetireRegion(0, 2)))
        .isEqualTo(CHANGE_PENDING);
    assertThat(driver.ledger.getTopology().networkEpoch()).isZero();
  }

  private ResultCode addRegion(String name) {
    List<Member> members = MEMBER_NAMES.stream().map(LedgerDriver::createMember).toList();
    return driver.runCommand(
        Scope.NETWORK,
        new AddRegion(name, "linear", createOperators(new Scope.RegionScope(3)), members));
  }
}
