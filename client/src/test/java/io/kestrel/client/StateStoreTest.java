package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.scripted.ScriptedReplica;
import io.kestrel.client.state.ClientState;
import io.kestrel.client.state.TrustedState;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every store has an ID before its request leaves, and no store holds a call past its deadline. */
class StateStoreTest extends ScriptedTestBase {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final Transfer transfer = createTransfer(2);
  private final CustomStore store = new CustomStore();

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsNoRequestBeforeItsIdsAreDurable(boolean isCustomStore) {
    BankClient bank = openActiveBank(openStoredConnection(isCustomStore));
    List<Runnable> blockedTasks = new ArrayList<>();
    workerExecutor = blockedTasks::add;

    CompletableFuture<Outcome> outcome = bank.submit(transfer);
    scheduler.advance(TIMEOUT);
    assertThat(countReceivedRequests()).isEqualTo(1);

    workerExecutor = scheduler;
    blockedTasks.forEach(scheduler::execute);
    assertSaved(outcome, TIMEOUT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void neverSendsASubmissionWhoseDeadlinePassedDuringTheSync(boolean isCustomStore) {
    BankClient bank = openActiveBank(openStoredConnection(isCustomStore));
    List<Runnable> blockedTasks = new ArrayList<>();
    workerExecutor = blockedTasks::add;
    CompletableFuture<Outcome> unrelated = bank.submit(createTransfer(3));

    assertUnknown(bank.withTimeout(TIMEOUT).submit(transfer));

    workerExecutor = scheduler;
    blockedTasks.forEach(scheduler::execute);
    assertSaved(unrelated, TIMEOUT);
    assertThat(isRecorded(transfer)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsASubmissionAtItsDeadlineWhileTheSaveHangs(boolean isCustomStore) {
    BankClient bank = openActiveBank(openStoredConnection(isCustomStore));
    CompletableFuture<Outcome> outcome = bank.withTimeout(TIMEOUT).submit(transfer);
    scheduler.advance(Duration.ofMillis(200));

    workerExecutor = task -> {};

    assertThat(await(outcome, TIMEOUT))
        .isInstanceOfSatisfying(
            Outcome.Unknown.class, unknown -> assertThat(unknown.detail()).contains("is recorded"));
  }

  @Test
  void customStoreKeepsSentIdsAcrossRestarts() {
    assertSaved(openBank(openStoredConnection(true), BANK_ID).submit(transfer), TIMEOUT);
    openActiveBank(openStoredConnection(true));
    getHome().getVoters().forEach(ScriptedReplica::crash);

    BankClient restarted = openBank(openStoredConnection(true), BANK_ID);

    assertUnknown(restarted.submit(transfer));
    assertRefused(restarted.submit(createTransfer(3)), ErrorCode.UNREACHABLE, Duration.ZERO);
  }

  @Test
  void customStoreRefusesNewIdsAfterManyTransfers() {
    List<UUID> ids = Stream.generate(() -> createTransfer(1).id()).limit(100_000).toList();
    ClientState initial = ClientState.createInitial(network.getGenesis());
    await(new TrustedState(initial, store, scheduler, scheduler).saveSentIds(BANK_ID, ids, 1));
    getHome().getVoters().forEach(ScriptedReplica::crash);
    BankClient restarted = openBank(openStoredConnection(true), BANK_ID);

    List<CompletableFuture<Outcome>> outcomes =
        Stream.generate(() -> restarted.submit(createTransfer(1))).limit(20).toList();

    assertThat(outcomes.stream().map(this::await)).hasOnlyElementsOfType(Outcome.Refused.class);
  }

  @Test
  void isNotWritableUntilAFailedStoreWorksAgain() {
    BankClient bank = openActiveBank(openStoredConnection(true));
    store.isFailing = true;
    await(bank.submit(transfer));

    assertFails(bank.checkWritable(), ErrorCode.STATE_NOT_SAVED);

    store.isFailing = false;
    await(bank.checkWritable());
  }

  @Test
  void refusesWhatACustomStoreCannotRemember() {
    BankClient bank = openActiveBank(openStoredConnection(true));
    store.isFailing = true;

    assertRefused(bank.submit(transfer), ErrorCode.STATE_NOT_SAVED, TIMEOUT);

    assertThat(countReceivedRequests()).isEqualTo(1);
  }

  @Test
  void paysAndReadsButRefusesNothingWithADamagedLog() throws IOException {
    assertSaved(openBank(openStoredConnection(false), BANK_ID).submit(transfer), TIMEOUT);
    Path log = directory.resolve("client.state.sent");
    Files.write(log, new byte[(int) Files.size(log)]);

    BankClient restarted = openActiveBank(openStoredConnection(false));
    assertThat(await(restarted.getLedgerHead()).value().size()).isEqualTo(2);
    getHome().getVoters().forEach(ScriptedReplica::crash);
    scheduler.advance(TIMEOUT);

    assertThat(await(restarted.submit(transfer)))
        .isInstanceOfSatisfying(
            Outcome.Unknown.class, unknown -> assertThat(unknown.detail()).contains("damaged"));
  }

  private RegionConnection openStoredConnection(boolean isCustomStore) {
    return openConnection(
        isCustomStore
            ? createBuilder().stateStore(store)
            : createBuilder().stateFile(directory.resolve("client.state")));
  }
}
