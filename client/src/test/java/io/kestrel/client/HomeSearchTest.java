package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.scripted.ScriptedCluster;
import io.kestrel.client.scripted.ScriptedNetwork;
import io.kestrel.client.scripted.ScriptedReplica;
import io.kestrel.protocol.api.AdditionProofs;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.ServerFrame;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A new connection finds a healthy home at the first attempt, whichever other regions fail. */
class HomeSearchTest extends ScriptedTestBase {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  enum Outage {
    CRASHED,
    HUNG,
    /** The region answers, but has executed no change of topology. */
    STALE
  }

  @BeforeEach
  void createFourRegions() {
    network = createNetwork(4, 4, 4, 4);
  }

  @ParameterizedTest
  @EnumSource
  void findsTheSuccessorWhileAnotherRegionIsUnavailable(Outage outage) {
    startOutage(0, Outage.CRASHED);
    startOutage(1, outage);
    network.retireCluster(0, 2);

    assertSavedIn(2, createBuilder());
  }

  @Test
  void findsADistantSuccessorOfAHomeThatIsUnawareOfItsRetirement() {
    startOutage(0, Outage.STALE);
    network.retireCluster(0, 2);
    for (int clusterId = 1; clusterId < 4; clusterId++) {
      forEachVoter(clusterId, voter -> voter.delaySessions(Duration.ofMillis(2_200)));
    }

    assertSavedIn(2, createBuilder());
  }

  @ParameterizedTest
  @EnumSource
  void findsAnAddedRegionWhileTheFirstRegionIsUnavailable(Outage outage) {
    startOutage(0, outage);
    network.addCluster("new-region");

    assertSavedIn(4, RegionConnection.builder(network.getGenesis(), "new-region"));
  }

  @Test
  void findsTheSuccessorThroughASlowSeedAfterEveryVoterWasReplaced() {
    startOutage(0, Outage.CRASHED);
    network.retireCluster(0, 2);
    replaceAllVoters(1);
    replaceAllVoters(2);
    ScriptedReplica seed = replaceAllVoters(3);
    startOutage(1, Outage.CRASHED);
    seed.delaySessions(Duration.ofSeconds(3));

    assertSavedIn(2, createBuilder().seedAddresses(List.of(seed.getMember().apiAddress())));
  }

  @ParameterizedTest
  @EnumSource
  void findsAnAddedSuccessorAfterEveryKnownRegionWasRetired(Outage outage) {
    network = createNetwork(4);
    ScriptedReplica seed = network.addCluster("new-region").getVoters().get(0);
    network.retireCluster(0, 1);
    startOutage(0, outage);

    assertSavedIn(1, createBuilder().seedAddresses(List.of(seed.getMember().apiAddress())));
  }

  @ParameterizedTest
  @EnumSource
  void followsAChainOfAdditionsWhoseSignersChangedTheirVotersAfterwards(Outage outage) {
    network = createNetwork(4);
    for (int clusterId = 0; clusterId < 2; clusterId++) {
      replaceAllVoters(clusterId);
      network.addCluster("added-" + clusterId);
      replaceAllVoters(clusterId);
      network.retireCluster(clusterId, clusterId + 1);
      startOutage(clusterId, outage);
    }

    assertSavedIn(2, createBuilderWithSeeds(replaceAllVoters(2)));
  }

  @Test
  void findsAnAddedRegionByItsNameAfterEveryKnownRegionWasRetired() {
    ScriptedReplica seed = network.addCluster("new-region").getVoters().get(0);
    for (int clusterId = 0; clusterId < 4; clusterId++) {
      network.retireCluster(clusterId, 4);
      startOutage(clusterId, Outage.CRASHED);
    }

    assertSavedIn(
        4,
        RegionConnection.builder(network.getGenesis(), "new-region")
            .seedAddresses(List.of(seed.getMember().apiAddress())));
  }

