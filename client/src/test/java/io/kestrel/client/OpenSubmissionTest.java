package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.scripted.ScriptedReplica;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A submission that waits unsent never records an ID that has been refused meanwhile. */
class OpenSubmissionTest extends ScriptedTestBase {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final Transfer transfer = createTransfer(2);

  @TempDir private Path directory;

  @Test
  void doesNotRefuseARetryWithAShorterTimeout() {
    network = createNetwork(4);
    delaySessions(TIMEOUT);
    BankClient bank = openBank(createBuilder());

    CompletableFuture<Outcome> first = bank.submit(transfer);

    assertUnknown(bank.withTimeout(Duration.ofSeconds(1)).submit(transfer));
    assertSaved(first, TIMEOUT);
  }

  @Test
  void givesARetryItsReceiptWhileNewTransfersAreRefused() {
    BankClient bank =
        openBank(createBuilder().settings(ClientSettings.DEFAULT.withMaxOutstandingTransfers(2)));
    assertThat(bank.submit(transfer)).isNotDone();
    assertThat(bank.submit(createTransfer(2))).isNotDone();

    assertRefused(bank.submit(createTransfer(3)), ErrorCode.OVERLOADED, Duration.ZERO);
    assertSaved(bank.submit(transfer), TIMEOUT);
  }

