package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.BankClient;
import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.protocol.transfer.Transfer;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every operation of the SDK that records an entry ends on time, with a true outcome. */
class CallLifecycleTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration CALL_TIME_LIMIT = CALL_TIMEOUT.plusMillis(500);
  private static final int HOME_ID = 1;
  private static final int BANK_ID = SimulatedBanks.getFirstBankId(HOME_ID);
  private static final int OTHER_BANK_ID = SimulatedBanks.getFirstBankId(0);
  private static final UUID ID = new UUID(7, 0);
  private static final byte[] NO_REFERENCE = new byte[0];

  /** Each is named after its method of {@link BankClient}. */
  enum Operation {
    SUBMIT,
    RESUBMIT,
    SUBMIT_WHILE,
    SUBMIT_AFTER_READS,
    CANCEL_TRANSFER,
    CREATE_RESERVATION,
    COMMIT_RESERVATION,
    REJECT_RESERVATION,
    SUBMIT_GROUP,
    RETURN_TRANSFER
  }

  private final Simulation simulation = new Simulation(SimulationSettings.create(1, 4, 4)).start();
  private final Instant expiry =
      Instant.ofEpochMilli(SimulatedProcess.START_MILLIS).plusSeconds(120);
  private final TransferReceipt reservation;
  private final long originalPosition;
  private final FailingSigner signer = new FailingSigner(simulation, BANK_ID);
  private int connectionCount;

  CallLifecycleTest() {
    new SettlementTraffic(simulation, new SettlementChecker()).openAccounts();
    BankClient otherBank = simulation.getBanks().getClient(OTHER_BANK_ID);
    Transfer credit = createPayment(new UUID(8, 0), OTHER_BANK_ID, BANK_ID, 100);
    originalPosition = assertSaved(otherBank.submit(credit)).getPosition();
    reservation = assertSaved(otherBank.createReservation(credit.withId(new UUID(8, 1)), expiry));
    simulation.getBanks().recordSigned(Transfer.createCancellation(ID, null));
    // A later return has one more read than the first.
    assertSaved(startOperation(Operation.RETURN_TRANSFER, openBank(), new UUID(8, 2)));
  }

  @Test
  void listsEveryMethodThatGivesAnOutcome() {
    Stream<String> methodNames =
        Arrays.stream(BankClient.class.getMethods())
            .filter(
                method ->
                    method.getGenericReturnType() instanceof ParameterizedType type
                        && type.getActualTypeArguments()[0].equals(Outcome.class))
            .map(Method::getName)
            .map(name -> name.replaceAll("([A-Z])", "_$1").toUpperCase(Locale.ROOT));

    assertThat(methodNames)
        .hasSameElementsAs(Arrays.stream(Operation.values()).map(Operation::name).toList());
  }

  @ParameterizedTest
  @EnumSource
  void isRefusedAtOnceWithoutAQuorum(Operation operation) {
    BankClient bank = openBank();
    simulation.getReplicas(HOME_ID).forEach(SimulatedReplica::kill);
    simulation.runFor(Duration.ofSeconds(10));

    BankClient client = operation == Operation.RESUBMIT ? bank.withTimeout(CALL_TIMEOUT) : bank;
    assertUnsent(operation, startOperation(operation, client, ID));

    simulation.getReplicas(HOME_ID).forEach(SimulatedReplica::start);
    assertNeverRecorded(List.of(ID));
  }

  @ParameterizedTest
  @EnumSource
  void concurrentCallsEndAtTheirDeadline(Operation operation) {
    setHomePaused(true);
    BankClient bank = openBank().withTimeout(CALL_TIMEOUT);
    List<UUID> ids = IntStream.range(0, 4).mapToObj(index -> new UUID(7, index)).toList();
    List<CompletableFuture<Outcome>> calls =
        ids.stream().map(id -> startOperation(operation, bank, id)).toList();

    simulation.runFor(CALL_TIME_LIMIT);

    assertThat(calls).allMatch(CompletableFuture::isDone);
    calls.forEach(call -> assertUnsent(operation, call));
    setHomePaused(false);
    assertNeverRecorded(ids);
  }

  @ParameterizedTest
  @EnumSource
  void idIsNotRefusedWhileAnEarlierCallWaits(Operation operation) {
    setHomePaused(true);
    BankClient bank = openBank();
    CompletableFuture<Outcome> first = startOperation(operation, bank, ID);

    Outcome retry = await(startOperation(Operation.SUBMIT, bank.withTimeout(CALL_TIMEOUT), ID));

    assertThat(retry).isInstanceOf(Outcome.Unknown.class);
    setHomePaused(false);
    assertSaved(first);
  }

  @ParameterizedTest
  @EnumSource
  void cancelledFutureDoesNotStopTheCall(Operation operation) {
    BankClient bank = openBank();

    startOperation(operation, bank, ID).cancel(false);
    simulation.runFor(Duration.ofSeconds(3));

    TransferReceipt entry = await(bank.findTransfer(ID)).value().orElseThrow();
    assertThat(assertSaved(startOperation(operation, bank, ID)).getPosition())
        .isEqualTo(entry.getPosition());
  }

  @ParameterizedTest
  @EnumSource
  void succeedsAfterAFailureOfTheSigner(Operation operation) {
    BankClient bank = openBank();
    await(bank.getLedgerHead());
    signer.isFailing = true;

    assertUnsent(operation, startOperation(operation, bank.withTimeout(CALL_TIMEOUT), ID));

    signer.isFailing = false;
    assertNeverRecorded(List.of(ID));
    assertSaved(startOperation(operation, bank, ID));
  }

  private CompletableFuture<Outcome> startOperation(Operation operation, BankClient bank, UUID id) {
    Transfer payment = createPayment(id, BANK_ID, OTHER_BANK_ID, 1);
    Group.Leg leg =
        new Group.Leg(payment.payerAccount(), payment.payeeAccount(), 1, "EUR", NO_REFERENCE);
    return switch (operation) {
      case SUBMIT -> bank.submit(payment);
      case SUBMIT_WHILE -> bank.submitWhile(payment, () -> true);
      case RESUBMIT -> bank.resubmit(payment);
      case SUBMIT_AFTER_READS ->
          bank.submitAfterReads(
              List.of(id),
              client -> client.findTransfer(id).thenCompose(_ -> client.submit(payment)));
      case CANCEL_TRANSFER -> bank.cancelTransfer(payment);
      case CREATE_RESERVATION -> bank.createReservation(payment, expiry);
      case COMMIT_RESERVATION -> bank.commitReservation(id, reservation, 1);
      case REJECT_RESERVATION -> bank.rejectReservation(id, reservation);
      case SUBMIT_GROUP -> bank.submitGroup(bank.proposeGroup(id, List.of(leg, leg), expiry));
      case RETURN_TRANSFER -> bank.returnTransfer(id, originalPosition, 1, NO_REFERENCE);
    };
  }

  private BankClient openBank() {
    return simulation
        .openConnection("client-" + ++connectionCount, HOME_ID)
        .openBank(BANK_ID, 0, signer);
  }

  private void setHomePaused(boolean isPaused) {
    simulation.getReplicas(HOME_ID).forEach(replica -> replica.setPaused(isPaused));
  }

  private void assertUnsent(Operation operation, CompletableFuture<Outcome> call) {
    assertThat(simulation.await("the outcome", call, CALL_TIME_LIMIT))
        .isInstanceOf(
            operation == Operation.RESUBMIT ? Outcome.Unknown.class : Outcome.Refused.class);
  }

  private void assertNeverRecorded(List<UUID> ids) {
    simulation.runFor(Duration.ofSeconds(10));
    Verified<Map<UUID, TransferReceipt>> entries = await(openBank().findEntries(ids));
    assertThat(entries.freshness().isStale()).isFalse();
    assertThat(entries.value()).isEmpty();
  }

  private TransferReceipt assertSaved(CompletableFuture<Outcome> call) {
    Outcome outcome = await(call);
    assertThat(outcome).isInstanceOf(Outcome.Saved.class);
    simulation.runUntilVotersAreCurrent(TIMEOUT);
    return ((Outcome.Saved) outcome).receipt();
  }

  private <T> T await(CompletableFuture<T> call) {
    return simulation.await("the call's end", call, TIMEOUT);
  }

  private static Transfer createPayment(UUID id, int payerId, int payeeId, long amount) {
    return new Transfer(
        id,
        SettlementTraffic.getAccount(payerId, 0),
        SettlementTraffic.getAccount(payeeId, 0),
        amount,
        "EUR",
        NO_REFERENCE);
  }
}
