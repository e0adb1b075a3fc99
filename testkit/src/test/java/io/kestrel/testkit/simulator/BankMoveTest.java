package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.BankClient;
import io.kestrel.client.Outcome;
import io.kestrel.client.Signer;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.core.api.call.LedgerLookups;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The simulation's checkers verify every receipt, and that no ID has two entries. */
class BankMoveTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration MAX_PAUSE = Duration.ofSeconds(5);
  private static final int FIRST_HOME = 1;
  private static final int BANK = SimulatedBanks.getFirstBankId(FIRST_HOME);

  private Simulation simulation = new Simulation(SimulationSettings.create(1, 4, 4, 4)).start();
  private SimulatedBanks banks = simulation.getBanks();

  @Test
  void movesBackAndForthUnderLoadWithAShortPause() {
    banks.startTraffic(100);
    for (int clusterId : List.of(2, 1, 0, 2, 0, 1)) {
      Transfer earlier = banks.createTransfer(BANK);
      long position = awaitReceipt(banks.submit(BANK, earlier), MAX_PAUSE).getPosition();
      moveBank(clusterId);

      assertThat(awaitReceipt(banks.submitNew(BANK), MAX_PAUSE).getEntry().origin().clusterId())
          .isEqualTo(clusterId);
      assertThat(awaitReceipt(banks.submit(BANK, earlier), MAX_PAUSE).getPosition())
          .isEqualTo(position);
      assertThat(
              simulation
                  .await(
                      "the look-up",
                      banks.getClient(BANK).findEntries(List.of(earlier.id())),
                      MAX_PAUSE)
                  .value())
          .containsKey(earlier.id());
    }

    simulation.finish(TIMEOUT);
    assertThat(banks.getSubmissions())
        .noneMatch(submission -> submission.outcome().join() instanceof Outcome.Refused);
  }

  @Test
  void dropsARequestThatExecutesAfterItsBankHasMovedAwayAndBack() {
    awaitReceipt(banks.submitNew(BANK), TIMEOUT);
    String region = simulation.getRegions().get(FIRST_HOME);
    Cancellable partition =
        simulation
            .getLinks()
            .cutLinks((from, to) -> from.region().equals(region) != to.region().equals(region));
    Transfer repeated = banks.createTransfer(BANK);
    CompletableFuture<Outcome> first = banks.submit(BANK, repeated);
    CompletableFuture<Outcome> unrepeated = banks.submitNew(BANK);
    simulation.runFor(Duration.ofSeconds(1));
    moveBank(2);
    simulation.runFor(Duration.ofSeconds(1));
    long position = awaitReceipt(banks.submitThrough(openBank(2), repeated), TIMEOUT).getPosition();
    moveBank(FIRST_HOME);

    partition.cancel();

    assertThat(awaitReceipt(first, TIMEOUT).getPosition()).isEqualTo(position);
    assertThat(awaitReceipt(unrepeated, TIMEOUT).getPosition()).isGreaterThan(position);
    simulation.finish(TIMEOUT);
  }

  @Test
  void clientsFollowABankOutOfARegionThatIsDown() {
    simulation.getReplicas(FIRST_HOME).forEach(SimulatedReplica::kill);
    moveBank(2);
    simulation.runFor(MAX_PAUSE);

    for (BankClient client : List.of(banks.getClient(BANK), openBank(FIRST_HOME))) {
      TransferReceipt receipt =
          awaitReceipt(banks.submitThrough(client, banks.createTransfer(BANK)), TIMEOUT);
      assertThat(receipt.getEntry().origin().clusterId()).isEqualTo(2);
    }
    awaitReceipt(banks.submitThrough(openBank(FIRST_HOME), banks.createTransfer(BANK)), TIMEOUT);
  }

  @Test
  void idleClientWaitsForItsFirstHandshakesWithTheNewHome() {
    BankClient bank = openBank(FIRST_HOME);
    assertSavedAt(FIRST_HOME, banks.submitThrough(bank, banks.createTransfer(BANK)));
    moveBank(2);
    simulation.runFor(Duration.ofSeconds(20));
    Set<Host> replicaHosts = listReplicaHosts();
    String newHome = simulation.getRegions().get(2);
    Cancellable slowHandshakes =
        simulation
            .getLinks()
            .cutLinks((from, to) -> !replicaHosts.contains(from) && to.region().equals(newHome));

    CompletableFuture<Outcome> outcome = banks.submitThrough(bank, banks.createTransfer(BANK));
    simulation.runFor(Duration.ofSeconds(5));
    slowHandshakes.cancel();

    assertSavedAt(2, outcome);
  }

  @Test
  void refusesTemporarilyUntilTheNewHomeHasExecutedTheMove() {
    awaitReceipt(banks.submitNew(BANK), TIMEOUT);
    Cancellable partition = isolateReplicas(2);
    moveBank(2);
    simulation.runFor(Duration.ofMillis(500));
    Transfer transfer = banks.createTransfer(BANK);

    assertTemporaryRefusal(banks.submit(BANK, transfer));

    partition.cancel();
    simulation.runFor(Duration.ofSeconds(15));
    assertSavedAt(2, banks.submit(BANK, transfer));
    simulation.finish(TIMEOUT);
  }

  @Test
  void refusesANewClientTemporarilyUntilTheNewHomeHasExecutedTheMove() {
    isolateReplicas(2);
    moveBank(2);
    simulation.runFor(Duration.ofSeconds(5));

    assertTemporaryRefusal(openBank(2).submit(banks.createTransfer(BANK)));
  }

  @Test
  void refusesANewClientTemporarilyBeforeTheNewHomeNoticesItsPartition() {
    isolateReplicas(2);
    moveBank(2);

    assertTemporaryRefusal(openBank(2).submit(banks.createTransfer(BANK)));
  }

  @Test
  void refusesAnExpiredRequestOfABankThatHasUsedTwoHomes() {
    BankClient bank = openBank(FIRST_HOME);
    assertSavedAt(FIRST_HOME, banks.submitThrough(bank, banks.createTransfer(BANK)));
    moveBank(2);
    simulation.runFor(MAX_PAUSE);
    assertSavedAt(2, banks.submitThrough(bank, banks.createTransfer(BANK)));
    Set<Host> replicaHosts = listReplicaHosts();
    Cancellable partition =
        simulation
            .getLinks()
            .cutLinks((from, to) -> replicaHosts.contains(from) != replicaHosts.contains(to));
    CompletableFuture<Outcome> outcome = banks.submitThrough(bank, banks.createTransfer(BANK));
    simulation.runFor(Duration.ofSeconds(15));

    partition.cancel();

    assertThat(simulation.await("the outcome", outcome, TIMEOUT))
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            refused -> assertThat(refused.code()).isEqualTo(ErrorCode.EXPIRED));
    simulation.finish(TIMEOUT);
  }

  @Test
  void readsOfAMovedBankStayCurrentWhileItsFormerHomeIsCutOff() {
    BankClient bank = openBank(FIRST_HOME);
    moveBank(2);
    simulation.runFor(MAX_PAUSE);
    assertSavedAt(2, banks.submitThrough(bank, banks.createTransfer(BANK)));
    isolateReplicas(FIRST_HOME);
    simulation.runFor(Duration.ofSeconds(10));
    long position =
        awaitReceipt(banks.submitThrough(openBank(2), banks.createTransfer(BANK)), TIMEOUT)
            .getPosition();

    var entries = simulation.await("the entry", bank.getEntry(position), MAX_PAUSE);

    assertThat(entries.freshness().isStale()).isFalse();
  }

  @Test
  void followsAMoveDuringWhichTheSignerFailed() {
    FailingSigner signer = new FailingSigner(simulation, BANK);
    BankClient bank = simulation.openConnection("client", FIRST_HOME).openBank(BANK, 0, signer);
    simulation.await("a read", bank.getLedgerHead(), TIMEOUT);
    signer.isFailing = true;
    moveBank(2);
    simulation.runFor(Duration.ofSeconds(3));
    signer.isFailing = false;
    Transfer transfer = banks.createTransfer(BANK);
    banks.recordSigned(transfer);

    assertSavedAt(2, bank.submit(transfer));
  }

  @Test
  void followsAMoveBackFromAHomeThatHasExecutedNeitherMove() {
    awaitReceipt(banks.submitNew(BANK), TIMEOUT);
    isolateReplicas(2);
    moveBank(2);
    simulation.runFor(Duration.ofMillis(500));
    Transfer transfer = banks.createTransfer(BANK);
    assertTemporaryRefusal(banks.submit(BANK, transfer));

    moveBank(FIRST_HOME);
    simulation.runFor(Duration.ofMillis(500));

    assertSavedAt(FIRST_HOME, banks.submit(BANK, transfer));
  }

  @Test
  void retiredHomeReportsItsBanksAsMoved() {
    int otherBankId = SimulatedBanks.getFirstBankId(0);
    assertThat(
            simulation.await(
                "the retirement", simulation.getOperator().retireRegion(FIRST_HOME, 2), TIMEOUT))
        .isEqualTo(ResultCode.OK);
    simulation.runFor(Duration.ofSeconds(1));
    Ledger ledger = simulation.getNewestLedger();

    // A client repeats a call after a temporary failure, at the successor once it knows that.
    assertThat(LedgerLookups.findWrongRegion(ledger, BANK, FIRST_HOME))
        .matches(failure -> !Failures.isPermanent(failure));
    assertThat(LedgerLookups.findWrongRegion(ledger, otherBankId, 2))
        .matches(Failures::isPermanent);
  }

  @Test
  void refusesTemporarilyUntilTheSuccessorHasExecutedTheRetirement() {
    // A majority must remain without the retired region and its isolated successor.
    simulation = new Simulation(SimulationSettings.create(1, 4, 4, 4, 4)).start();
    banks = simulation.getBanks();
    awaitReceipt(banks.submitNew(BANK), TIMEOUT);
    Cancellable partition = isolateReplicas(2);
    assertThat(
            simulation.await(
                "the retirement", simulation.getOperator().retireRegion(FIRST_HOME, 2), TIMEOUT))
        .isEqualTo(ResultCode.OK);

    simulation.runFor(Duration.ofMillis(500));
    List<CompletableFuture<Outcome>> submissions = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      submissions.add(banks.submitNew(BANK));
      simulation.runFor(Duration.ofMillis(500));
    }
    submissions.forEach(this::assertTemporaryRefusal);

    partition.cancel();
    simulation.runFor(Duration.ofSeconds(15));
    assertSavedAt(2, banks.submitNew(BANK));
  }

  /** Cuts the links between {@code clusterId} and all other replicas. Clients still reach it. */
  private Cancellable isolateReplicas(int clusterId) {
    String region = simulation.getRegions().get(clusterId);
    Set<Host> replicaHosts = listReplicaHosts();
    Cancellable partition =
        simulation
            .getLinks()
            .cutLinks(
                (from, to) ->
                    replicaHosts.contains(from)
                        && replicaHosts.contains(to)
                        && from.region().equals(region) != to.region().equals(region));
    simulation.runFor(Duration.ofSeconds(1));
    return partition;
  }

  private Set<Host> listReplicaHosts() {
    return IntStream.range(0, simulation.getRegions().size())
        .mapToObj(simulation::getReplicas)
        .flatMap(List::stream)
        .map(SimulatedReplica::getHost)
        .collect(Collectors.toSet());
  }

  private void assertTemporaryRefusal(CompletableFuture<Outcome> submission) {
    assertThat(simulation.await("the refusal", submission, MAX_PAUSE))
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            refused -> assertThat(refused.code()).isIn(ErrorCode.BEHIND, ErrorCode.NOT_ORDERED));
  }

  private void assertSavedAt(int clusterId, CompletableFuture<Outcome> submission) {
    assertThat(awaitReceipt(submission, MAX_PAUSE).getEntry().origin().clusterId())
        .isEqualTo(clusterId);
  }

  private BankClient openBank(int clusterId) {
    return simulation
        .openConnection("client-" + simulation.getEvents().getNowNanos(), clusterId)
        .openBank(
            BANK,
            0,
            Signer.create(FastSignatureScheme.INSTANCE, simulation.getKeys().getBankKey(BANK)));
  }

  private void moveBank(int clusterId) {
    assertThat(
            simulation.await(
                "the move", simulation.getOperator().moveBank(BANK, clusterId), TIMEOUT))
        .isEqualTo(ResultCode.OK);
  }

  /** The background traffic may repeat an ID with another amount, and win. */
  private TransferReceipt awaitReceipt(CompletableFuture<Outcome> submission, Duration timeout) {
    return switch (simulation.await("the outcome", submission, timeout)) {
      case Outcome.Saved saved -> saved.receipt();
      case Outcome.Conflict conflict -> conflict.receipt();
      case Outcome other -> throw new AssertionError("outcome=" + other + ", expected a receipt");
    };
  }
}
