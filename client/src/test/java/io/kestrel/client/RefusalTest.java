package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.client.scripted.ScriptedNetwork;
import io.kestrel.client.scripted.ScriptedReplica;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.FindTransfers;
import io.kestrel.protocol.api.ReplicaState;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.api.TransferStatuses;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.receipt.AbsenceStatement;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RefusalTest extends ScriptedTestBase {
  private static final Duration LIFETIME = ClientSettings.DEFAULT.requestLifetime();

  @Test
  void refusesWithoutSendingWhileTheClusterHasNoQuorum() {
    BankClient bank = openActiveBank();
    getHome().loseQuorum();
    scheduler.advance(Duration.ofMillis(300));

    assertRefused(bank.submit(createTransfer(1)), ErrorCode.NO_QUORUM, Duration.ofMillis(600));
    assertRefused(bank.submit(createTransfer(2)), ErrorCode.NO_QUORUM, ROUND_TRIP);
    assertThat(countReceivedRequests()).isEqualTo(1);

    getHome().regainQuorum();
    scheduler.advance(Duration.ofMillis(260));
    assertSaved(bank.submit(createTransfer(3)), Duration.ofMillis(300));
  }

  @Test
  void refusesWithinThreeSecondsWhenAllVotersHang() {
    BankClient bank = openActiveBank();
    getHome().getVoters().forEach(ScriptedReplica::hang);
    scheduler.advance(Duration.ofSeconds(1));

    assertRefused(bank.submit(createTransfer(1)), ErrorCode.UNREACHABLE, Duration.ofMillis(1500));
    assertThat(countReceivedRequests()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void holdsFirstTransferWhileEveryConnectionTakesSevenSeconds(int regionCount) {
    network = regionCount == 1 ? createNetwork(4) : createNetwork(4, 4);
    for (int clusterId = 0; clusterId < regionCount; clusterId++) {
      network
          .getCluster(clusterId)
          .getVoters()
          .forEach(voter -> voter.delaySessions(Duration.ofSeconds(7)));
    }

    assertSaved(openBank(createBuilder()).submit(createTransfer(1)), Duration.ofSeconds(8));
  }

  @Test
  void refusesFirstTransferWithinNineSecondsWhenTheOnlyRegionHangs() {
    network = createNetwork(4);
    getHome().getVoters().forEach(ScriptedReplica::hang);
    BankClient bank = openBank(createBuilder());

    assertRefused(bank.submit(createTransfer(1)), ErrorCode.UNREACHABLE, Duration.ofSeconds(9));
  }

  @Test
  void holdsTransfersThroughBriefOutage() {
    BankClient bank = openActiveBank();
    getHome().loseQuorum();
    scheduler.advance(Duration.ofMillis(260));
    CompletableFuture<Outcome> outcome = bank.submit(createTransfer(1));

    getHome().regainQuorum();

    assertSaved(outcome, Duration.ofMillis(600));
  }

  @Test
  void ignoresFVotersThatClaimAnOutageOrAWrongTime() {
    ScriptedReplica liar = getHome().getVoters().get(0);
    Failure refusal = Failures.create(ErrorCode.NO_QUORUM, "scripted");
    ReplicaState claim =
        ReplicaState.newBuilder()
            .setWriteRefusal(refusal)
            .setChainTimeMillis(Long.MAX_VALUE)
            .build();
    liar.filterOutput(
        frame -> frame.hasState() ? frame.toBuilder().setState(claim).build() : frame);

    openActiveBank();

    assertThat(getPreferredVoter().getReceivedRequests().get(0).getHeader().expiryMillis())
        .isLessThanOrEqualTo(scheduler.getWallClockMillis() + LIFETIME.toMillis());
  }

  @Test
  void ignoresFVotersThatDenyAnOutage() {
    BankClient bank = openActiveBank();
    getPreferredVoter()
        .filterOutput(
            frame ->
                frame.hasState()
                    ? frame.toBuilder()
                        .setState(frame.getState().toBuilder().clearWriteRefusal())
                        .build()
                    : frame);
    getHome().loseQuorum();
    scheduler.advance(Duration.ofSeconds(1));

    assertRefused(bank.submit(createTransfer(1)), ErrorCode.NO_QUORUM, ROUND_TRIP);
  }

  @Test
  void reportsSavedWhenVoterRefusesAndLaterOrdersTheRequest() {
    BankClient bank = openActiveBank();
    ScriptedReplica liar = getPreferredVoter();
    overrideSubmits(createFailure(ErrorCode.BANK_SUSPENDED));
    CompletableFuture<Outcome> outcome = bank.submit(createTransfer(1));
    scheduler.advance(LIFETIME.minusSeconds(1));
    assertThat(outcome).isNotDone();

    getHome().commitRequest(liar.getReceivedRequests().get(1));

    assertThat(assertSaved(outcome, Duration.ofSeconds(2)).getPosition()).isEqualTo(1);
  }

  @Test
  void refusesSoonerWithAShorterRequestLifetime() {
    ClientSettings settings = ClientSettings.DEFAULT.withRequestLifetime(Duration.ofSeconds(2));
    BankClient bank = openActiveBank(openConnection(createBuilder().settings(settings)));
    overrideSubmits(createFailure(ErrorCode.BANK_SUSPENDED));

    assertRefused(bank.submit(createTransfer(1)), ErrorCode.BANK_SUSPENDED, Duration.ofSeconds(3));
  }

  @Test
  void refusesSentTransferOnceItsAbsenceIsCertifiedAfterTheExpiry() {
    BankClient bank = openActiveBank();
    overrideSubmits(createFailure(ErrorCode.BANK_SUSPENDED));
    Transfer transfer = createTransfer(1);
    CompletableFuture<Outcome> outcome = bank.submit(transfer);

    assertRefused(outcome, ErrorCode.BANK_SUSPENDED, LIFETIME.plusSeconds(1));

    getHome()
        .getVoters()
        .forEach(voter -> voter.getReceivedRequests().forEach(getHome()::commitRequest));
    assertThat(isRecorded(transfer)).isFalse();
  }

  @Test
  void refusesTransferOfAnOutageOnlyAfterTheClusterReturns() {
    BankClient bank = openActiveBank().withTimeout(Duration.ofMinutes(5));
    getHome().loseQuorum();
    CompletableFuture<Outcome> outcome = bank.submit(createTransfer(1));
    scheduler.advance(LIFETIME.multipliedBy(2));
    assertThat(outcome).isNotDone();

    getHome().regainQuorum();

    assertRefused(outcome, ErrorCode.EXPIRED, Duration.ofSeconds(2));
  }

  @Test
  void findsReceiptThatWasLostBeforeAnOutage() {
    BankClient bank = openActiveBank();
    getHome()
        .getVoters()
        .forEach(voter -> voter.filterOutput(frame -> frame.hasReceipts() ? null : frame));
    CompletableFuture<Outcome> outcome = bank.submit(createTransfer(1));
    scheduler.advance(Duration.ofMillis(300));

    getHome().loseQuorum();

    assertSaved(outcome, Duration.ofSeconds(2));
  }

  /** After a power loss, correct voters have yet to execute the bank's admission again. */
  @Test
  void keepsLookingUpSentTransferWhileVotersDoNotKnowItsBank() {
    BankClient bank = openActiveBank();
    getHome().loseQuorum();
    CompletableFuture<Outcome> outcome = bank.submit(createTransfer(1));
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.overrideCalls(
          call -> call.hasFindTransfers() ? createFailure(ErrorCode.UNKNOWN_BANK) : null);
    }
    scheduler.advance(Duration.ofSeconds(5));
    assertThat(outcome).isNotDone();

    getHome().getVoters().forEach(voter -> voter.overrideCalls(call -> null));
    getHome().regainQuorum();

    assertSaved(outcome, Duration.ofSeconds(5));
  }

  @Test
  void rejectionWithoutResultCodeIsNotASuccess() {
    KestrelException rejection =
        new KestrelException(createFailure(ErrorCode.COMMAND_REJECTED).getFailure());

    assertThat(ResultCode.values()).noneMatch(rejection::isRejectedWith);
  }

  @Test
  void reportsUnknownWhenOnlyFVotersSignTheAbsence() {
    ScriptedReplica liar = getHome().getVoters().get(0);
    assertUnknownDespite(
        voter -> voter.equals(liar) ? this::signAbsence : call -> ServerFrame.getDefaultInstance());
  }

  @Test
  void reportsUnknownWhenVotersRelayOneVotersAbsence() {
    assertUnknownDespite(voter -> this::signAbsence);
  }

  @Test
  void reportsUnknownWhenTheAbsenceEndsAtTheExpiry() {
    assertUnknownDespite(
        voter -> call -> signAbsence(voter, call, call.getAbsentBeforeMillis() - 1));
  }

  @Test
  void signsNoRequestAgainWhoseTransfersARunningLookupHasFound() {
    BankClient bank = openActiveBank().withTimeout(Duration.ofMinutes(5));
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.filterOutput(frame -> frame.hasReceipts() ? null : frame);
    }
    CompletableFuture<Outcome> recorded = bank.submit(createTransfer(2));
    scheduler.advance(Duration.ofMillis(300));
    getHome().loseQuorum();
    CompletableFuture<Outcome> dropped = bank.submit(createTransfer(3));
    // Only one voter answers, so the look-up of both requests does not end.
    for (ScriptedReplica voter : getHome().getVoters().subList(1, 4)) {
      voter.filterOutput(
          frame -> frame.hasReceipts() || frame.hasTransferStatuses() ? null : frame);
    }
    assertSaved(recorded, Duration.ofSeconds(5));

    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.filterOutput(RefusalTest::addMinuteToChainTime);
    }
    getHome().regainQuorum();

    assertSaved(dropped, Duration.ofSeconds(5));
  }

  private static ServerFrame addMinuteToChainTime(ServerFrame frame) {
    ServerFrame.Builder changed = frame.toBuilder();
    if (frame.hasState()) {
      changed.getStateBuilder().setChainTimeMillis(frame.getState().getChainTimeMillis() + 60_000);
    }
    return changed.build();
  }

  private ServerFrame signAbsence(FindTransfers call) {
    return signAbsence(getHome().getVoters().get(0), call, call.getAbsentBeforeMillis());
  }

  private static ServerFrame signAbsence(
      ScriptedReplica signer, FindTransfers call, long beforeMillis) {
    ByteString absence =
        signer.signStatement(
            new AbsenceStatement(0, 0, BANK_ID, beforeMillis, ScriptedNetwork.decodeIds(call)));
    return ServerFrame.newBuilder()
        .setTransferStatuses(TransferStatuses.newBuilder().setAbsence(absence))
        .build();
  }

  /** Drops a request, and checks that the voters' answers to its look-up do not refuse it. */
  private void assertUnknownDespite(
      Function<ScriptedReplica, Function<FindTransfers, ServerFrame>> lookups) {
    BankClient bank = openActiveBank();
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.overrideCalls(
          call ->
              switch (call.getCallCase()) {
                case SUBMIT -> ServerFrame.getDefaultInstance();
                case FIND_TRANSFERS -> lookups.apply(voter).apply(call.getFindTransfers());
                default -> null;
              });
    }

    assertThat(await(bank.submit(createTransfer(1)))).isInstanceOf(Outcome.Unknown.class);
  }

  @Test
  void failingHistoryCheckDelaysNoOtherTransfer() {
    BankClient bank = openActiveBank();
    overrideSubmitsDuringBackfill(null);
    CompletableFuture<Outcome> unchecked = bank.submit(createTransfer(1).withId(new UUID(-1, 1)));

    assertSaved(bank.submit(createTransfer(2).withId(new UUID(1, 1))), Duration.ofSeconds(1));
    assertThat(unchecked).isNotDone();

    getHome().getVoters().forEach(voter -> voter.overrideCalls(call -> null));
    assertSaved(unchecked, Duration.ofSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deferredHistoryCheckEndsAtItsDeadlineOrAtClose(boolean closesConnection) {
    RegionConnection connection = openConnection(createBuilder());
    BankClient bank = openActiveBank(connection).withTimeout(Duration.ofSeconds(3));
    overrideSubmitsDuringBackfill(null);
    CompletableFuture<Outcome> unchecked = bank.submit(createTransfer(1).withId(new UUID(-1, 1)));
    scheduler.advance(Duration.ofSeconds(2));

    if (closesConnection) {
      connection.close();
    }

    assertRefused(
        unchecked,
        closesConnection ? ErrorCode.CONNECTION_CLOSED : ErrorCode.DEADLINE_EXCEEDED,
        Duration.ofSeconds(2));
  }

  @Test
  void throttledBankSendsNewTransfersWhileItsExpiredRequestsAwaitABackfill() {
    BankClient bank = openActiveBank();
    overrideSubmitsDuringBackfill(createFailure(ErrorCode.QUOTA_EXCEEDED));
    List<CompletableFuture<Outcome>> expiredOutcomes =
        Stream.generate(() -> bank.submit(createTransfer(1))).limit(600).toList();
    scheduler.advance(LIFETIME.plusSeconds(2));
    overrideSubmitsDuringBackfill(null);

    assertSaved(bank.submit(createTransfer(2)), Duration.ofSeconds(1));
    assertThat(expiredOutcomes).noneMatch(CompletableFuture::isDone);
  }

  private void overrideSubmitsDuringBackfill(ServerFrame answer) {
    ServerFrame lookupFailure = createFailure(ErrorCode.CATCHING_UP);
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.overrideCalls(
          call -> call.hasSubmit() ? answer : call.hasFindTransfers() ? lookupFailure : null);
    }
  }

  private void overrideSubmits(ServerFrame answer) {
    getHome()
        .getVoters()
        .forEach(voter -> voter.overrideCalls(call -> call.hasSubmit() ? answer : null));
  }

  @Test
  void retryOfAnExpiredRequestDoesNotMakeANewIdLookPending() {
    BankClient bank = openActiveBank();
    Transfer expired = createTransfer(2);
    for (ScriptedReplica voter : getHome().getVoters()) {
      // They are just behind each time that a look-up names.
      voter.overrideCalls(
          call -> {
            if (call.getFindTransfers().getAbsentBeforeMillis() > 1) {
              return ServerFrame.newBuilder()
                  .setTransferStatuses(TransferStatuses.getDefaultInstance())
                  .build();
            }
            return call.hasSubmit() ? ServerFrame.getDefaultInstance() : null;
          });
    }
    assertUnknown(bank.submit(expired));
    Failure outage = Failures.create(ErrorCode.NOT_ORDERED, "scripted");
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.filterOutput(
          frame ->
              frame.hasState()
                  ? frame.toBuilder()
                      .setState(frame.getState().toBuilder().setWriteRefusal(outage))
                      .build()
                  : frame);
    }
    scheduler.advance(Duration.ofSeconds(3));

    CompletableFuture<Outcome> retry = bank.submit(expired);

    assertRefused(bank.submit(createTransfer(3)), ErrorCode.NOT_ORDERED, Duration.ofSeconds(1));
    assertUnknown(retry);
  }
}
