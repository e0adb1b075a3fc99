package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.support.GenesisFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ordering, failover and time in a network in which some regions are no acceptors. */
class AcceptorTest extends ReviewScenario {
  private static final long DAY_MILLIS = TimeUnit.DAYS.toMillis(1);

  @Test
  void savedTransfersSurviveTwoOfFiveAcceptorsAndAllButOneOtherRegion() {
    genesisAcceptorIds = List.of(0, 1, 2, 3, 4);
    startNetwork(4, 4, 4, 4, 4, 4, 4, 4);
    simulation.runFor(Duration.ofSeconds(2));
    TransferReceipt receipt = saveTransfer(5);

    IntStream.of(FRANKFURT, SINGAPORE, 5, 6).forEach(this::destroyRegion);
    simulation.getBanks().stopTraffic();

    assertThat(simulation.getBanks().awaitReceipts(List.of(SAO_PAULO, 7), TIMEOUT))
        .isLessThan(Duration.ofSeconds(4));
    for (int clusterId : List.of(5, 6, FRANKFURT, SINGAPORE)) {
      simulation.await(
          "the retirement", simulation.getOperator().retireRegion(clusterId, 7), TIMEOUT);
    }
    assertRetryKeepsPosition(receipt);
    simulation.finish(TIMEOUT);
  }

  @Test
  void nonAcceptorsCommitNothingWithAMinorityOfTheAcceptors() {
    genesisAcceptorIds = List.of(FRANKFURT, SINGAPORE);
    startNetwork(4, 4, 4, 4);
    saveTransfer(LAGOS);
    Cancellable partition = partitionRegion(SINGAPORE);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(isAnyTransferSaved(LAGOS, Duration.ofSeconds(5)))
        .as("saved without a majority")
        .isFalse();
    assertThat(getLeader(LAGOS).getReplica().getStatus().writeRefusal()).isNotNull();

    partition.cancel();
    saveTransfer(LAGOS);
    simulation.finish(TIMEOUT);
  }

  @Test
  void coordinatorRotatesThroughTheAcceptorsAndEveryRegionReportsIt() {
    genesisAcceptorIds = List.of(SINGAPORE, LAGOS, SYDNEY);
    startNetwork(4, 4, 4, 4, 4);
    saveTransfer(FRANKFURT);
    assertThat(getLeader(FRANKFURT).getReplica().getStatus().coordinatorClusterId())
        .isEqualTo(SINGAPORE);
    assertThat(getEventCount("term_changed")).as("changes of coordinator").isZero();

    destroyRegion(SINGAPORE);

    assertThat(measureTimeToReceipt(FRANKFURT)).isLessThan(Duration.ofSeconds(3));
    assertThat(getLeader(FRANKFURT).getReplica().getStatus().coordinatorClusterId())
        .as("coordinator")
        .isEqualTo(LAGOS);
  }

  @Test
  void nonAcceptorWithoutRecordsMakesOnlyHeartbeats() {
    genesisAcceptorIds = List.of(FRANKFURT, SINGAPORE);
    startNetwork(4, 4, 4);
    simulation.getBanks().stopTraffic();
    simulation.runFor(Duration.ofSeconds(2));
    long firstHeight = getLeader(SAO_PAULO).getReplica().getStatus().ordering().height();

    for (int count = 0; count < 100; count++) {
      var _ = simulation.getBanks().submitNew(SimulatedBanks.getFirstBankId(FRANKFURT));
      simulation.runFor(Duration.ofMillis(30));
    }

    assertThat(getLeader(SAO_PAULO).getReplica().getStatus().ordering().height() - firstHeight)
        .isBetween(5L, 7L);
    assertThat(getEventCount("view_changed")).isZero();
  }