  @ParameterizedTest
  @EnumSource
  void paysAndExportsInAnAddedRegionWhileEveryKnownRegionIsUnavailable(Outage outage) {
    network = createNetwork(4);
    network.addCluster("first-added");
    ScriptedReplica seed = network.addCluster("second-added").getVoters().get(0);
    startOutage(0, outage);
    BankClient bank =
        openBank(
            RegionConnection.builder(network.getGenesis(), "first-added")
                .seedAddresses(List.of(seed.getMember().apiAddress())));

    TransferReceipt receipt = assertSaved(bank.submit(createTransfer(1)), TIMEOUT);

    assertThat(receipt.getCheckpoint().clusterId()).isEqualTo(1);
    assertThat(await(bank.exportReceipt(receipt)).receipt()).isEqualTo(receipt.getProof());
  }

  @Test
  void followsTwentyAdditionsBackToTheGenesis() {
    network = createNetwork(4);
    for (int clusterId = 0; clusterId < 20; clusterId++) {
      network.addCluster("added-" + clusterId);
      network.retireCluster(clusterId, clusterId + 1);
      startOutage(clusterId, Outage.CRASHED);
    }

    assertSavedIn(20, createBuilderWithSeeds(network.getCluster(20).getVoters().get(0)));
  }

  @Test
  void refusesInTimeAlthoughASeedRepeatsProofsThatLeadNowhere() {
    network = createNetwork(4);
    replaceAllVoters(0);
    ScriptedCluster added = network.addCluster("new-region");
    AdditionProofs.Builder forged =
        AdditionProofs.newBuilder().addProofs(getHome().signAddition(added.getConfiguration(), 1));
    ScriptedReplica liar = added.getVoters().get(0);
    liar.overrideCalls(
        call ->
            call.hasGetAdditionProofs()
                ? ServerFrame.newBuilder().setAdditionProofs(forged).build()
                : null);
    replaceAllVoters(0);
    startOutage(0, Outage.CRASHED);
    network.retireCluster(0, 1);

    assertRefused(
        openBank(createBuilderWithSeeds(liar)).submit(createTransfer(1)),
        ErrorCode.UNREACHABLE,
        TIMEOUT);
  }

  /** The scripted voters go on claiming and proving the earlier network's entry. */
  @Test
  void appliesNoRetirementFromBeforeARecovery() {
    network =
        new ScriptedNetwork(
            scheduler,
            /* hasOnlyMigratedBanks= */ true,
            index -> "replica-" + index + ":7000",
            4,
            4);
    network.retireCluster(0, 1);
    network.recoverNetwork();

    BankClient bank = openBank(createBuilder());
    scheduler.advance(Duration.ofMinutes(1));

    TransferReceipt receipt = assertSaved(bank.submit(createTransfer(1)), Duration.ofSeconds(1));

    assertThat(receipt.getCheckpoint().clusterId()).isZero();
    assertThat(events).doesNotContain("topology_verified", "home_moved");
  }

  @Test
  void trustsNoAdditionThatOnlyFVotersHaveSignedAndTriesTheNextSeed() {
    network = createNetwork(4);
    ScriptedCluster added = network.addCluster("new-region");
    network.retireCluster(0, 1);
    startOutage(0, Outage.CRASHED);
    AdditionProofs.Builder forged =
        AdditionProofs.newBuilder().addProofs(getHome().signAddition(added.getConfiguration(), 1));
    ScriptedReplica liar = added.getVoters().get(0);
    ScriptedReplica silent = added.getVoters().get(1);
    liar.overrideCalls(
        call ->
            call.hasGetAdditionProofs()
                ? ServerFrame.newBuilder().setAdditionProofs(forged).build()
                : null);
    silent.overrideCalls(
        call -> call.hasGetAdditionProofs() ? ServerFrame.getDefaultInstance() : null);

    assertRefused(
        openBank(createBuilderWithSeeds(liar)).submit(createTransfer(1)),
        ErrorCode.UNREACHABLE,
        TIMEOUT);
    assertThat(events).contains("successor_not_proved").doesNotContain("topology_verified");
    assertSavedIn(1, createBuilderWithSeeds(liar, silent, added.getVoters().get(2)));
  }

