package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.scripted.ScriptedReplica;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Share;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestCost;
import io.kestrel.protocol.transfer.ReservationRef;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How the SDK follows the shares that the voters announce. */
class ShareTest extends ScriptedTestBase {
  private static final int SINGLE_COST = RequestCost.SIGNATURE_COST + 1;
  private static final ClientSettings UNBATCHED =
      ClientSettings.DEFAULT.withMaxTransfersPerRequest(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private RegionConnection connection;
  private BankClient bank;

  @Test
  void keepsTheCreditsOfTwoVotersOpen() {
    openMigratedBank(UNBATCHED);
    updateVoters(voter -> voter.announceCredit(3 * SINGLE_COST));

    List<CompletableFuture<Outcome>> outcomes = submitTransfers(20, Duration.ZERO);
    scheduler.advance(Duration.ofMillis(20));

    assertThat(countReceivedRequests()).isEqualTo(1 + 2 * 3);
    outcomes.forEach(outcome -> assertSaved(outcome, TIMEOUT));
  }

  @Test
  void sendsAtTheRatesOfTwoVoters() {
    openMigratedBank(UNBATCHED);
    updateVoters(
        voter ->
            voter.announceShare(Share.newBuilder().setCostPerSecond(50 * SINGLE_COST).build()));

    submitTransfers(2_000, Duration.ofMillis(1));

    assertThat(countReceivedRequests()).isBetween(190, 230);
  }

  @Test
  void collectsLargerRequestsOnlyWhileItHasAShare() {
    openMigratedBank(ClientSettings.DEFAULT.withLinger(Duration.ZERO));
    updateVoters(voter -> voter.announceCredit(300));

    List<CompletableFuture<Outcome>> outcomes = submitTransfers(1_000, Duration.ofMillis(1));
    outcomes.forEach(outcome -> assertSaved(outcome, TIMEOUT));
    int limitedCount = countReceivedRequests();
    updateVoters(voter -> voter.announceShare(Share.getDefaultInstance()));
    scheduler.advance(Duration.ofSeconds(1));
    submitTransfers(1_000, Duration.ofMillis(1));

    assertThat(limitedCount).isLessThan(150);
    assertThat(countReceivedRequests() - limitedCount).isEqualTo(1_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void oneVoterCannotThrottleABank(int liarIndex) {
    openMigratedBank(UNBATCHED);
    getHome().getVoters().get(liarIndex).announceCredit(0);

    submitTransfers(1_000, Duration.ofMillis(1));
    scheduler.advance(UNBATCHED.linger());

    assertThat(countReceivedRequests()).isEqualTo(1 + 1_000);
  }

  @Test
  void refusesUnsentTransfersSoonerOnceTheOverloadHasLasted() {
    openMigratedBank(UNBATCHED);
    updateVoters(voter -> voter.announceCredit(1));

    List<CompletableFuture<Outcome>> outcomes = submitTransfers(240, Duration.ofMillis(10));
    assertThat(outcomes).noneMatch(outcome -> outcome.getNow(null) instanceof Outcome.Refused);
    submitTransfers(100, Duration.ofMillis(10));

    assertRefused(outcomes.get(239), ErrorCode.OVERLOADED, Duration.ZERO);
    assertThat(submitTransfers(100, Duration.ofMillis(10)).subList(0, 50))
        .allMatch(CompletableFuture::isDone);
  }

  @Test
  void answerToAReservationOvertakesWaitingPayments() {
    openMigratedBank(UNBATCHED);
    updateVoters(voter -> voter.announceCredit(1));
    submitTransfers(10, Duration.ZERO);
    Action commit = new Action.Commit(new ReservationRef(0, new UUID(7, 7), 1));

    assertThat(
            bank.submit(
                new Transfer(
                    new UUID(7, 8),
                    PAYER,
                    PAYEE,
                    1,
                    "EUR",
                    new byte[0],
                    null,
                    null,
                    null,
                    false,
                    commit)))
        .isNotDone();
    scheduler.advance(Duration.ofMillis(20));

    assertThat(
            getHome().getVoters().stream().flatMap(voter -> voter.getReceivedRequests().stream()))
        .extracting((Request request) -> request.getKind(0))
        .containsExactlyInAnyOrder(TransferKind.PAYMENT, TransferKind.PAYMENT, TransferKind.COMMIT);
  }

  @Test
  void doublesABurstPerTickUpToTheLimitOfAReplica() {
    openMigratedBank(ClientSettings.DEFAULT);
    updateVoters(voter -> voter.delayReceipts(TIMEOUT));

    submitTransfers(250_000, Duration.ZERO);

    scheduler.advance(Duration.ofMillis(50));
    assertThat(connection.getStatistics().transferCount()).isBetween(30_000L, 100_000L);
    scheduler.advance(Duration.ofMillis(400));
    assertThat(connection.getStatistics().transferCount()).isBetween(130_000L, 1 + 131_072L);
  }

  private void openMigratedBank(ClientSettings settings) {
    getHome().getVoters().forEach(ScriptedReplica::markBanksMigrated);
    getHome().getVoters().forEach(ScriptedReplica::markBanksStartedMigrated);
    connection = openConnection(createBuilder().settings(settings));
    bank = openActiveBank(connection);
  }

  private void updateVoters(Consumer<ScriptedReplica> update) {
    getHome().getVoters().forEach(update);
    scheduler.advance(Duration.ofMillis(20));
  }

  private List<CompletableFuture<Outcome>> submitTransfers(int count, Duration interval) {
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      outcomes.add(bank.submit(createTransfer(1)));
      if (!interval.isZero()) {
        scheduler.advance(interval);
      }
    }
    return outcomes;
  }
}