  @Test
  void nonAcceptorSettlesWithoutALinkToTheCoordinator() {
    genesisAcceptorIds = List.of(FRANKFURT, SINGAPORE, SAO_PAULO);
    startNetwork(4, 4, 4, 4);
    saveTransfer(LAGOS);
    List<String> ends = List.of("frankfurt", "lagos");
    simulation
        .getLinks()
        .cutLinks(
            (from, to) ->
                ends.contains(from.region())
                    && ends.contains(to.region())
                    && !from.region().equals(to.region()));
    simulation.runFor(Duration.ofSeconds(5));

    for (int count = 0; count < 5; count++) {
      assertThat(measureTimeToReceipt(LAGOS)).isLessThan(Duration.ofMillis(1_500));
    }
    assertThat(getEventCount("outcome_refused")).isZero();
  }

  /** The coordinator is lost, and no term can start. */
  @Test
  void acceptorsImportAChainThatTheCutsOmit() {
    genesisAcceptorIds = List.of(FRANKFURT, SINGAPORE);
    startNetwork(4, 4, 4);
    saveTransfer(SAO_PAULO);
    long[] importedHeight = {0};
    getLeader(SINGAPORE)
        .getReplica()
        .addChainListener(
            (chain, batch, _) -> {
              if (chain.getClusterId() == SINGAPORE) {
                importedHeight[0] = batch.getHeader().imports().getHeight(SAO_PAULO);
              }
            });
    destroyRegion(FRANKFURT);
    simulation.runFor(Duration.ofSeconds(1));
    long height = getLeader(SAO_PAULO).getReplica().getStatus().ordering().height();

    simulation.runUntil("the import", () -> importedHeight[0] >= height, Duration.ofSeconds(2));
  }

  @Test
  void recoveredGenesisKeepsItsOwnAcceptorsAndThoseOfTheOldNetwork(@TempDir Path directory)
      throws IOException {
    genesisAcceptorIds = List.of(FRANKFURT);
    startNetwork(4, 4);
    simulation.finish(TIMEOUT);
    Genesis genesis =
        new Simulation(simulation.getSettings(), List.of(SINGAPORE), simulation).getGenesis();

    GenesisFile.write(directory.resolve("genesis.toml"), genesis);

    assertThat(
            List.of(
                GenesisFile.readUnverified(directory.resolve("genesis.toml")),
                ByteReader.decode(genesis.toBytes(), Genesis::decode)))
        .allSatisfy(
            copy ->
                assertThat(copy.listLineage())
                    .extracting(Genesis::listAcceptorNames)
                    .containsExactly(List.of("frankfurt"), List.of("singapore")));
  }

