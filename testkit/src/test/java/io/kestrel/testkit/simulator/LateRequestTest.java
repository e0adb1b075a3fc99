package io.kestrel.testkit.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.BankClient;
import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.protocol.transfer.Transfer;
import java.lang.reflect.Method;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Deadlines at a home with wrong clocks. The home coordinates, unless a test says otherwise. */
class LateRequestTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int PAYER = SimulatedBanks.getFirstBankId(2);
  private static final byte[] NO_REFERENCE = new byte[0];

  private static final String SLOW_NETWORK_TIME =
      "The regions that respond make the network time slow; see"
          + " journal/bugs/late-commit-succeeds.md.";

  enum Kind {
    COMMIT,
    RESERVATION,
    GROUP
  }

  private final Simulation simulation = new Simulation(SimulationSettings.create(1, 4, 4, 4));
  private int homeId;
  private int idCount;

  @ParameterizedTest
  @EnumSource
  void lateRequestFailsAtASlowHomeWhileTheOtherRegionsPause(Kind kind) {
    startNetwork(-8_000);
    Instant deadline = getTimeIn(3_000);
    TransferReceipt reservation = createReservation(deadline);
    pauseOtherRegionsAround(deadline);

    CompletableFuture<Outcome> outcome =
        switch (kind) {
          case COMMIT -> getHomeBank().commitReservation(createId(), reservation, 1);
          case RESERVATION ->
              getHomeBank().createReservation(createPayment(getHomeBankId(), PAYER), deadline);
          case GROUP -> submitGroup(deadline);
        };

    assertFailsAfterResumption(outcome);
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
        () ->
            await(getHomeBank().submit(createPayment(getHomeBankId(), PAYER)))
                instanceof Outcome.Saved,
        TIMEOUT);

    assertCommitSucceeds(reservation);
  }

  @Test
  @ExpectedToFail(
      value = "Only the leader defers a late request; see journal/bugs/late-commit-succeeds.md.",
      withExceptions = AssertionError.class)
  void lateCommitFailsUnderALyingLeader() throws ReflectiveOperationException {
    startNetwork(-8_000);
    Instant deadline = getTimeIn(3_000);
    TransferReceipt reservation = createReservation(deadline);
    pauseOtherRegionsAround(deadline);
    Object table =
        ReviewScenario.readField(
            requireNonNull(simulation.findLeader(homeId)).getReplica(),
            "ordering",
            "requests",
            "table");
    Method getAll = table.getClass().getDeclaredMethod("getAll");
    getAll.setAccessible(true);

    CompletableFuture<Outcome> commit = getHomeBank().commitReservation(createId(), reservation, 1);
    simulation.runFor(Duration.ofMillis(100));
    for (Object pending : (Collection<?>) getAll.invoke(table)) {
      ReviewScenario.getAccessibleField(pending, "deadlineReleaseNanos").setLong(pending, 0);
    }

    assertFailsAfterResumption(commit);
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

  @Test
  @ExpectedToFail(value = SLOW_NETWORK_TIME, withExceptions = AssertionError.class)
  void lateCommitAmongPaymentsFailsAtASlowHomeWhileARegionIsDown() {
    startNetwork(-30_000);

    assertNotPaid(submitCommitAmongPayments(createReservationAndStopARegion()).getFirst());
  }

  @Test
  @ExpectedToFail(value = SLOW_NETWORK_TIME, withExceptions = AssertionError.class)
  void lateCommitFailsAtASlowHomeThatRestartedWhileARegionIsDown() {
    startNetwork(-30_000);
    simulation.getReplicas(1).forEach(SimulatedReplica::kill);
    // Snapshots prune the batch that the failed region imported last.
    for (int count = 0; count < 40; count++) {
      awaitReceipt(getHomeBank().submit(createPayment(getHomeBankId(), PAYER)));
      simulation.runFor(Duration.ofSeconds(2));
    }
    simulation.getReplicas(homeId).forEach(SimulatedReplica::kill);
    simulation.getReplicas(homeId).forEach(SimulatedReplica::start);
    simulation.runFor(Duration.ofSeconds(15));
    awaitReceipt(getHomeBank().submit(createPayment(getHomeBankId(), PAYER)));
    TransferReceipt reservation = createReservation(getTimeIn(3_000));
    simulation.runFor(Duration.ofSeconds(6));

    assertNotPaid(getHomeBank().commitReservation(createId(), reservation, 1));
  }

  /** Returns 3 s after the deadline. */
  private TransferReceipt createReservationAndStopARegion() {
    TransferReceipt reservation = createReservation(getTimeIn(3_000));
    simulation.getReplicas(1).forEach(SimulatedReplica::kill);
    simulation.runFor(Duration.ofSeconds(6));
    return reservation;
  }

  /** Returns the commit's outcome, and then those of payments that share its request. */
  private List<CompletableFuture<Outcome>> submitCommitAmongPayments(TransferReceipt reservation) {
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    for (int count = 0; count < 20; count++) {
      if (count == 10) {
        outcomes.addFirst(getHomeBank().commitReservation(createId(), reservation, 1));
      }
      outcomes.add(getHomeBank().submit(createPayment(getHomeBankId(), PAYER)));
    }
    return outcomes;
  }

  private void assertNotPaid(CompletableFuture<Outcome> commit) {
    assertThat(
            await(commit) instanceof Outcome.Saved saved
                && saved.receipt().getResult() == ResultCode.OK)
        .as("the late commit is paid")
        .isFalse();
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
        new Group.Leg(getAccount(getHomeBankId()), getAccount(PAYER), 1, "EUR", NO_REFERENCE);
    return getHomeBank().submitGroup(getHomeBank().proposeGroup(createId(), List.of(leg), expiry));
  }

  private TransferReceipt createReservation(Instant deadline) {
    BankClient payer = simulation.getBanks().getClient(PAYER);
    TransferReceipt receipt =
        awaitReceipt(payer.createReservation(createPayment(PAYER, getHomeBankId()), deadline));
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
