package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNullPointerException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.internal.session.Failures;
import io.kestrel.client.scripted.ScriptedCluster;
import io.kestrel.client.scripted.ScriptedReplica;
import io.kestrel.protocol.api.Acknowledgement;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.ReservationRef;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SubmissionTest extends ScriptedTestBase {
  private static final Duration ONE_COMMIT = ScriptedCluster.COMMIT_DELAY.plusMillis(20);

  @Test
  @SuppressWarnings("NullAway")
  void rejectsATransferWithoutAnIdOnTheCallersThread() {
    assertThatNullPointerException()
        .isThrownBy(() -> new Transfer(null, PAYER, PAYEE, 1, "EUR", new byte[0]))
        .withMessage("id");
  }

  @Test
  void savesTransferWithVerifiedReceipt() {
    Transfer transfer = createTransfer(1250);

    TransferReceipt receipt = assertSaved(openBank(createBuilder()).submit(transfer), ONE_COMMIT);

    assertThat(receipt.getPosition()).isZero();
    assertThat(receipt.getTransfer()).isEqualTo(transfer);
    assertThat(receipt.getResult()).isEqualTo(ResultCode.OK);
    receipt.getProof().verify(network.getSigningContext(), getHome().getConfiguration());
  }

  @Test
  void batchesUpToTheRequestLimit() {
    ClientSettings settings = ClientSettings.DEFAULT.withMaxTransfersPerRequest(4);
    BankClient bank = openActiveBank(openConnection(createBuilder().settings(settings)));

    List<CompletableFuture<Outcome>> outcomes =
        IntStream.range(0, 10).mapToObj(index -> bank.submit(createTransfer(index + 1))).toList();

    assertThat(
            outcomes.stream()
                .map(outcome -> assertSaved(outcome, ONE_COMMIT).getTransfer().amount()))
        .containsExactly(1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L, 9L, 10L);
    assertThat(getPreferredVoter().getReceivedRequests())
        .extracting(Request::getTransferCount)
        .containsExactly(1, 4, 4, 2);
  }

  @Test
  void groupsDoNotSplitTheRequestOfThePaymentsAroundThem() {
    BankClient bank = openMigratedBank(openConnection(createBuilder()));
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();

    for (int index = 0; index < 3; index++) {
      outcomes.add(bank.submit(createTransfer(1)));
      outcomes.add(bank.submit(createGroup(index)));
    }
    scheduler.advance(Duration.ofMillis(10));

    List<Request> requests = getPreferredVoter().getReceivedRequests();
    assertThat(requests).extracting(Request::getTransferCount).containsExactly(1, 3, 1, 1, 1);
    assertThat(requests.subList(2, 5))
        .extracting(request -> request.getTransfer(0).id())
        .containsExactly(new UUID(7, 0), new UUID(7, 1), new UUID(7, 2));
    outcomes.forEach(outcome -> assertSaved(outcome, ONE_COMMIT));
  }

  @Test
  void lingersOnlyWhileTheConnectionIsBusy() {
    BankClient bank = openActiveBank();
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();

    for (int index = 0; index < 4; index++) {
      outcomes.add(bank.submit(createTransfer(1)));
      scheduler.advance(Duration.ofMillis(1));
    }

    outcomes.forEach(outcome -> assertSaved(outcome, ONE_COMMIT));
    assertThat(getPreferredVoter().getReceivedRequests())
        .extracting(Request::getTransferCount)
        .containsExactly(1, 1, 3);
  }

  @Test
  void sendsFewerRequestsWhileTheClusterAdvertisesALongInterval() {
    RegionConnection connection = openConnection(createBuilder());
    BankClient bank = openActiveBank(connection);
    long initialCount = countRequestsOfOneSecond(connection, bank);

    for (var voter : getHome().getVoters()) {
      voter.filterOutput(
          frame ->
              frame.hasState()
                  ? frame.toBuilder()
                      .setState(frame.getState().toBuilder().setLingerMillis(50))
                      .build()
                  : frame);
    }
    scheduler.advance(Duration.ofSeconds(1));

    assertThat(countRequestsOfOneSecond(connection, bank))
        .isBetween(initialCount / 8, initialCount / 4);
  }

  @Test
  void limitsTheLingerThatTheClusterAdvertises() {
    RegionConnection connection = openConnection(createBuilder());
    BankClient bank = openActiveBank(connection);
    for (var voter : getHome().getVoters()) {
      voter.filterOutput(
          frame ->
              frame.hasState()
                  ? frame.toBuilder()
                      .setState(frame.getState().toBuilder().setLingerMillis(60_000))
                      .build()
                  : frame);
    }
    scheduler.advance(Duration.ofSeconds(1));

    long firstCount = connection.getStatistics().requestCount();
    for (int index = 0; index < 200; index++) {
      assertThat(bank.submit(createTransfer(1))).isNotDone();
      scheduler.advance(Duration.ofMillis(5));
    }
    assertThat(connection.getStatistics().requestCount() - firstCount).isBetween(6L, 8L);
  }

  private long countRequestsOfOneSecond(RegionConnection connection, BankClient bank) {
    long firstCount = connection.getStatistics().requestCount();
    for (int index = 0; index < 1000; index++) {
      assertThat(bank.submit(createTransfer(1))).isNotDone();
      scheduler.advance(Duration.ofMillis(1));
    }
    return connection.getStatistics().requestCount() - firstCount;
  }

  @Test
  void sendsIsolatedTransferAtOnceWhileOthersAreOpen() {
    RegionConnection connection = openConnection(createBuilder());
    BankClient bank = openActiveBank(connection);
    for (int count = 2; count <= 4; count++) {
      assertThat(bank.submit(createTransfer(1))).isNotDone();
      scheduler.advance(Duration.ZERO);
      assertThat(connection.getStatistics().requestCount()).isEqualTo(count);
      scheduler.advance(ClientSettings.DEFAULT.linger());
    }
  }

  @Test
  void spreadsBanksEvenlyOverTwoVoters() {
    RegionConnection connection = openConnection(createBuilder());
    List<BankClient> banks =
        IntStream.range(0, 12).mapToObj(id -> openBank(connection, id * 4)).toList();
    await(connection.awaitReady());

    banks.forEach(bank -> assertSaved(bank.submit(createTransfer(1)), ONE_COMMIT));

    assertThat(getHome().getVoters())
        .extracting(voter -> voter.getReceivedRequests().size())
        .containsExactlyInAnyOrder(6, 6, 0, 0);
  }

  @Test
  void answersRetryAndConflictWithTheOriginalEntry() {
    BankClient bank = openActiveBank();
    Transfer original = createTransfer(5);
    Transfer changed = new Transfer(original.id(), PAYER, PAYEE, 6, "EUR", new byte[0]);

    CompletableFuture<Outcome> first = bank.submit(original);
    CompletableFuture<Outcome> conflict = bank.submit(changed);
    CompletableFuture<Outcome> retryInSameRequest = bank.submit(original);

    long position = assertSaved(first, ONE_COMMIT).getPosition();
    assertThat(assertSaved(retryInSameRequest, ONE_COMMIT).getPosition()).isEqualTo(position);
    assertThat(assertSaved(bank.submit(original), ONE_COMMIT).getPosition()).isEqualTo(position);
    for (Outcome outcome : List.of(await(conflict), await(bank.submit(changed)))) {
      assertThat(((Outcome.Conflict) outcome).receipt().getTransfer()).isEqualTo(original);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void oneVoterCannotMakeANewBankNeedAResendIndex(int liarIndex) {
    getHome().getVoters().forEach(voter -> voter.markBanksMigrated());
    for (int index = 0; index < getHome().getVoters().size(); index++) {
      if (index != liarIndex) {
        getHome().getVoters().get(index).markBanksStartedMigrated();
      }
    }
    Transfer transfer = createTransfer(1).withAlternateId(new UUID(7, 7));

    assertThat(await(openBank(createBuilder()).submit(transfer))).isInstanceOf(Outcome.Saved.class);
  }

  @Test
  void refusesTransfersAboveTheOutstandingLimit() {
    ClientSettings settings = ClientSettings.DEFAULT.withMaxOutstandingTransfers(1);
    BankClient bank = openBank(createBuilder().settings(settings));

    CompletableFuture<Outcome> first = bank.submit(createTransfer(1));

    assertRefused(bank.submit(createTransfer(2)), ErrorCode.OVERLOADED, Duration.ZERO);
    assertSaved(first, ONE_COMMIT);
    assertSaved(bank.submit(createTransfer(3)), ONE_COMMIT);
  }

  @Test
  void rotatesKeyWhileRequestIsInFlight() {
    BankClient bank = openActiveBank();
    CompletableFuture<Outcome> before = bank.submit(createTransfer(1));
    scheduler.advance(Duration.ofMillis(50));

    bank.rotateKey(1, network.getBankSigner(BANK_ID, 1));

    TransferReceipt after = assertSaved(bank.submit(createTransfer(2)), ONE_COMMIT);
    assertThat(after.getPosition()).isGreaterThan(assertSaved(before, ONE_COMMIT).getPosition());
    assertThat(
            getHome().getVoters().stream().flatMap(voter -> voter.getReceivedRequests().stream()))
        .extracting(request -> request.getHeader().keyId())
        .containsExactlyInAnyOrder(0, 0, 1);
  }

  @Test
  void refusesWrongKeyWithoutSendingOrDisturbingOtherBanks() {
    RegionConnection connection = openConnection(createBuilder());
    BankClient wrongKeyClient = connection.openBank(2, 0, network.getBankSigner(3, 0));

    assertRefused(
        wrongKeyClient.submit(createTransfer(1)), ErrorCode.INVALID_SIGNATURE, ONE_COMMIT);
    assertFails(wrongKeyClient.getBalance(PAYEE), ErrorCode.INVALID_SIGNATURE);

    assertThat(countReceivedRequests()).isZero();
    assertSaved(openBank(connection, BANK_ID).submit(createTransfer(1)), Duration.ofSeconds(1));
  }

  @Test
  void refusesBankOfAnotherRegionWithoutSending() {
    Failure refusal = Failures.create(ErrorCode.WRONG_REGION, "the home is region-1");
    ServerFrame answer =
        ServerFrame.newBuilder()
            .setAcknowledgement(Acknowledgement.newBuilder().setWriteRefusal(refusal))
            .build();
    getHome()
        .getVoters()
        .forEach(voter -> voter.overrideCalls(call -> call.hasAuthenticate() ? answer : null));

    assertRefused(
        openBank(createBuilder()).submit(createTransfer(1)), ErrorCode.WRONG_REGION, ONE_COMMIT);
    assertThat(countReceivedRequests()).isZero();
  }

  @Test
  void reportsAWrongRegionAsTemporaryWithoutACurrentHead() {
    Failure refusal = Failures.create(ErrorCode.WRONG_REGION, "the home is region-1");
    ServerFrame answer =
        ServerFrame.newBuilder()
            .setAcknowledgement(Acknowledgement.newBuilder().setWriteRefusal(refusal))
            .build();
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.overrideCalls(
          call -> {
            if (call.hasConfirmProgress()) {
              return createFailure(ErrorCode.BEHIND);
            }
            return call.hasAuthenticate() ? answer : null;
          });
    }

    assertRefused(
        openBank(createBuilder()).submit(createTransfer(1)),
        ErrorCode.BEHIND,
        Duration.ofSeconds(5));
  }

  @Test
  void refusesTransferWhenTheSignerThrows() {
    Signer key = network.getBankSigner(BANK_ID, 0);
    AtomicBoolean isOffline = new AtomicBoolean(true);
    Signer module =
        new Signer() {
          @Override
          public PublicKey getPublicKey() {
            return key.getPublicKey();
          }

          @Override
          public Signature sign(byte[] message) {
            if (isOffline.get()) {
              throw new IllegalStateException("the module is offline");
            }
            return key.sign(message);
          }
        };
    BankClient bank = openConnection(createBuilder()).openBank(BANK_ID, 0, module);

    assertRefused(bank.submit(createTransfer(1)), ErrorCode.SIGNER_FAILED, ONE_COMMIT);
    isOffline.set(false);
    assertSaved(bank.submit(createTransfer(2)), Duration.ofSeconds(1));
    isOffline.set(true);
    assertRefused(bank.submit(createTransfer(3)), ErrorCode.SIGNER_FAILED, ONE_COMMIT);
  }

  @Test
  void closeRefusesUnsentTransfersAndEndsSentOnesAsUnknown() {
    RegionConnection connection = openConnection(createBuilder());
    BankClient bank = openActiveBank(connection);
    CompletableFuture<Outcome> sent = bank.submit(createTransfer(1));
    scheduler.advance(Duration.ofMillis(1));
    CompletableFuture<Outcome> lingering = bank.submit(createTransfer(2));
    scheduler.advance(Duration.ofMillis(1));
    CompletableFuture<Checkpoint> read = bank.getCheckpoint();

    connection.close();

    assertThat(await(sent)).isInstanceOf(Outcome.Unknown.class);
    assertRefused(lingering, ErrorCode.CONNECTION_CLOSED, Duration.ZERO);
    assertRefused(bank.submit(createTransfer(3)), ErrorCode.CONNECTION_CLOSED, Duration.ZERO);
    assertFails(read, ErrorCode.CONNECTION_CLOSED);
    assertFails(bank.getCheckpoint(), ErrorCode.CONNECTION_CLOSED);
  }

  @Test
  void rejectsSettingOutOfRange() {
    assertThatThrownBy(() -> ClientSettings.DEFAULT.withMaxTransfersPerRequest(1025))
        .hasMessage("maxTransfersPerRequest=1025, expected 1 to 1024");
  }

  @Test
  void transferThatNoRequestCanHoldIsRejectedAndBlocksNoOther() {
    BankClient bank = openActiveBank();

    for (Action action :
        List.of(
            new Action.Leg(BANK_ID, new UUID(0, 1), 0, 1),
            new Action.Expiry(new ReservationRef(0, new UUID(0, 1), 1)))) {
      assertThatThrownBy(() -> bank.submit(createTransfer(1).withAction(action)))
          .isInstanceOf(IllegalArgumentException.class);
    }

    assertSaved(bank.submit(createTransfer(1)), Duration.ofSeconds(1));
  }

  private BankClient openMigratedBank(RegionConnection connection) {
    for (var voter : getHome().getVoters()) {
      voter.markBanksMigrated();
      voter.markBanksStartedMigrated();
    }
    return openActiveBank(connection);
  }

  private static Transfer createGroup(int index) {
    List<Group.Leg> legs = List.of(new Group.Leg(PAYER, PAYEE, 1, "EUR", new byte[0]));
    return Transfer.createGroup(new UUID(7, index), new Group(Long.MAX_VALUE, legs, List.of()));
  }
}