  @Test
  void doesNotRefuseARetryAtTheLimitOfOutstandingTransfers() {
    BankClient bank =
        openBank(createBuilder().settings(ClientSettings.DEFAULT.withMaxOutstandingTransfers(1)));

    CompletableFuture<Outcome> first = bank.submit(transfer);

    assertUnknown(bank.submit(transfer));
    assertRefused(bank.submit(createTransfer(3)), ErrorCode.OVERLOADED, Duration.ZERO);
    assertSaved(first, TIMEOUT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotRefuseAnIdWhoseResubmissionWaits(boolean isOtherProcess) {
    BankClient bank = openActiveBank(openSharingConnection());
    BankClient other = isOtherProcess ? openActiveBank(openSharingConnection()) : bank;
    getHome().loseQuorum();
    scheduler.advance(TIMEOUT);
    CompletableFuture<Outcome> first = bank.resubmit(transfer);
    scheduler.advance(Duration.ofMillis(20));

    assertUnknown(other.withTimeout(TIMEOUT).submit(transfer));

    getHome().regainQuorum();
    assertSaved(first, TIMEOUT);
  }

  @Test
  void doesNotRefuseOnAProofOfAbsenceWhileAnEarlierRetryWaits() {
    RegionConnection connection = openConnection(createBuilder());
    BankClient bank = openActiveBank(connection);
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.overrideCalls(
          call ->
              call.hasSubmit()
                  ? ServerFrame.getDefaultInstance()
                  : call.hasFindTransfers() ? createFailure(ErrorCode.BEHIND) : null);
    }
    assertUnknown(bank.withTimeout(TIMEOUT).submit(transfer));
    scheduler.advance(ClientSettings.DEFAULT.requestLifetime());
    getHome().loseQuorum();
    scheduler.advance(TIMEOUT);
    CompletableFuture<Outcome> first = bank.submit(transfer);
    scheduler.advance(Duration.ofMillis(20));
    getHome().getVoters().forEach(voter -> voter.overrideCalls(call -> null));

    CompletableFuture<Outcome> second = bank.submit(transfer);
    scheduler.advance(Duration.ofMillis(20));
    getHome().regainQuorum();

    assertSaved(second, TIMEOUT);
    assertSaved(first, TIMEOUT);
  }

  @Test
  void doesNotSendAnIdThatAnotherProcessRefusedWhileItWaited() {
    network = createNetwork(4);
    delaySessions(TIMEOUT);
    BankClient bank = openBank(openSharingConnection(), BANK_ID);
    BankClient other = openBank(openSharingConnection(), BANK_ID);
    CompletableFuture<Outcome> first = bank.submit(transfer);
    CompletableFuture<Outcome> unrelated = bank.submit(createTransfer(3));

    assertRefused(
        other.withTimeout(Duration.ofSeconds(1)).submit(transfer),
        ErrorCode.DEADLINE_EXCEEDED,
        TIMEOUT);

    assertSaved(unrelated, TIMEOUT);
    assertUnknown(first);
    assertThat(isRecorded(transfer)).isFalse();
    assertSaved(openBank(openSharingConnection(), BANK_ID).submit(transfer), TIMEOUT.plus(TIMEOUT));
  }

  @Test
  void doesNotSendAnIdThatAnotherProcessRefusedDuringItsCallsRead() {
    network = createNetwork(4);
    delaySessions(TIMEOUT);
    BankClient bank = openBank(openSharingConnection(), BANK_ID);
    BankClient other = openBank(openSharingConnection(), BANK_ID);
    CompletableFuture<Outcome> first =
        bank.submitAfterReads(
            List.of(transfer.id()),
            client -> client.getLedgerHead().thenCompose(head -> client.submit(transfer)));

    assertRefused(
        other.withTimeout(Duration.ofSeconds(1)).submit(transfer),
        ErrorCode.DEADLINE_EXCEEDED,
        TIMEOUT);

    assertUnknown(first);
    assertThat(isRecorded(transfer)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runRepeatsItsRefusedIdUnlessAnotherProcessRefusedIt(boolean isRefusedElsewhere) {
    BankClient bank = openActiveBank(openSharingConnection());
    BankClient other = openActiveBank(openSharingConnection());
    getHome().loseQuorum();
    scheduler.advance(TIMEOUT);
    BankClient run = bank.beginRun();
    if (isRefusedElsewhere) {
      assertRefused(other.submit(transfer), ErrorCode.NO_QUORUM, TIMEOUT);
    }
    assertRefused(run.submit(transfer), ErrorCode.NO_QUORUM, TIMEOUT);
    assertRefused(run.submit(transfer), ErrorCode.NO_QUORUM, TIMEOUT);
    getHome().regainQuorum();
    scheduler.advance(TIMEOUT);

    assertThat(await(run.submit(transfer)))
        .isInstanceOf(isRefusedElsewhere ? Outcome.Unknown.class : Outcome.Saved.class);
    assertThat(isRecorded(transfer)).isEqualTo(!isRefusedElsewhere);
  }

  /** The bindings of a message's returns of one payment are such cancellations. */
  @Test
  void runRepeatsRefusedCancellationsThatShareAKey() {
    getHome().getVoters().forEach(ScriptedReplica::markBanksStartedMigrated);
    getHome().getVoters().forEach(ScriptedReplica::markBanksMigrated);
    BankClient run = openActiveBank(openSharingConnection()).beginRun();
    List<Transfer> cancellations =
        List.of(
            Transfer.createCancellation(new UUID(1, 1), transfer.id()),
            Transfer.createCancellation(new UUID(1, 2), transfer.id()));
    for (Transfer cancellation : cancellations) {
      assertRefused(run.submitWhile(cancellation, () -> false), ErrorCode.BEHIND, TIMEOUT);
    }

    assertSaved(run.submitWhile(cancellations.get(1), () -> true), TIMEOUT);
  }

  @Test
  void doesNotSendAnIdWhoseWaitNoOtherProcessCouldSee() throws IOException {
    network = createNetwork(4);
    delaySessions(TIMEOUT);
    BankClient bank = openBank(openSharingConnection(), BANK_ID);
    BankClient other = openBank(openSharingConnection(), BANK_ID);
    Path unwritableLog = Files.createDirectory(directory.resolve("client.state.sent"));
    CompletableFuture<Outcome> first = bank.submit(transfer);
    scheduler.advance(Duration.ofMillis(100));
    Files.delete(unwritableLog);

    assertRefused(
        other.withTimeout(Duration.ofSeconds(1)).submit(transfer),
        ErrorCode.DEADLINE_EXCEEDED,
        TIMEOUT);

    assertRefused(first, ErrorCode.STATE_NOT_SAVED, TIMEOUT);
    assertSaved(bank.submit(createTransfer(3)), TIMEOUT);
    assertThat(isRecorded(transfer)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void refusesConcurrentSubmissionsOfANewIdTogether(boolean hasStateFile, boolean isReadable) {
    BankClient bank =
        openActiveBank(hasStateFile ? openSharingConnection() : openConnection(createBuilder()));
    getHome().loseQuorum();
    if (!isReadable) {
      getHome().getVoters().forEach(ScriptedReplica::crash);
    }
    scheduler.advance(Duration.ofSeconds(10));

    for (CompletableFuture<Outcome> outcome :
        List.of(bank.submit(transfer), bank.submit(transfer), bank.submit(transfer))) {
      assertRefused(
          outcome,
          isReadable ? ErrorCode.NO_QUORUM : ErrorCode.UNREACHABLE,
          Duration.ofMillis(300));
    }
    List.of(bank.submit(transfer), bank.resubmit(transfer)).forEach(this::assertUnknown);
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void refusesConcurrentCallsOfANewIdTogether(boolean hasStateFile, boolean isReadable) {
    BankClient bank =
        openActiveBank(hasStateFile ? openSharingConnection() : openConnection(createBuilder()));
    getHome().loseQuorum();
    if (!isReadable) {
      getHome().getVoters().forEach(ScriptedReplica::crash);
    }
    scheduler.advance(Duration.ofSeconds(10));
    Function<BankClient, CompletableFuture<Outcome>> readForever =
        client -> new CompletableFuture<>();

    for (CompletableFuture<Outcome> outcome :
        List.of(
            bank.submitAfterReads(List.of(transfer.id()), readForever),
            bank.submitAfterReads(List.of(transfer.id()), readForever))) {
      assertRefused(
          outcome,
          isReadable ? ErrorCode.NO_QUORUM : ErrorCode.UNREACHABLE,
          Duration.ofMillis(500));
    }
  }

  @Test
  void refusesNewSubmissionsThatShareOnlySomeKeysTogether() {
    getHome().getVoters().forEach(ScriptedReplica::markBanksStartedMigrated);
    BankClient bank = openActiveBank(openSharingConnection());
    getHome().loseQuorum();
    scheduler.advance(Duration.ofSeconds(10));
    Transfer other = createTransfer(3);

    for (CompletableFuture<Outcome> outcome :
        List.of(
            bank.submit(transfer.withAlternateId(createTransfer(1).id())),
            bank.submit(transfer.withAlternateId(other.id())),
            bank.submit(other))) {
      assertRefused(outcome, ErrorCode.NO_QUORUM, Duration.ofMillis(300));
    }
  }

  @Test
  void refusesNoSubmissionThatIsLinkedByItsKeysToAResubmission() {
    getHome().getVoters().forEach(ScriptedReplica::markBanksStartedMigrated);
    BankClient bank = openActiveBank(openSharingConnection());
    getHome().loseQuorum();
    scheduler.advance(Duration.ofSeconds(10));
    Transfer other = createTransfer(3);

    CompletableFuture<Outcome> unlinked = bank.submit(transfer);
    CompletableFuture<Outcome> linked = bank.submit(transfer.withAlternateId(other.id()));
    CompletableFuture<Outcome> resubmission = bank.resubmit(other);
    scheduler.advance(Duration.ofSeconds(10));

    assertThat(List.of(unlinked, linked, resubmission)).noneMatch(CompletableFuture::isDone);
  }

  @Test
  void givesAnOutcomeAfterATransientFailureOfAReadOfItsCall() {
    BankClient bank = openActiveBank();
    assertSaved(bank.submit(transfer), Duration.ofSeconds(1));
    Function<BankClient, CompletableFuture<Outcome>> failRead =
        client ->
            CompletableFuture.failedFuture(
                new KestrelException(createFailure(ErrorCode.BEHIND).getFailure()));

    assertUnknown(bank.submitAfterReads(List.of(transfer.id()), failRead));
    assertRefused(
        bank.submitAfterReads(List.of(createTransfer(3).id()), failRead),
        ErrorCode.BEHIND,
        Duration.ZERO);
  }

  @Test
  void findsThePaymentOfAnotherClientInARegionWithoutAQuorum() {
    BankClient bank = openActiveBank();
    long position = network.recordTransfer(BANK_ID, transfer);
    getHome().loseQuorum();
    scheduler.advance(Duration.ofSeconds(10));

    assertThat(assertSaved(bank.submit(transfer), Duration.ofSeconds(1)).getPosition())
        .isEqualTo(position);
  }

  @Test
  void refusesASubmissionWithAShortTimeoutWhoseDuplicateIsInTheInbox() {
    BankClient bank = openActiveBank(openConnection(createBuilder()));
    getHome().getVoters().forEach(ScriptedReplica::crash);
    scheduler.advance(Duration.ofSeconds(10));

    // The duplicate arrives after the poll has taken the first submission, and before its refusal.
    CompletableFuture<Outcome> duplicate =
        bank.submit(createTransfer(3)).thenCompose(ignored -> bank.submit(transfer));
    CompletableFuture<Outcome> first = bank.withTimeout(Duration.ofMillis(100)).submit(transfer);

    assertRefused(first, ErrorCode.UNREACHABLE, Duration.ofMillis(50));
    assertRefused(duplicate, ErrorCode.UNREACHABLE, Duration.ofMillis(50));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 200, 300, 400})
  void endsAShortSubmissionAtItsDeadlineWhileAResubmissionWaits(int offsetMillis) {
    BankClient bank = openActiveBank(openConnection(createBuilder()));
    getHome().getVoters().forEach(ScriptedReplica::crash);
    scheduler.advance(Duration.ofSeconds(10).plusMillis(offsetMillis));
    CompletableFuture<Outcome> resubmission = bank.resubmit(transfer);

    CompletableFuture<Outcome> outcome = bank.withTimeout(Duration.ofMillis(100)).submit(transfer);
    scheduler.advance(Duration.ofMillis(210));

    assertThat(outcome).isCompletedWithValueMatching(Outcome.Unknown.class::isInstance);
    assertThat(resubmission).isNotDone();
  }

  @Test
  void refusesASubmissionThatArrivesDuringTheSyncOfARefusal() {
    BankClient bank = openActiveBank(openSharingConnection());
    getHome().getVoters().forEach(ScriptedReplica::crash);
    scheduler.advance(Duration.ofSeconds(10));
    List<Runnable> blockedTasks = new ArrayList<>();
    workerExecutor = blockedTasks::add;
    CompletableFuture<Outcome> first = bank.submit(transfer);
    scheduler.advance(Duration.ofMillis(20));

    CompletableFuture<Outcome> second = bank.submit(transfer);
    workerExecutor = scheduler;
    blockedTasks.forEach(scheduler::execute);

    assertRefused(first, ErrorCode.UNREACHABLE, Duration.ofMillis(20));
    assertRefused(second, ErrorCode.UNREACHABLE, Duration.ofMillis(20));
  }

  @Test
  void doesNotSignAnExpiredSubmissionAgainAfterAnotherProcessRefusedItsId() {
    BankClient bank = openActiveBank(openSharingConnection());
    BankClient other = openActiveBank(openSharingConnection());
    dropRequestsAndSharedLookups();
    CompletableFuture<Outcome> first = bank.submit(transfer);
    CompletableFuture<Outcome> unrelated = bank.submit(createTransfer(3));
    assertRefused(other.submit(transfer), ErrorCode.EXPIRED, Duration.ofSeconds(15));

    getHome().loseQuorum();
    network.retireCluster(0, 1);

    assertSaved(unrelated, Duration.ofSeconds(10));
    assertUnknown(first);
    assertThat(isRecorded(transfer)).isFalse();
    assertSaved(bank.submit(transfer), TIMEOUT);
  }

  @Test
  void doesNotSendAnIdThatAnotherProcessRefusedDuringASlowSync() {
    BankClient bank = openActiveBank(openSharingConnection());
    RegionConnection otherConnection = openSharingConnection();
    BankClient other = openActiveBank(otherConnection);
    List<Runnable> blockedTasks = new ArrayList<>();
    workerExecutor = blockedTasks::add;
    CompletableFuture<Outcome> first = bank.submit(transfer);
    CompletableFuture<Outcome> unrelated = bank.submit(createTransfer(3));
    scheduler.advance(Duration.ofMillis(100));
    workerExecutor = scheduler;
    otherConnection.close();

    assertRefused(other.submit(transfer), ErrorCode.CONNECTION_CLOSED, TIMEOUT);

    blockedTasks.forEach(scheduler::execute);
    assertSaved(unrelated, TIMEOUT);
    assertUnknown(first);
    assertThat(isRecorded(transfer)).isFalse();
    assertSaved(bank.submit(transfer), TIMEOUT);
  }

  @Test
  void doesNotSendAnIdThatAnotherProcessRefusedWhileItWasInTheInbox() {
    BankClient bank = openActiveBank(openSharingConnection());
    RegionConnection otherConnection = openSharingConnection();
    BankClient other = openActiveBank(otherConnection);
    otherConnection.close();
    scheduler.advance(Duration.ofSeconds(1));
    CompletableFuture<Outcome> unrelated = bank.submit(createTransfer(3));
    CompletableFuture<Outcome> first = bank.submit(transfer);

    assertThat(other.submit(transfer).join()).isInstanceOf(Outcome.Refused.class);

    assertUnknown(first);
    assertSaved(unrelated, TIMEOUT);
    assertThat(isRecorded(transfer)).isFalse();
    assertSaved(bank.submit(transfer), TIMEOUT);
  }

  @Test
  void doesNotPayAnIdThatAnotherProcessRefusedWhileItsWriteFailed() throws IOException {
    BankClient bank = openBank(openSharingConnection(), BANK_ID);
    RegionConnection otherConnection = openSharingConnection();
    BankClient other = openBank(otherConnection, BANK_ID);
    scheduler.advance(Duration.ofSeconds(1));
    List<Runnable> blockedTasks = new ArrayList<>();
    workerExecutor = blockedTasks::add;
    CompletableFuture<Outcome> first = bank.submit(transfer);
    scheduler.advance(Duration.ofMillis(100));
    workerExecutor = scheduler;
    Path unwritableLog = Files.createDirectory(directory.resolve("client.state.sent"));

    Outcome second = await(other.submit(transfer));

    Files.delete(unwritableLog);
    blockedTasks.forEach(scheduler::execute);
    await(first);
    assertThat(second instanceof Outcome.Refused && isRecorded(transfer))
        .as("recorded after outcome=%s", second)
        .isFalse();
  }

  @Test
  void refusesWithoutARecordOnlyWhileNoOtherConnectionCanSend() throws IOException {
    Files.createDirectory(directory.resolve("client.state.sent"));
    BankClient bank = openBank(openSharingConnection(), BANK_ID);
    try (RegionConnection other = openSharingConnection()) {
      assertRefused(bank.submit(transfer), ErrorCode.STATE_NOT_SAVED, TIMEOUT);
      openBank(other, BANK_ID);

      assertUnknown(bank.submit(transfer));
    }

    assertRefused(bank.submit(transfer), ErrorCode.STATE_NOT_SAVED, TIMEOUT);
  }

  @Test
  void doesNotSendASubmissionThatBeganWithoutTheSenderLock() throws IOException {
    delaySessions(Duration.ofSeconds(1));
    Path unwritableLock = Files.createDirectory(directory.resolve("client.state.sent.lock"));
    BankClient bank = openBank(openSharingConnection(), BANK_ID);
    CompletableFuture<Outcome> first = bank.submit(transfer);
    scheduler.advance(Duration.ofMillis(100));

    Files.delete(unwritableLock);

    assertThat(await(first)).isNotInstanceOf(Outcome.Saved.class);
    assertThat(countReceivedRequests()).isZero();
    assertSaved(bank.submit(transfer), TIMEOUT);
  }

  @Test
  void paysButRefusesNothingWithAnUnreadableArchive() throws IOException {
    createUnreadableArchive();

    BankClient bank = openActiveBank(openSharingConnection());

    getHome().getVoters().forEach(ScriptedReplica::crash);
    scheduler.advance(TIMEOUT);
    assertUnknown(bank.submit(transfer));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void seesARefusalOrItsRotationWithAnUnreadableArchive(boolean isRotated) throws IOException {
    RegionConnection otherConnection = openSharingConnection();
    BankClient other = openActiveBank(otherConnection);
    createUnreadableArchive();
    BankClient bank = openActiveBank(openSharingConnection());
    List<Runnable> blockedTasks = new ArrayList<>();
    workerExecutor = blockedTasks::add;
    CompletableFuture<Outcome> first = bank.submit(transfer);
    scheduler.advance(Duration.ofMillis(100));
    workerExecutor = scheduler;
    otherConnection.close();
    Path log = directory.resolve("client.state.sent");
    byte[] earlierRecords = Files.readAllBytes(log);

    assertRefused(other.submit(transfer), ErrorCode.CONNECTION_CLOSED, TIMEOUT);
    if (isRotated) {
      // As after two rotations, neither file has the refusal.
      Files.write(directory.resolve("client.state.sent.old"), earlierRecords);
      Files.delete(log);
    }

    blockedTasks.forEach(scheduler::execute);
    assertUnknown(first);
    assertThat(isRecorded(transfer)).isFalse();
    assertSaved(bank.submit(transfer), TIMEOUT);
  }

  private void createUnreadableArchive() throws IOException {
    Files.createFile(directory.resolve("client.state.sent.archive"));
  }

  /** A process with two open IDs then learns nothing, while one with a single ID gets its proof. */
  private void dropRequestsAndSharedLookups() {
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.overrideCalls(
          call ->
              call.hasSubmit()
                  ? ServerFrame.getDefaultInstance()
                  : call.getFindTransfers().getTransferIdsCount() > 1
                      ? createFailure(ErrorCode.BEHIND)
                      : null);
    }
  }

  private RegionConnection openSharingConnection() {
    return openConnection(createBuilder().stateFile(directory.resolve("client.state")));
  }

  private void delaySessions(Duration delay) {
    getHome().getVoters().forEach(voter -> voter.delaySessions(delay));
  }
}
