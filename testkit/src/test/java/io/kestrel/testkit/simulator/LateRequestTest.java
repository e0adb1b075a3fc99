package io.kestrel.testkit.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.kestrel.client.BankClient;
import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.deadline.MajorityClock;
import io.kestrel.core.deadline.RegionClocks;
import io.kestrel.core.deadline.RequestDeadlines;
import io.kestrel.core.pool.PendingRequest;
import io.kestrel.core.stage.StageId;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Deadlines at a home with wrong clocks. The home coordinates, unless a test says otherwise. */
class LateRequestTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final byte[] NO_REFERENCE = new byte[0];
  private static final int MIXED_COMMIT_INDEX = 10;

  enum Kind {
    COMMIT,
    RESERVATION,
    GROUP
  }

  private Simulation simulation = new Simulation(SimulationSettings.create(1, 4, 4, 4));
  private int payerId = SimulatedBanks.getFirstBankId(2);
  private int homeId;
  private int idCount;

  @ParameterizedTest
  @EnumSource
  void lateRequestFailsAtASlowHomeWhileTheOtherRegionsPause(Kind kind) {
    startNetwork(-8_000);
    Instant deadline = getTimeIn(3_000);
    TransferReceipt reservation = createReservation(deadline);
    pauseOtherRegionsAround(deadline);

    CompletableFuture<Outcome> outcome = submitRequest(kind, reservation, deadline);

    assertFailsAfterResumption(outcome);
  }

  /** The home's view ends before the reservation, which must not count as closed there. */
  @Test
  void lateCommitFailsAtASlowHomeThatHasNotExecutedItsReservation() {
    startNetwork(-8_000);
    List<Cancellable> stalls =
        simulation.getReplicas(homeId).stream()
            .map(voter -> voter.stallStage(StageId.EXECUTION))
            .toList();
    Instant deadline = getTimeIn(1_200);
    BankClient payer = simulation.getBanks().getClient(payerId);
    TransferReceipt reservation =
        awaitReceipt(payer.createReservation(createPayment(payerId, getHomeBankId()), deadline));
    assertThat(reservation.getResult()).isEqualTo(ResultCode.RESERVED);
    simulation.runFor(Duration.between(getTimeIn(0), deadline.plusMillis(5)));

    CompletableFuture<Outcome> commit = getHomeBank().commitReservation(createId(), reservation, 1);
    simulation.runFor(Duration.ofMillis(500));
    stalls.forEach(Cancellable::cancel);

    assertNotPaid(commit);
  }

  /** The chain's time runs at three quarters of real time, and not at all during the pause. */
  @Test
  void lateCommitFailsAfterAPauseOfAHomeWhoseChainIsAheadOfItsClocks() {
    startNetwork(3_600_000);
    simulation.getReplicas(homeId).forEach(replica -> replica.setClockOffsetMillis(0));
    simulation.runFor(Duration.ofSeconds(3));
    TransferReceipt reservation = createReservation(getTimeIn(3_000));
    Cancellable partition =
        simulation.getLinks().cutLinks((from, to) -> !from.region().equals(to.region()));
    simulation.getReplicas().forEach(replica -> replica.setPaused(true));

    // The request waits in a socket, so its region receives it after the deadline.
    CompletableFuture<Outcome> commit = getHomeBank().commitReservation(createId(), reservation, 1);
    simulation.runFor(Duration.ofMillis(3_500));
    simulation.getReplicas().forEach(replica -> replica.setPaused(false));
    simulation.runFor(Duration.ofMillis(500));
    partition.cancel();

    assertFailsAfterResumption(commit);
  }

  @Test
  void commitJustAfterTheDeadlineFailsAtASlowHome() {
    startNetwork(-8_000);
    Instant deadline = getTimeIn(3_000);
    TransferReceipt reservation = createReservation(deadline);
    simulation.runFor(Duration.between(getTimeIn(0), deadline.plusMillis(5)));

    assertFailsAfterResumption(getHomeBank().commitReservation(createId(), reservation, 1));
  }

  /** Execution lets fast clocks shorten a deadline by 2 s. */
  @ParameterizedTest
  @CsvSource({
    "0, 0, 500",
    "0, -8000, 500",
    "0, 3600000, 2500",
    "1, 0, 500",
    "1, -8000, 500",
    "1, 3600000, 2500"
  })
  void commitShortlyBeforeTheDeadlineSucceeds(
      int homeId, long clockOffsetMillis, long remainingMillis) {
    this.homeId = homeId;
    startNetwork(clockOffsetMillis);
    Instant deadline = getTimeIn(4_000);
    TransferReceipt reservation = createReservation(deadline);
    simulation.runFor(Duration.between(getTimeIn(0), deadline.minusMillis(remainingMillis)));

    assertCommitSucceeds(reservation);
  }

  /** Execution takes the step for an outage until a majority has imported a later batch. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void timelyCommitsSucceedWhileTheHomesClocksStepAhead(int homeId) {
    this.homeId = homeId;
    startNetwork(0);
    List<TransferReceipt> reservations = new ArrayList<>();
    for (int count = 0; count < 20; count++) {
      reservations.add(createReservation(getTimeIn(600_000)));
    }
    long suspicionCount = simulation.getLog().getCount("leader_suspected");

    simulation.getReplicas(homeId).forEach(voter -> voter.setClockOffsetMillis(3_600_000));
    List<CompletableFuture<Outcome>> commits = new ArrayList<>();
    for (TransferReceipt reservation : reservations) {
      commits.add(getHomeBank().commitReservation(createId(), reservation, 1));
      simulation.runFor(Duration.ofMillis(100));
    }

    assertThat(commits).map(commit -> awaitReceipt(commit).getResult()).containsOnly(ResultCode.OK);
    assertThat(simulation.getLog().getCount("leader_suspected")).isEqualTo(suspicionCount);
  }

  /** The request outlives the step, so the batch that makes the step could hold it. */
  @Test
  void timelyCommitsStayOutOfTheBatchThatStepsAhead() {
    startNetwork(0);
    List<Transfer> commits = new ArrayList<>();
    for (int count = 0; count < 40; count++) {
      TransferReceipt reservation = createReservation(getTimeIn(60_000));
      commits.add(reservation.getEntry().createCommit(reservation.getPosition(), createId(), 1));
    }
    FrameClient client =
        new FrameClient(simulation, requireNonNull(simulation.findLeader(homeId)))
            .authenticateBank(getHomeBankId());
    long expiryMillis = getTimeIn(200_000).toEpochMilli();

    simulation.getReplicas(homeId).forEach(voter -> voter.setClockOffsetMillis(120_000));
    for (Transfer commit : commits) {
      client.startCall(client.createSubmit(getHomeBankId(), expiryMillis, List.of(commit)));
      simulation.runFor(Duration.ofMillis(15));
    }
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(listResults(commits)).hasSameSizeAs(commits).containsOnly(ResultCode.OK);
  }

  /** The outage is longer than the time that remains after it. */
  @ParameterizedTest
  @ValueSource(longs = {0, -8_000})
  void timelyCommitSucceedsAfterARestartOfAllRegions(long clockOffsetMillis) {
    startNetwork(clockOffsetMillis);
    TransferReceipt reservation = createReservation(getTimeIn(40_000));
    simulation.getReplicas().forEach(SimulatedReplica::kill);
    simulation.runFor(Duration.ofSeconds(25));
    simulation.getReplicas().forEach(SimulatedReplica::start);
    simulation.runUntil(
        "a saved payment",
        () -> await(getHomeBank().submit(createHomePayment())) instanceof Outcome.Saved,
        TIMEOUT);

    assertCommitSucceeds(reservation);
  }

  @ParameterizedTest
  @EnumSource
  void lateRequestFailsUnderALyingLeader(Kind kind) throws ReflectiveOperationException {
    startNetwork(-8_000);
    Instant deadline = getTimeIn(3_000);
    TransferReceipt reservation = createReservation(deadline);
    SimulatedReplica liar = requireNonNull(simulation.findLeader(homeId));
    pauseOtherRegionsAround(deadline);

    CompletableFuture<Outcome> outcome = submitRequest(kind, reservation, deadline);
    skipDeferral(liar);

    assertFailsAfterResumption(outcome);
    assertThat(simulation.findLeader(homeId)).isNotSameAs(liar);
  }

  /** A leader of 0.4.0 defers nothing, so only execution can fail the commit. */
  @Test
  void lateCommitFailsAfterAnOutageUnderALeaderThatDefersNothing()
      throws ReflectiveOperationException {
    simulation = new Simulation(SimulationSettings.create(1, 4, 4, 4), Rules.V4);
    startNetwork(0);
    TransferReceipt reservation = createReservation(getTimeIn(3_500));
    Cancellable partition =
        simulation.getLinks().cutLinks((from, to) -> !from.region().equals(to.region()));
    simulation.getReplicas().forEach(replica -> replica.setPaused(true));

    CompletableFuture<Outcome> commit = getHomeBank().commitReservation(createId(), reservation, 1);
    simulation.runFor(Duration.ofMillis(3_500));
    simulation.getReplicas().forEach(replica -> replica.setPaused(false));
    for (SimulatedReplica voter : simulation.getReplicas(homeId)) {
      skipDeferral(voter);
    }
    skipDeferral(requireNonNull(simulation.findLeader(homeId)));
    simulation.runFor(Duration.ofMillis(400));
    partition.cancel();

    assertThat(awaitReceipt(commit).getResult())
        .isIn(ResultCode.DEADLINE_PASSED, ResultCode.RESERVATION_NOT_OPEN);
  }

  /** All clocks are correct, and voters accept a timestamp that is 4 s early. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void lateCommitFailsUnderALeaderThatBackdatesItsBatches(int regionCount)
      throws ReflectiveOperationException {
    createRegions(regionCount);
    startNetwork(0);
    Instant deadline = getTimeIn(3_000);
    TransferReceipt reservation = createReservation(deadline);
    SimulatedReplica liar = requireNonNull(simulation.findLeader(homeId));
    backdateBatches(liar, 4_000);
    pauseOtherRegionsAround(deadline);

    CompletableFuture<Outcome> commit = submitRequest(Kind.COMMIT, reservation, deadline);
    skipDeferral(liar);

    assertFailsAfterResumption(commit);
  }

  @Test
  void lateCommitFailsUnderTheLyingLeaderOfTheOnlyOtherRegion()
      throws ReflectiveOperationException {
    commitWhileOtherRegionsBackdate(2);
  }

  @Test
  void lateCommitFailsUnderLyingLeadersOfBothOtherRegions() throws ReflectiveOperationException {
    commitWhileOtherRegionsBackdate(3);
  }

  private void commitWhileOtherRegionsBackdate(int regionCount)
      throws ReflectiveOperationException {
    createRegions(regionCount);
    startNetwork(0);
    Instant deadline = getTimeIn(7_000);
    TransferReceipt reservation = createReservation(deadline);
    backdateOtherRegions(regionCount, 4_000);
    simulation.runFor(Duration.between(getTimeIn(0), deadline.plusMillis(500)));

    assertNotPaid(getHomeBank().commitReservation(createId(), reservation, 1));
  }

  /** The leaders of the regions 1 to {@code liarCount} lie. */
  @ParameterizedTest
  @CsvSource({
    "COMMIT, 2, 1, 0, 9000",
    "COMMIT, 3, 2, 0, 300",
    "COMMIT, 3, 1, -8000, 4000",
    "COMMIT, 3, 2, -4000, 4000",
    "RESERVATION, 3, 2, 0, 9000",
    "GROUP, 2, 1, 0, 4000"
  })
  void requestJustAfterItsDeadlineFailsUnderLyingLeadersOfOtherRegions(
      Kind kind, int regionCount, int liarCount, long clockOffsetMillis, long lagMillis)
      throws ReflectiveOperationException {
    createRegions(regionCount);
    startNetwork(clockOffsetMillis);
    Instant deadline = getTimeIn(12_000);
    TransferReceipt reservation = createReservation(deadline);
    backdateOtherRegions(liarCount + 1, lagMillis);
    simulation.runFor(Duration.between(getTimeIn(0), deadline.plusMillis(5)));

    assertNotPaid(submitRequest(kind, reservation, deadline));
  }

  /** No voter has requested a reading of the other regions' clocks yet. */
  @ParameterizedTest
  @CsvSource({"-5, false", "3000, true"})
  void firstDeadlineOfANetworkHoldsUnderLyingLeaders(long remainingMillis, boolean isPaid)
      throws ReflectiveOperationException {
    simulation.start();
    new SettlementTraffic(simulation, new SettlementChecker()).openAccounts();
    backdateOtherRegions(3, 4_000);
    simulation.runFor(Duration.ofSeconds(6));

    assertThat(isPaid(submitGroup(getTimeIn(remainingMillis)))).isEqualTo(isPaid);
    assertThat(simulation.getLog().getCount("leader_suspected")).isZero();
  }

  @ParameterizedTest
  @CsvSource({"2, 4000", "3, 4000", "3, 9000"})
  void timelyCommitSucceedsUnderLyingLeadersOfOtherRegions(int regionCount, long lagMillis)
      throws ReflectiveOperationException {
    createRegions(regionCount);
    startNetwork(0);
    Instant deadline = getTimeIn(12_000);
    TransferReceipt reservation = createReservation(deadline);
    backdateOtherRegions(regionCount, lagMillis);
    simulation.runFor(Duration.between(getTimeIn(0), deadline.minusMillis(500)));

    assertCommitSucceeds(reservation);
  }

  @ParameterizedTest
  @ValueSource(ints = {Rules.V4, Rules.V5})
  void timelyCommitSucceedsAtAFastHomeWhileARegionIsDown(int rulesVersion) {
    simulation = new Simulation(SimulationSettings.create(1, 4, 4, 4), rulesVersion);
    startNetwork(3_600_000);
    simulation.getReplicas(1).forEach(SimulatedReplica::kill);
    Instant deadline = getTimeIn(75_000);
    simulation.runFor(Duration.ofSeconds(10));
    TransferReceipt reservation = createReservation(deadline);
    simulation.runFor(Duration.between(getTimeIn(0), deadline.minusMillis(2_500)));

    assertCommitSucceeds(reservation);
  }

  /** The partition ends at each phase of the queries of the other regions' clocks. */
  @ParameterizedTest
  @ValueSource(ints = {70, 71, 72, 73, 74})
  void timelyCommitSucceedsJustAfterALongPartition(int partitionSeconds) {
    homeId = 1;
    startNetwork(0);
    Instant deadline = getTimeIn(partitionSeconds * 1_000L + 7_000);
    TransferReceipt reservation = createReservation(deadline);
    // The queries reach their regular interval.
    simulation.runFor(Duration.ofSeconds(3));
    Cancellable partition =
        simulation.getLinks().cutLinks((from, to) -> !from.region().equals(to.region()));
    simulation.runFor(Duration.between(getTimeIn(0), deadline.minusMillis(3_500)));
    partition.cancel();
    simulation.runFor(Duration.ofMillis(2_500));

    assertCommitSucceeds(reservation);
  }

  /** Further batches with old imports would raise the bound on the time of the region. */
  @ParameterizedTest
  @ValueSource(ints = {20, 150})
  void timelyCommitSucceedsWhileOneRegionIsFastAndAnotherReceivesNothing(int outageSeconds) {
    simulation.getReplicas(2).forEach(voter -> voter.setClockOffsetMillis(3_600_000));
    startNetwork(0);
    Instant deadline = getTimeIn(outageSeconds * 1_000L);
    TransferReceipt reservation = createReservation(deadline);
    cutInboundLinks(1);
    simulation.runFor(Duration.between(getTimeIn(0), deadline.minusMillis(2_500)));

    assertCommitSucceeds(reservation);
  }

  /** The quorum needs a voter that has the other regions' batches only from its peers. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timelyCommitsSucceedAlthoughANeededVoterReachesNoOtherRegion(boolean isRestarted) {
    homeId = 1;
    startNetwork(0);
    SimulatedReplica voter = cutForeignLinksOfANeededVoter();
    if (isRestarted) {
      voter.kill();
      voter.start();
    }
    simulation.runFor(Duration.ofSeconds(isRestarted ? 10 : 70));
    long viewChangeCount = simulation.getLog().getCount("view_changed");

    for (int count = 0; count < 5; count++) {
      assertCommitSucceeds(createReservation(getTimeIn(3_000)));
    }

    assertThat(simulation.getLog().getCount("view_changed")).isEqualTo(viewChangeCount);
  }

  @Test
  @ExpectedToFail(
      value = "Only one voter has readings; see journal/bugs/voter-without-readings.md.",
      withExceptions = AssertionError.class)
  void timelyCommitSucceedsAlthoughOnlyOneRunningVoterReachesOtherRegions() {
    homeId = 1;
    startNetwork(0);
    SimulatedReplica voter = cutForeignLinksOfANeededVoter();
    SimulatedReplica leader = simulation.findLeader(homeId);
    simulation.getReplicas(homeId).stream()
        .filter(replica -> replica.isRunning() && !replica.equals(voter) && !replica.equals(leader))
        .forEach(this::cutForeignLinks);
    simulation.runFor(Duration.ofSeconds(70));

    assertCommitSucceeds(createReservation(getTimeIn(3_000)));
  }

  @Test
  void oneLyingPeerCannotLowerTheBoundOfAVoterThatReachesNoOtherRegion()
      throws ReflectiveOperationException {
    startNetwork(0);
    SimulatedReplica voter = cutForeignLinksOfANeededVoter();
    backdateOtherRegions(3, 4_000);
    simulation.runFor(Duration.ofSeconds(70));
    Object liarClocks =
        ReviewScenario.readField(
            requireNonNull(simulation.findLeader(homeId)).getReplica(),
            "ordering",
            "ownChain",
            "regionClocks");
    for (Object clock :
        ((Map<?, ?>) ReviewScenario.readField(liarClocks, "clocksByVoter")).values()) {
      ReviewScenario.getAccessibleField(clock, "maxOffsetMillis").setLong(clock, 0);
      ReviewScenario.getAccessibleField(clock, "nextQueryMillis").setLong(clock, Long.MAX_VALUE);
    }
    simulation.runFor(Duration.ofSeconds(3));

    MajorityClock clock =
        (MajorityClock)
            ReviewScenario.readField(
                voter.getReplica(), "ordering", "ownChain", "requests", "majorityClock");
    assertThat(
            clock.computeMaxTimeMillis(
                simulation.getGenesis().getTopology(), MajorityClock.MAX_SAMPLE_COUNT))
        .isBetween(getTimeIn(0).toEpochMilli(), getTimeIn(500).toEpochMilli());
  }

  private SimulatedReplica cutForeignLinksOfANeededVoter() {
    List<SimulatedReplica> followers = new ArrayList<>(simulation.getReplicas(homeId));
    followers.remove(simulation.findLeader(homeId));
    followers.getFirst().kill();
    cutForeignLinks(followers.getLast());
    return followers.getLast();
  }

  private void cutForeignLinks(SimulatedReplica voter) {
    var _ =
        simulation
            .getLinks()
            .cutLinks(
                (from, to) ->
                    !from.region().equals(to.region())
                        && (from.equals(voter.getHost()) || to.equals(voter.getHost())));
  }

  private void cutInboundLinks(int clusterId) {
    String region = simulation.getReplicas(clusterId).getFirst().getHost().region();
    var _ =
        simulation
            .getLinks()
            .cutLinks((from, to) -> !from.region().equals(region) && to.region().equals(region));
  }

  /** In each other region, the clocks differ by seconds, and one is wrong by an hour. */
  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, 3_600_000})
  void skewedClocksOfOtherRegionsReplaceNoLeader(long wrongOffsetMillis) {
    homeId = 1;
    long[] offsetsMillis = {-2_000, 0, wrongOffsetMillis, wrongOffsetMillis < 0 ? 2_000 : -1_000};
    for (int index = 0; index < offsetsMillis.length; index++) {
      simulation.getReplicas(0).get(index).setClockOffsetMillis(offsetsMillis[index]);
      simulation.getReplicas(2).get(index).setClockOffsetMillis(offsetsMillis[index]);
    }
    startNetwork(0);

    assertCommitsAroundDeadlinesReplaceNoLeader();
  }

  @Test
  void commitsAroundTheirDeadlinesReplaceNoLeaderWhileOtherRegionsBackdate()
      throws ReflectiveOperationException {
    startNetwork(0);
    backdateOtherRegions(3, 4_000);

    assertCommitsAroundDeadlinesReplaceNoLeader();
  }

  /** A replica that is no voter has no clock of its own among the voters'. */
  @Test
  void learnerThatIsCutOffFromItsVotersAnswersAQueryOfItsClock()
      throws ReflectiveOperationException {
    startNetwork(0);
    var _ = simulation.getOperator().addMember(homeId);
    SimulatedReplica learner = simulation.getReplicas(homeId).getLast();
    ChainStore chains =
        (ChainStore) ReviewScenario.readField(learner.getReplica(), "state", "chains");
    simulation.runUntil("the learner's chain", () -> chains.findOwnChain() != null, TIMEOUT);
    var _ =
        simulation
            .getLinks()
            .cutLinks((from, to) -> from.equals(learner.getHost()) || to.equals(learner.getHost()));
    simulation.runFor(Duration.ofSeconds(3));
    PublicKey foreignVoter = simulation.getReplicas(1).getFirst().getMember().identityKey();
    byte[] query = new ByteWriter().writeBoolean(true).writeLong(0).writeLong(0).toByteArray();
    RegionClocks clocks =
        (RegionClocks)
            ReviewScenario.readField(learner.getReplica(), "ordering", "ownChain", "regionClocks");

    assertThat(simulation.getVoters(homeId)).doesNotContain(learner);
    assertThatCode(() -> clocks.onMessage(foreignVoter, query)).doesNotThrowAnyException();
  }

  private void backdateOtherRegions(int endClusterId, long lagMillis)
      throws ReflectiveOperationException {
    for (int clusterId = 1; clusterId < endClusterId; clusterId++) {
      backdateBatches(requireNonNull(simulation.findLeader(clusterId)), lagMillis);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -8_000})
  void commitsAroundTheirDeadlinesReplaceNoLeader(long clockOffsetMillis) {
    homeId = 1;
    startNetwork(clockOffsetMillis);

    assertCommitsAroundDeadlinesReplaceNoLeader();
  }

  private void assertCommitsAroundDeadlinesReplaceNoLeader() {
    Instant firstDeadline = getTimeIn(40_000);
    List<TransferReceipt> reservations = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      reservations.add(createReservation(firstDeadline.plusSeconds(2L * index)));
    }
    long suspicionCount = simulation.getLog().getCount("leader_suspected");

    for (int index = 0; index < reservations.size(); index++) {
      Instant sendTime = firstDeadline.plusSeconds(2L * index).minusMillis(20L * index);
      simulation.runFor(Duration.between(getTimeIn(0), sendTime));
      var _ = getHomeBank().commitReservation(createId(), reservations.get(index), 1);
    }
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(simulation.getLog().getCount("leader_suspected")).isEqualTo(suspicionCount);
  }

  /** The commits share a request, and one of their deadlines is imminent for 10 s. */
  @ParameterizedTest
  @CsvSource({"1, 0", "3, 0", "3, 1"})
  void imminentDeadlinesDoNotFailTheTimelyCommitsOfTheirRequest(int regionCount, int homeId) {
    this.homeId = homeId;
    createRegions(regionCount);
    startNetwork(0);

    assertTimelyCommitsAmongImminentDeadlinesSucceed();
  }

  /** With correct clocks, a deadline lies between each batch's time and that of its parent. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void deadlinesWithinEachBatchIntervalDoNotFailTheTimelyCommitsOfTheirRequest(int homeId) {
    this.homeId = homeId;
    simulation.getReplicas().forEach(replica -> replica.setBatchInterval(Duration.ofMillis(200)));
    startNetwork(0);

    assertTimelyCommitsAmongImminentDeadlinesSucceed();
  }

  private void assertTimelyCommitsAmongImminentDeadlinesSucceed() {
    Instant firstDeadline = getTimeIn(5_000);
    BankClient payer = simulation.getBanks().getClient(payerId);
    List<CompletableFuture<Outcome>> openings = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      openings.add(
          payer.createReservation(
              createPayment(payerId, getHomeBankId()), firstDeadline.plusMillis(50L * index)));
    }
    List<TransferReceipt> reservations = openings.stream().map(this::awaitReceipt).toList();
    simulation.runFor(Duration.between(getTimeIn(0), firstDeadline));
    long suspicionCount = simulation.getLog().getCount("leader_suspected");

    // Each of the SDK's requests gets deadlines from the whole period.
    Map<Integer, CompletableFuture<Outcome>> commitsByIndex = new TreeMap<>();
    for (int count = 0; count < 200; count++) {
      int index = count * 37 % 200;
      commitsByIndex.put(
          index, getHomeBank().commitReservation(createId(), reservations.get(index), 1));
    }

    for (int index = 40; index < 200; index++) {
      assertThat(await(commitsByIndex.get(index)))
          .isInstanceOfSatisfying(
              Outcome.Saved.class,
              saved -> assertThat(saved.receipt().getResult()).isEqualTo(ResultCode.OK));
    }
    assertThat(simulation.getLog().getCount("leader_suspected")).isEqualTo(suspicionCount);
  }

  @Test
  void timelyReservationTakesNoLongerThanAPayment() {
    startNetwork(0);
    Duration paymentLatency = measureLatency(() -> getHomeBank().submit(createHomePayment()));

    Duration latency =
        measureLatency(
            () -> getHomeBank().createReservation(createHomePayment(), getTimeIn(60_000)));

    assertThat(latency).isLessThan(paymentLatency.plusMillis(100));
  }

  /** The quorum needs a voter that has no bound on the other regions' time. */
  @Test
  void timelyReservationsSucceedAfterTheRestartOfANeededVoter() {
    startNetwork(0);
    List<SimulatedReplica> followers = new ArrayList<>(simulation.getReplicas(homeId));
    followers.remove(simulation.findLeader(homeId));
    followers.get(0).kill();
    followers.get(1).kill();
    followers.get(1).start();

    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    for (int count = 0; count < 30; count++) {
      outcomes.add(getHomeBank().createReservation(createHomePayment(), getTimeIn(60_000)));
      simulation.runFor(Duration.ofMillis(100));
    }

    for (CompletableFuture<Outcome> outcome : outcomes) {
      assertThat(awaitReceipt(outcome).getResult()).isEqualTo(ResultCode.RESERVED);
    }
  }

  @Test
  void lateCommitDoesNotExpireThePaymentsOfItsRequestWhileARegionIsDown() {
    startNetwork(-30_000);
    TransferReceipt reservation = createReservationAndStopARegion();

    List<CompletableFuture<Outcome>> outcomes = submitCommitAmongPayments(reservation);

    for (CompletableFuture<Outcome> payment : outcomes.subList(1, outcomes.size())) {
      assertThat(await(payment)).isInstanceOf(Outcome.Saved.class);
    }
  }

  @Test
  void lateCommitAmongPaymentsFailsAtASlowHomeWhileTheOtherRegionsPause() {
    startNetwork(-8_000);
    Instant deadline = getTimeIn(3_000);
    TransferReceipt reservation = createReservation(deadline);
    pauseOtherRegionsAround(deadline);

    assertFailsAfterResumption(submitCommitAmongPayments(reservation).getFirst());
  }

  @Test
  void lateCommitFailsWhileOneRegionIsSlowAndAnotherIsDown() {
    simulation.getReplicas(2).forEach(voter -> voter.setClockOffsetMillis(-8_000));
    startNetwork(0);
    TransferReceipt reservation = createReservationAndStopARegion();

    assertNotPaid(getHomeBank().commitReservation(createId(), reservation, 1));
  }

  /** The home receives the failed region's last batches only after its pause. */
  @ParameterizedTest
  @CsvSource({"4, 10", "5, 10", "5, 40"})
  void lateCommitFailsAtASlowHomeThatWasPausedWhenARegionFailed(
      int rulesVersion, int pauseSeconds) {
    simulation = new Simulation(SimulationSettings.create(1, 4, 4, 4), rulesVersion);
    simulation.getReplicas(homeId).forEach(voter -> voter.setClockOffsetMillis(-8_000));
    simulation.start();
    new SettlementTraffic(simulation, new SettlementChecker()).openAccounts();
    simulation.runFor(Duration.ofSeconds(3));
    simulation.getReplicas(homeId).forEach(voter -> voter.setPaused(true));
    simulation.runFor(Duration.ofMillis(1_500));
    simulation.getReplicas(1).forEach(SimulatedReplica::kill);
    simulation.runFor(Duration.ofSeconds(pauseSeconds));
    simulation.getReplicas(homeId).forEach(voter -> voter.setPaused(false));
    simulation.runFor(Duration.ofSeconds(10));
    TransferReceipt reservation = createReservation(getTimeIn(3_000));
    simulation.runFor(Duration.ofSeconds(4));

    assertNotPaid(getHomeBank().commitReservation(createId(), reservation, 1));
  }

  @Test
  void lateCommitAmongPaymentsFailsAtASlowHomeWhileARegionIsDown() {
    startNetwork(-30_000);

    assertNotPaid(submitCommitAmongPayments(createReservationAndStopARegion()).getFirst());
  }

  @Test
  void lateCommitFailsAtASlowHomeThatRestartedWhileARegionIsDown() {
    startNetwork(-30_000);
    simulation.getReplicas(1).forEach(SimulatedReplica::kill);
    // Snapshots prune the batch that the failed region imported last.
    for (int count = 0; count < 40; count++) {
      awaitReceipt(getHomeBank().submit(createHomePayment()));
      simulation.runFor(Duration.ofSeconds(2));
    }
    simulation.getReplicas(homeId).forEach(SimulatedReplica::kill);
    simulation.getReplicas(homeId).forEach(SimulatedReplica::start);
    simulation.runFor(Duration.ofSeconds(15));
    awaitReceipt(getHomeBank().submit(createHomePayment()));
    TransferReceipt reservation = createReservation(getTimeIn(3_000));
    simulation.runFor(Duration.ofSeconds(6));

    assertNotPaid(getHomeBank().commitReservation(createId(), reservation, 1));
  }

  /** The SDKs of 0.4.0 put commits and payments into one request. */
  @Test
  void lateCommitOfAMixedRequestFailsAtASlowHomeWhileTheOtherRegionsPause() {
    startNetwork(-8_000);
    Instant deadline = getTimeIn(3_000);
    TransferReceipt reservation = createReservation(deadline);
    pauseOtherRegionsAround(deadline);

    List<Transfer> transfers = submitMixedRequest(reservation);
    simulation.runFor(Duration.ofSeconds(1));
    simulation.getReplicas().forEach(replica -> replica.setPaused(false));
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(listResults(transfers))
        .hasSameSizeAs(transfers)
        .filteredOn(result -> result != ResultCode.OK)
        .singleElement()
        .isIn(ResultCode.DEADLINE_PASSED, ResultCode.RESERVATION_NOT_OPEN);
  }

  @Test
  void lateCommitOfAMixedRequestFailsAtASlowHomeWhileARegionIsDown() {
    startNetwork(-30_000);

    List<Transfer> transfers = submitMixedRequest(createReservationAndStopARegion());
    simulation.runFor(Duration.ofSeconds(40));

    assertThat(listResults(List.of(transfers.get(MIXED_COMMIT_INDEX))))
        .doesNotContain(ResultCode.OK);
  }

  @Test
  @ExpectedToFail(
      value = "A request is ordered as a whole; see journal/bugs/late-commit-succeeds.md.",
      withExceptions = AssertionError.class)
  void lateCommitDoesNotExpireThePaymentsOfAMixedRequestWhileARegionIsDown() {
    startNetwork(-30_000);

    List<Transfer> transfers = submitMixedRequest(createReservationAndStopARegion());
    simulation.runFor(Duration.ofSeconds(40));

    assertThat(listResults(transfers)).hasSameSizeAs(transfers);
  }

  private List<Transfer> submitMixedRequest(TransferReceipt reservation) {
    List<Transfer> transfers = new ArrayList<>();
    for (int count = 0; count < 20; count++) {
      transfers.add(createHomePayment());
    }
    transfers.add(
        MIXED_COMMIT_INDEX,
        reservation.getEntry().createCommit(reservation.getPosition(), createId(), 1));
    FrameClient client =
        new FrameClient(simulation, requireNonNull(simulation.findLeader(homeId)))
            .authenticateBank(getHomeBankId());
    client.submit(getHomeBankId(), transfers);
    return transfers;
  }

  /** Returns the results of those {@code transfers} that the ledger has recorded. */
  private List<ResultCode> listResults(List<Transfer> transfers) {
    List<UUID> ids = transfers.stream().map(Transfer::id).toList();
    return simulation.getOrderChecker().getEntries().stream()
        .filter(TransferEntry.class::isInstance)
        .map(TransferEntry.class::cast)
        .filter(entry -> ids.contains(entry.transfer().id()))
        .map(TransferEntry::result)
        .toList();
  }

  private CompletableFuture<Outcome> submitRequest(
      Kind kind, TransferReceipt reservation, Instant deadline) {
    return switch (kind) {
      case COMMIT -> getHomeBank().commitReservation(createId(), reservation, 1);
      case RESERVATION -> getHomeBank().createReservation(createHomePayment(), deadline);
      case GROUP -> submitGroup(deadline);
    };
  }

  /** Makes {@code liar} forget the deadlines of the request that it is about to receive. */
  private void skipDeferral(SimulatedReplica liar) throws ReflectiveOperationException {
    simulation.runFor(Duration.ofMillis(100));
    Map<?, ?> requests =
        (Map<?, ?>)
            ReviewScenario.readField(
                liar.getReplica(), "ordering", "ownChain", "requests", "table", "requests");

    for (Object pending : requests.values()) {
      // A follower has not decoded them yet.
      RequestDeadlines deadlines = new RequestDeadlines(((PendingRequest) pending).request);
      ((Collection<?>) ReviewScenario.readField(deadlines, "deadlines")).clear();
      ((Collection<?>) ReviewScenario.readField(deadlines, "unreadPositions")).clear();
      ReviewScenario.getAccessibleField(pending, "deadlines").set(pending, deadlines);
    }
  }

  private static void backdateBatches(SimulatedReplica liar, long lagMillis)
      throws ReflectiveOperationException {
    liar.setClockOffsetMillis(-lagMillis);
    Object clock = ReviewScenario.readField(liar.getReplica(), "state", "clock");
    Map<Object, Long> reports =
        new LinkedHashMap<>() {
          @Override
          public Long put(Object peer, Long offsetMillis) {
            return super.put(peer, offsetMillis - lagMillis);
          }
        };
    ReviewScenario.getAccessibleField(clock, "offsetMillisByPeer").set(clock, reports);
  }

  private Duration measureLatency(Supplier<CompletableFuture<Outcome>> submission) {
    Instant start = getTimeIn(0);
    assertThat(awaitReceipt(submission.get()).getResult().isSuccess()).isTrue();
    return Duration.between(start, getTimeIn(0));
  }

  private Transfer createHomePayment() {
    return createPayment(getHomeBankId(), payerId);
  }

  /** Returns 3 s after the deadline. */
  private TransferReceipt createReservationAndStopARegion() {
    TransferReceipt reservation = createReservation(getTimeIn(3_000));
    simulation.getReplicas(1).forEach(SimulatedReplica::kill);
    simulation.runFor(Duration.ofSeconds(6));
    return reservation;
  }

  /** Returns the commit's outcome, and then those of payments that were submitted with it. */
  private List<CompletableFuture<Outcome>> submitCommitAmongPayments(TransferReceipt reservation) {
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    for (int count = 0; count < 20; count++) {
      if (count == 10) {
        outcomes.addFirst(getHomeBank().commitReservation(createId(), reservation, 1));
      }
      outcomes.add(getHomeBank().submit(createHomePayment()));
    }
    return outcomes;
  }

  private void assertNotPaid(CompletableFuture<Outcome> commit) {
    assertThat(isPaid(commit)).as("the late request succeeds").isFalse();
  }

  private boolean isPaid(CompletableFuture<Outcome> outcome) {
    return await(outcome) instanceof Outcome.Saved saved && saved.receipt().getResult().isSuccess();
  }

  private void createRegions(int regionCount) {
    int[] voterCounts = IntStream.generate(() -> 4).limit(regionCount).toArray();
    simulation = new Simulation(SimulationSettings.create(1, voterCounts));
    payerId = regionCount < 3 ? getHomeBankId() + 1 : payerId;
  }

  private void startNetwork(long homeClockOffsetMillis) {
    simulation
        .getReplicas(homeId)
        .forEach(voter -> voter.setClockOffsetMillis(homeClockOffsetMillis));
    simulation.start();
    new SettlementTraffic(simulation, new SettlementChecker()).openAccounts();
    simulation.runFor(Duration.ofSeconds(3));
    TransferReceipt reservation = createReservation(getTimeIn(20_000));
    assertThat(awaitReceipt(getHomeBank().rejectReservation(createId(), reservation)).getResult())
        .isEqualTo(ResultCode.REJECTED);
  }

  private void pauseOtherRegionsAround(Instant deadline) {
    simulation.runFor(Duration.between(getTimeIn(0), deadline.minusMillis(300)));
    simulation
        .getReplicas()
        .forEach(replica -> replica.setPaused(replica.getClusterId() != homeId));
    simulation.runFor(Duration.ofMillis(800));
  }

  private void assertFailsAfterResumption(CompletableFuture<Outcome> outcome) {
    simulation.runFor(Duration.ofSeconds(1));
    simulation.getReplicas().forEach(replica -> replica.setPaused(false));
    assertThat(awaitReceipt(outcome).getResult())
        .isIn(ResultCode.DEADLINE_PASSED, ResultCode.RESERVATION_NOT_OPEN);
  }

  private void assertCommitSucceeds(TransferReceipt reservation) {
    long suspicionCount = simulation.getLog().getCount("leader_suspected");
    assertThat(
            awaitReceipt(getHomeBank().commitReservation(createId(), reservation, 1)).getResult())
        .isEqualTo(ResultCode.OK);
    assertThat(simulation.getLog().getCount("leader_suspected")).isEqualTo(suspicionCount);
  }

  private CompletableFuture<Outcome> submitGroup(Instant expiry) {
    Group.Leg leg =
        new Group.Leg(getAccount(getHomeBankId()), getAccount(payerId), 1, "EUR", NO_REFERENCE);
    return getHomeBank().submitGroup(getHomeBank().proposeGroup(createId(), List.of(leg), expiry));
  }

  private TransferReceipt createReservation(Instant deadline) {
    BankClient payer = simulation.getBanks().getClient(payerId);
    TransferReceipt receipt =
        awaitReceipt(payer.createReservation(createPayment(payerId, getHomeBankId()), deadline));
    assertThat(receipt.getResult()).isEqualTo(ResultCode.RESERVED);
    simulation.runUntilVotersAreCurrent(TIMEOUT);
    return receipt;
  }

  private TransferReceipt awaitReceipt(CompletableFuture<Outcome> outcome) {
    return ((Outcome.Saved) await(outcome)).receipt();
  }

  private Outcome await(CompletableFuture<Outcome> outcome) {
    return simulation.await("the outcome", outcome, TIMEOUT);
  }

  private Transfer createPayment(int payerId, int payeeId) {
    return new Transfer(
        createId(), getAccount(payerId), getAccount(payeeId), 1, "EUR", NO_REFERENCE);
  }

  private Instant getTimeIn(long millis) {
    return Instant.ofEpochMilli(SimulatedProcess.START_MILLIS + millis)
        .plusNanos(simulation.getEvents().getNowNanos());
  }

  private BankClient getHomeBank() {
    return simulation.getBanks().getClient(getHomeBankId());
  }

  private int getHomeBankId() {
    return SimulatedBanks.getFirstBankId(homeId);
  }

  private static long getAccount(int bankId) {
    return SettlementTraffic.getAccount(bankId, 0);
  }

  private UUID createId() {
    return new UUID(7, ++idCount);
  }
}