  @Test
  void returningNonAcceptorGetsASnapshot() {
    genesisAcceptorIds = List.of(FRANKFURT, SINGAPORE);
    createNetwork(
        settings -> settings.withSnapshotInterval(new SnapshotInterval(3_200, DAY_MILLIS)),
        4,
        4,
        4);
    simulation.start().getBanks().startTraffic(100);
    simulation.runFor(Duration.ofSeconds(1));
    simulation.getReplicas(SAO_PAULO).forEach(SimulatedReplica::kill);
    simulation.runFor(Duration.ofSeconds(5));
    long sequence = getSyncStatus(getLeader(FRANKFURT)).snapshotSequence();

    simulation.getReplicas(SAO_PAULO).forEach(SimulatedReplica::start);
    simulation.getBanks().stopTraffic();
    saveTransfer(SAO_PAULO);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(getSyncStatus(getLeader(FRANKFURT)).snapshotSequence())
        .as("snapshot for the return")
        .isEqualTo(sequence + 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {-30, 72})
  void wrongClocksOfAllNonAcceptorsMoveNoNetworkTime(int errorHours) {
    genesisAcceptorIds = List.of(FRANKFURT);
    createNetwork(4, 4, 4);
    List<Integer> wrongIds = List.of(SINGAPORE, SAO_PAULO);
    wrongIds.forEach(clusterId -> setClockOffset(clusterId, TimeUnit.HOURS.toMillis(errorHours)));
    simulation.start().getBanks().startTraffic(CALLS_PER_SECOND);
    simulation.runFor(Duration.ofSeconds(5));

    for (int count = 0; count < 5; count++) {
      assertThat(simulation.getBanks().awaitReceipts(wrongIds, TIMEOUT))
          .isLessThan(Duration.ofSeconds(1));
    }
    FrameClient client =
        new FrameClient(simulation, getLeader(SINGAPORE))
            .authenticateBank(SimulatedBanks.getFirstBankId(SINGAPORE));
    assertThat(client.getNetworkTimeMillis() - SimulatedProcess.START_MILLIS)
        .as("network time")
        .isBetween(0L, 60_000L);
    simulation.finish(TIMEOUT);
  }

  /**
   * Its batches import nothing, so its voters cannot rely on the acceptors' headers that they hold.
   */
  @Test
  void nonAcceptorDefersItsTransfersUntilTheLedgerReachesTheirDay() {
    genesisAcceptorIds = List.of(FRANKFURT);
    startNetwork(4, 4);
    simulation.getBanks().stopTraffic();
    saveTransfer(SINGAPORE);
    setClockOffset(SINGAPORE, DAY_MILLIS);
    SimulatedReplica voter = getLeader(SINGAPORE);
    runUntil(
        "a batch of the new day",
        () ->
            voter.getReplica().getStatus().ordering().chainTimeMillis()
                > SimulatedProcess.START_MILLIS + DAY_MILLIS);
    int bankId = SimulatedBanks.getFirstBankId(SINGAPORE);
    var transfer = simulation.getBanks().createTransfer(bankId);
    FrameClient client = new FrameClient(simulation, voter).authenticateBank(bankId);
    long size = simulation.getNewestLedger().getSize();

    client.startCall(
        client.createSubmit(
            bankId,
            voter.getReplica().getStatus().ordering().chainTimeMillis() + 60_000,
            List.of(transfer)));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(simulation.getNewestLedger().getSize())
        .as("size before the acceptor's midnight")
        .isEqualTo(size);

    setClockOffset(FRANKFURT, DAY_MILLIS);
    runUntil("the transfer", () -> simulation.getNewestLedger().getSize() > size);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void midnightDelaysNoTransferByASecond(boolean hasNonAcceptors) {
    genesisAcceptorIds = hasNonAcceptors ? List.of(FRANKFURT, SINGAPORE, SAO_PAULO) : List.of();
    createNetwork(4, 4, 4, 4, 4);
    IntStream.range(0, 5).forEach(clusterId -> setClockOffset(clusterId, DAY_MILLIS - 8_000));
    simulation.start();
    runUntil(
        "the last second",
        () -> simulation.getEvents().getNowNanos() > TimeUnit.SECONDS.toNanos(7));

    long[] maxNanos = {0};
    for (int count = 0; count < 60; count++) {
      long startNanos = simulation.getEvents().getNowNanos();
      var _ =
          simulation
              .getBanks()
              .submitNew(SimulatedBanks.getFirstBankId(count % 5))
              .thenAccept(
                  outcome ->
                      maxNanos[0] =
                          Math.max(
                              maxNanos[0],
                              outcome instanceof Outcome.Saved
                                  ? simulation.getEvents().getNowNanos() - startNanos
                                  : Long.MAX_VALUE));
      simulation.runFor(Duration.ofMillis(40));
    }
    simulation.finish(TIMEOUT);

    assertThat(Duration.ofNanos(maxNanos[0])).isLessThan(Duration.ofSeconds(1));
    assertThat(getEventCount("view_changed")).isZero();
  }

  private void setClockOffset(int clusterId, long offsetMillis) {
    simulation
        .getReplicas(clusterId)
        .forEach(replica -> replica.setClockOffsetMillis(offsetMillis));
  }

  private void destroyRegion(int clusterId) {
    simulation.getReplicas(clusterId).forEach(SimulatedReplica::destroy);
  }
}