  @Test
  void waitsForTheReceiptOfAnAdditionWhileAKnownRegionIsOnlyDown() {
    network = createNetwork(4, 4);
    ScriptedReplica seed = network.addCluster("new-region").getVoters().get(0);
    network.retireCluster(0, 2);
    startOutage(0, Outage.CRASHED);
    forEachVoter(1, voter -> voter.delaySessions(Duration.ofSeconds(2)));
    BankClient bank = openBank(createBuilderWithSeeds(seed));

    TransferReceipt receipt = assertSaved(bank.submit(createTransfer(1)), TIMEOUT);

    assertThat(events).contains("successor_not_proved");
    assertThat(await(bank.exportReceipt(receipt)).addition()).isNotNull();
  }

  @Test
  void exportsAReceiptOfASuccessorThatNoKnownRegionHasProved() {
    network = createNetwork(4);
    ScriptedReplica seed = network.addCluster("new-region").getVoters().get(0);
    network.retireCluster(0, 1);
    startOutage(0, Outage.CRASHED);
    BankClient bank = openBank(createBuilderWithSeeds(seed));

    TransferReceipt receipt = assertSaved(bank.submit(createTransfer(1)), TIMEOUT);

    assertThat(await(bank.exportReceipt(receipt)).receipt()).isEqualTo(receipt.getProof());
  }

  @Test
  void connectsAgainToABootstrapAddressThatLedToAHungVoter() {
    network = createNetwork(4);
    ScriptedReplica seed = replaceAllVoters(0);
    seed.delaySessions(Duration.ofHours(1));
    scheduler.schedule(Duration.ofMillis(1_200).toNanos(), () -> seed.delaySessions(Duration.ZERO));

    assertSavedIn(0, createBuilder().seedAddresses(List.of(seed.getMember().apiAddress())));
  }

  @ParameterizedTest
  @EnumSource
  void refusesInTimeIfNoRegionCommits(Outage outage) {
    getHome().loseQuorum();
    for (int clusterId = 1; clusterId < 4; clusterId++) {
      startOutage(clusterId, outage);
    }

    assertRefused(
        openBank(createBuilder()).submit(createTransfer(1)),
        ErrorCode.NO_QUORUM,
        Duration.ofMillis(3_200));
  }

  private RegionConnection.Builder createBuilderWithSeeds(ScriptedReplica... seeds) {
    return createBuilder()
        .seedAddresses(Arrays.stream(seeds).map(seed -> seed.getMember().apiAddress()).toList());
  }

  private void assertSavedIn(int clusterId, RegionConnection.Builder builder) {
    TransferReceipt receipt = assertSaved(openBank(builder).submit(createTransfer(1)), TIMEOUT);
    assertThat(receipt.getCheckpoint().clusterId()).isEqualTo(clusterId);
  }

  private void startOutage(int clusterId, Outage outage) {
    network.getCluster(clusterId).loseQuorum();
    forEachVoter(
        clusterId,
        switch (outage) {
          case CRASHED -> ScriptedReplica::crash;
          case HUNG -> ScriptedReplica::hang;
          case STALE -> HomeSearchTest::hideTopologyChanges;
        });
  }

  private static void hideTopologyChanges(ScriptedReplica voter) {
    voter.filterOutput(
        frame ->
            frame.hasState()
                ? frame.toBuilder()
                    .setState(frame.getState().toBuilder().setNetworkEpoch(0))
                    .build()
                : frame);
  }

  /** Returns one of the new voters. */
  private ScriptedReplica replaceAllVoters(int clusterId) {
    ScriptedCluster cluster = network.getCluster(clusterId);
    forEachVoter(clusterId, ScriptedReplica::crash);
    cluster.changeVoters(cluster.createReplicas(4));
    return cluster.getVoters().get(0);
  }

  private void forEachVoter(int clusterId, Consumer<ScriptedReplica> action) {
    network.getCluster(clusterId).getVoters().forEach(action);
  }
}
