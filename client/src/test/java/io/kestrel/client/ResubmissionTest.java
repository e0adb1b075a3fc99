package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.scripted.ScriptedReplica;
import io.kestrel.protocol.api.Acknowledgement;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No transfer is refused while another submission of its ID may be recorded. */
class ResubmissionTest extends ScriptedTestBase {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final Transfer transfer = createTransfer(2);

  @Test
  void reportsUnknownAgainForARetryDuringAnOutage() {
    BankClient bank = openActiveBank().withTimeout(TIMEOUT);
    getHome().loseQuorum();

    assertUnknown(bank.submit(transfer));
    assertUnknown(bank.submit(transfer));
    assertRefused(bank.submit(createTransfer(3)), ErrorCode.NO_QUORUM, ROUND_TRIP);
  }

  @Test
  void savesARetryWhoseOutageEndsBeforeItsDeadline() {
    BankClient bank = openActiveBank();
    getHome().loseQuorum();
    assertUnknown(bank.withTimeout(TIMEOUT).submit(transfer));

    CompletableFuture<Outcome> retry = bank.submit(transfer);
    scheduler.advance(Duration.ofSeconds(5));
    getHome().regainQuorum();

    assertSaved(retry, Duration.ofSeconds(2));
  }

  @Test
  void sendsNoHeldRetryWhoseConditionHasFailedMeanwhile() {
    BankClient bank = openActiveBank();
    getHome().loseQuorum();
    assertUnknown(bank.withTimeout(TIMEOUT).submit(transfer));
    AtomicBoolean isRecent = new AtomicBoolean(true);
    CompletableFuture<Outcome> retry = bank.submitWhile(transfer, isRecent::get);
    scheduler.advance(ClientSettings.DEFAULT.requestLifetime());

    isRecent.set(false);
    getHome().regainQuorum();

    assertRefused(retry, ErrorCode.BEHIND, Duration.ofSeconds(5));
    assertThat(isRecorded(transfer)).isFalse();
    assertSaved(bank.submitWhile(transfer, () -> true), TIMEOUT);
  }

  @Test
  void findsASavedTransferWhileTheClusterHasNoQuorum() {
    BankClient bank = openActiveBank();
    assertSaved(bank.submit(transfer), TIMEOUT);
    getHome().loseQuorum();
    scheduler.advance(TIMEOUT);

    assertSaved(bank.submit(transfer), Duration.ofMillis(100));
  }

  @Test
  void knowsTheIdsThatAnotherProcessSentWithTheSameStateFile(@TempDir Path directory) {
    Path path = directory.resolve("client.state");
    BankClient gateway = openActiveBank(openConnection(createBuilder().stateFile(path)));
    assertSaved(openBank(createBuilder().stateFile(path)).submit(transfer), TIMEOUT);
    getHome().getVoters().forEach(ScriptedReplica::crash);
    scheduler.advance(TIMEOUT);

    assertUnknown(gateway.submit(transfer));
    assertUnknown(openBank(createBuilder().stateFile(path)).submit(transfer));
    assertRefused(gateway.submit(createTransfer(3)), ErrorCode.UNREACHABLE, Duration.ZERO);
  }

  @Test
  void looksUpTheIdOfASuspendedBankHoweverSlowTheVotersAre() {
    network.recordTransfer(BANK_ID, transfer);
    Acknowledgement suspension =
        Acknowledgement.newBuilder()
            .setWriteRefusal(createFailure(ErrorCode.BANK_SUSPENDED).getFailure())
            .build();
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.filterOutput(
          frame ->
              frame.hasAcknowledgement()
                  ? frame.toBuilder().setAcknowledgement(suspension).build()
                  : frame);
      voter.overrideCalls(
          call -> call.hasFindTransfers() ? ServerFrame.getDefaultInstance() : null);
    }
    BankClient bank = openBank(createBuilder());

    CompletableFuture<Outcome> outcome = bank.submit(transfer);
    scheduler.advance(TIMEOUT);
    getHome().getVoters().forEach(voter -> voter.overrideCalls(call -> null));

    assertSaved(outcome, TIMEOUT);
    assertRefused(bank.submit(createTransfer(3)), ErrorCode.BANK_SUSPENDED, Duration.ofMillis(100));
  }

  @Test
  void doesNotRefuseAnIdThatItFoundSavedAfterAProofOfAbsence() {
    BankClient bank = openActiveBank();
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.overrideCalls(
          call -> call.hasSubmit() ? createFailure(ErrorCode.BANK_SUSPENDED) : null);
      // Another client records the ID between the proof and the refusal's own look-up.
      voter.filterOutput(
          frame -> {
            if (!frame.getTransferStatuses().getAbsence().isEmpty()) {
              scheduler.execute(() -> network.recordTransfer(BANK_ID, transfer));
            }
            return frame;
          });
    }
    assertSaved(bank.submit(transfer), Duration.ofSeconds(15));

    getHome().getVoters().forEach(ScriptedReplica::crash);
    scheduler.advance(TIMEOUT);

    assertUnknown(bank.submit(transfer));
  }

  @Test
  void neverRefusesAResubmission() {
    BankClient bank = openActiveBank();
    getHome().loseQuorum();
    scheduler.advance(TIMEOUT);

    assertUnknown(bank.resubmit(transfer));
    assertUnknown(bank.submit(transfer));
  }

  @Test
  void refusesARetryOnceTheEarlierRequestIsProvedAbsent() {
    BankClient bank = openActiveBank().withTimeout(TIMEOUT);
    dropSubmits();
    assertUnknown(bank.submit(transfer));
    scheduler.advance(ClientSettings.DEFAULT.requestLifetime());
    getHome().loseQuorum();
    scheduler.advance(TIMEOUT);

    assertRefused(bank.submit(transfer), ErrorCode.NO_QUORUM, Duration.ofMillis(100));
  }

  @Test
  void doesNotRefuseAnExpiredSubmissionWhileALaterOneIsOpen() {
    BankClient bank = openActiveBank();
    dropSubmits();
    CompletableFuture<Outcome> first = bank.submit(transfer);
    scheduler.advance(Duration.ofSeconds(8));
    CompletableFuture<Outcome> second = bank.submit(transfer);
    scheduler.advance(Duration.ofSeconds(5));
    getHome().getVoters().forEach(voter -> voter.overrideCalls(call -> null));

    assertSaved(second, Duration.ofSeconds(5));
    assertSaved(first, Duration.ofSeconds(5));
  }

  @Test
  void reportsUnknownForAWaitingRetryWhenTheConnectionCloses() {
    RegionConnection connection = openConnection(createBuilder());
    BankClient bank = openActiveBank(connection);
    assertSaved(bank.submit(transfer), TIMEOUT);
    getHome().getVoters().forEach(ScriptedReplica::crash);
    scheduler.advance(TIMEOUT);
    CompletableFuture<Outcome> retry = bank.submit(transfer);
    scheduler.advance(TIMEOUT);

    connection.close();

    assertUnknown(retry);
    assertUnknown(bank.submit(transfer));
  }

  @Test
  void sendsNothingThatItCannotRemember(@TempDir Path directory) throws IOException {
    Files.createDirectory(directory.resolve("client.state.sent"));
    BankClient bank = openBank(createBuilder().stateFile(directory.resolve("client.state")));

    assertRefused(bank.submit(transfer), ErrorCode.STATE_NOT_SAVED, TIMEOUT);
    assertThat(countReceivedRequests()).isZero();
  }

  private void dropSubmits() {
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.overrideCalls(call -> call.hasSubmit() ? ServerFrame.getDefaultInstance() : null);
    }
  }
}
