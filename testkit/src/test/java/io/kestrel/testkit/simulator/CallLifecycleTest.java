package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.AccountStatement;
import io.kestrel.client.BankClient;
import io.kestrel.client.Contacts;
import io.kestrel.client.Feed;
import io.kestrel.client.GroupProposal;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Outcome;
import io.kestrel.client.PaymentKeys;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Transfer;
import java.lang.reflect.ParameterizedType;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every operation of a bank in the SDK ends on time, with a true outcome. */
class CallLifecycleTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration CALL_TIME_LIMIT = CALL_TIMEOUT.plusMillis(500);
  private static final int HOME_ID = 1;
  private static final int BANK_ID = SimulatedBanks.getFirstBankId(HOME_ID);
  private static final int OTHER_BANK_ID = SimulatedBanks.getFirstBankId(0);
  private static final long ACCOUNT = SettlementTraffic.getAccount(BANK_ID, 0);
  private static final UUID ID = new UUID(7, 0);
  private static final byte[] NO_REFERENCE = new byte[0];

  /** Each is named after its method of {@link BankClient}. An overload adds _BY_ and a suffix. */
  enum Operation {
    SUBMIT,
    RESUBMIT,
    SUBMIT_WHILE,
    SUBMIT_WITH_SPELLINGS,
    SUBMIT_AFTER_READS,
    CANCEL_TRANSFER,
    CANCEL_TRANSFER_BY_ID,
    CANCEL_TRANSFER_BY_KEYS,
    CREATE_RESERVATION,
    COMMIT_RESERVATION,
    REJECT_RESERVATION,
    SUBMIT_GROUP,
    RETURN_TRANSFER,
    RETURN_TRANSFER_BY_RECOVERY_COUNT
  }

  /** The methods of {@link BankClient} and {@link Feed} that give no outcome, named likewise. */
  enum Query {
    CHECK_POSITION,
    CHECK_WRITABLE,
    EXPORT_COMPACT_RECEIPT,
    EXPORT_RECEIPT,
    FIND_CREDIT,
    FIND_ENTRIES,
    FIND_ENTRIES_IN_REGION,
    FIND_INCOMING_PAYMENT,
    FIND_NEXT_INCOMING_PAYMENT,
    FIND_OUTCOMES,
    FIND_TRANSFER,
    FIND_TRANSFERS,
    GET_BALANCE,
    GET_CHECKPOINT,
    GET_CLOSED_DAY,
    GET_CONFIGURATION_PROOFS,
    GET_CONTACTS,
    GET_DAY_STATEMENT,
    GET_DIRECTORY,
    GET_DRAINED_LEDGER_HEAD,
    REFRESH_LEDGER,
    GET_ENTRIES,
    GET_ENTRY,
    GET_GROUP_STATUS,
    GET_IDENTITY,
    GET_LEDGER_HEAD,
    GET_PREVIOUS_STATEMENT,
    GET_RESERVATION,
    GET_RESERVATION_BY_RECOVERY_COUNT,
    GET_RESERVATION_STATUS,
    GET_RETURN_STATUS,
    GET_SETTLED_TRANSFER,
    GET_STATEMENT,
    MIGRATE_BANK,
    SET_DEFAULT_KEY_POLICY,
    READ_ACROSS_GAPS,
    READ_AVAILABLE,
    READ_NEXT,
    READ_NEXT_BY_TIMEOUT,
    RESTORE_ADDED_IDS,
    SIGN_GROUP,
    VERIFY_PREFIX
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
  void listsEveryMethodThatReturnsAFuture() {
    Map<Boolean, List<String>> namesByHasOutcome =
        Stream.of(BankClient.class, Feed.class)
            .flatMap(type -> Arrays.stream(type.getMethods()))
            .filter(method -> method.getReturnType().equals(CompletableFuture.class))
            .collect(
                Collectors.partitioningBy(
                    method ->
                        method.getGenericReturnType() instanceof ParameterizedType type
                            && type.getActualTypeArguments()[0].equals(Outcome.class),
                    Collectors.mapping(
                        method ->
                            method.getName().replaceAll("([A-Z])", "_$1").toUpperCase(Locale.ROOT),
                        Collectors.toList())));

    assertThat(namesByHasOutcome.get(true))
        .containsExactlyInAnyOrderElementsOf(listMethodNames(Operation.values()));
    assertThat(namesByHasOutcome.get(false))
        .containsExactlyInAnyOrderElementsOf(listMethodNames(Query.values()));
  }

  private static List<String> listMethodNames(Enum<?>[] constants) {
    return Arrays.stream(constants).map(value -> value.name().replaceAll("_BY_.*", "")).toList();
  }

  @ParameterizedTest
  @EnumSource
  void queryEndsOnTimeUnderEachFaultAndIsAnsweredAfterIt(Query query) {
    BankClient bank = openBank();
    BankClient timedBank = bank.withTimeout(CALL_TIMEOUT);
    AccountStatement statement = await(bank.getStatement(ACCOUNT, Long.MAX_VALUE, 1)).value();
    Function<BankClient, CompletableFuture<?>> start =
        client -> startQuery(query, client, statement);

    simulation.getReplicas().forEach(replica -> replica.setPaused(true));
    assertEndOnTime(List.of(start.apply(timedBank), start.apply(timedBank)));
    simulation.getReplicas().forEach(replica -> replica.setPaused(false));
    simulation.runFor(Duration.ofSeconds(5));
    assertAnswered(query, start.apply(bank));

    CompletableFuture<?> cancelled = start.apply(bank);
    CompletableFuture<?> concurrent = start.apply(bank);
    cancelled.cancel(false);
    assertAnswered(query, concurrent);

    signer.isFailing = true;
    BankClient newBank = openBank();
    assertEndOnTime(List.of(start.apply(newBank.withTimeout(CALL_TIMEOUT))));
    signer.isFailing = false;
    if (query == Query.CHECK_WRITABLE) {
      // It does not wait for the connection's next authentication.
      simulation.runFor(Duration.ofSeconds(2));
    }
    assertAnswered(query, start.apply(newBank));
  }

  private void assertEndOnTime(List<CompletableFuture<?>> calls) {
    simulation.runFor(CALL_TIME_LIMIT);
    for (CompletableFuture<?> call : calls) {
      assertThat(call).isDone();
      if (call.isCompletedExceptionally()) {
        assertThat(call.exceptionNow()).isInstanceOf(KestrelException.class);
      }
    }
  }

  /** The simulation's first day is still open. */
  private void assertAnswered(Query query, CompletableFuture<?> call) {
    if (query == Query.GET_CLOSED_DAY || query == Query.GET_DAY_STATEMENT) {
      assertThatThrownBy(() -> await(call)).hasMessageContaining("DAY_NOT_CLOSED");
    } else {
      await(call);
    }
  }

  private CompletableFuture<?> startQuery(
      Query query, BankClient bank, AccountStatement statement) {
    LocalDate date = LocalDate.ofInstant(expiry, ZoneOffset.UTC);
    long position = reservation.getPosition();
    Checkpoint checkpoint = reservation.getCheckpoint();
    return switch (query) {
      case CHECK_POSITION -> bank.checkPosition(position, 0);
      case CHECK_WRITABLE -> bank.checkWritable();
      case EXPORT_COMPACT_RECEIPT -> bank.exportCompactReceipt(reservation);
      case EXPORT_RECEIPT -> bank.exportReceipt(reservation);
      case FIND_ENTRIES -> bank.findEntries(List.of(ID));
      case FIND_ENTRIES_IN_REGION -> bank.findEntriesInRegion(List.of(ID));
      case FIND_CREDIT -> bank.findCredit(OTHER_BANK_ID, reservation.getTransfer().id());
      case FIND_INCOMING_PAYMENT -> bank.findIncomingPayment(OTHER_BANK_ID, ID);
      case FIND_NEXT_INCOMING_PAYMENT -> bank.findNextIncomingPayment(0, ID);
      case FIND_OUTCOMES -> bank.findOutcomes(List.of(ID));
      case FIND_TRANSFER -> bank.findTransfer(ID);
      case FIND_TRANSFERS -> bank.findTransfers(List.of(ID));
      case GET_BALANCE -> bank.getBalance(ACCOUNT);
      case GET_CHECKPOINT -> bank.getCheckpoint();
      case GET_CLOSED_DAY -> bank.getClosedDay(date);
      case GET_CONFIGURATION_PROOFS ->
          bank.getConfigurationProofs(simulation.getNewestLedger().getConfiguration(HOME_ID), 0);
      case GET_DAY_STATEMENT -> bank.getDayStatement(ACCOUNT, date, 0, 1);
      case GET_CONTACTS -> bank.getContacts(Contacts.EMPTY);
      case GET_DIRECTORY -> bank.getDirectory();
      case GET_DRAINED_LEDGER_HEAD -> bank.getDrainedLedgerHead();
      case REFRESH_LEDGER -> bank.refreshLedger();
      case GET_ENTRIES -> bank.getEntries(position, 1);
      case GET_ENTRY -> bank.getEntry(position);
      case GET_GROUP_STATUS -> bank.getGroupStatus(proposeGroup(bank, ID));
      case GET_IDENTITY -> bank.getIdentity();
      case GET_LEDGER_HEAD -> bank.getLedgerHead();
      case GET_PREVIOUS_STATEMENT -> bank.getPreviousStatement(statement, 1);
      case GET_RESERVATION -> bank.getReservation(position);
      case GET_RESERVATION_BY_RECOVERY_COUNT -> bank.getReservation(position, 0);
      case GET_RESERVATION_STATUS -> bank.getReservationStatus(position);
      case GET_RETURN_STATUS -> bank.getReturnStatus(originalPosition);
      case GET_SETTLED_TRANSFER -> bank.getSettledTransfer(originalPosition, 0);
      case GET_STATEMENT -> bank.getStatement(ACCOUNT, Long.MAX_VALUE, 1);
      case MIGRATE_BANK -> bank.migrateBank(KeyPolicy.UETR_AND_TX_ID);
      case SET_DEFAULT_KEY_POLICY -> bank.setDefaultKeyPolicy(KeyPolicy.UETR_AND_TX_ID);
      case READ_ACROSS_GAPS -> readFeed(bank, Feed::readAcrossGaps);
      case READ_AVAILABLE -> readFeed(bank, Feed::readAvailable);
      case READ_NEXT -> readFeed(bank, Feed::readNext);
      case READ_NEXT_BY_TIMEOUT -> readFeed(bank, feed -> feed.readNext(bank.getTimeout()));
      case RESTORE_ADDED_IDS -> bank.restoreAddedIds();
      case SIGN_GROUP ->
          bank.signGroup(
              new GroupProposal(
                  simulation.getGenesis().getNetworkId(),
                  OTHER_BANK_ID,
                  ID,
                  proposeGroup(bank, ID).group()));
      case VERIFY_PREFIX -> bank.verifyPrefix(new TreeHead(checkpoint.size(), checkpoint.root()));
    };
  }

  /** A connection has one feed per bank, so each read gets its own connection. */
  private CompletableFuture<?> readFeed(
      BankClient bank, Function<Feed, CompletableFuture<?>> read) {
    return read.apply(openBank().withTimeout(bank.getTimeout()).openFeed(0));
  }

  private GroupProposal proposeGroup(BankClient bank, UUID id) {
    Group.Leg leg =
        new Group.Leg(
            ACCOUNT, SettlementTraffic.getAccount(OTHER_BANK_ID, 0), 1, "EUR", NO_REFERENCE);
    return bank.proposeGroup(id, List.of(leg, leg), expiry);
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
    return switch (operation) {
      case SUBMIT -> bank.submit(payment);
      case SUBMIT_WHILE -> bank.submitWhile(payment, () -> true);
      case SUBMIT_WITH_SPELLINGS -> bank.submitWithSpellings(payment, null);
      case RESUBMIT -> bank.resubmit(payment);
      case SUBMIT_AFTER_READS ->
          bank.submitAfterReads(
              List.of(id),
              client -> client.findTransfer(id).thenCompose(_ -> client.submit(payment)));
      case CANCEL_TRANSFER -> bank.cancelTransfer(payment);
      case CANCEL_TRANSFER_BY_ID -> bank.cancelTransfer(id);
      case CANCEL_TRANSFER_BY_KEYS -> bank.cancelTransfer(new PaymentKeys(id, null));
      case CREATE_RESERVATION -> bank.createReservation(payment, expiry);
      case COMMIT_RESERVATION -> bank.commitReservation(id, reservation, 1);
      case REJECT_RESERVATION -> bank.rejectReservation(id, reservation);
      case SUBMIT_GROUP -> bank.submitGroup(proposeGroup(bank, id));
      case RETURN_TRANSFER -> bank.returnTransfer(id, originalPosition, 1, NO_REFERENCE);
      case RETURN_TRANSFER_BY_RECOVERY_COUNT ->
          bank.returnTransfer(id, originalPosition, 1, NO_REFERENCE, 0);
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
