package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.scripted.ScriptedCluster;
import io.kestrel.client.scripted.ScriptedReplica;
import io.kestrel.protocol.api.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @Test
  @ExpectedToFail("Replicas serve clients no proof of an addition once its signers are retired")
  void findsAnAddedSuccessorAfterEveryKnownRegionWasRetired() {
    network = createNetwork(4);
    ScriptedReplica seed = network.addCluster("new-region").getVoters().get(0);
    network.retireCluster(0, 1);
    startOutage(0, Outage.CRASHED);

    assertSavedIn(1, createBuilder().seedAddresses(List.of(seed.getMember().apiAddress())));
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
