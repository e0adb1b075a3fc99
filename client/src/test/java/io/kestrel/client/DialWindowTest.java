package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.scripted.ScriptedReplica;
import io.kestrel.protocol.api.ServerFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The connections of a large region's banks to a voter that has joined or restarted. */
class DialWindowTest extends ScriptedTestBase {
  private static final int BANK_COUNT = 40;
  private static final int LARGE_REGION_INTERVAL_MILLIS = 2_500;
  private static final Duration DIAL_WINDOW = Duration.ofSeconds(20);

  private final AtomicInteger joinerSessionCount = new AtomicInteger();

  @Test
  void spreadsConnectionsToJoinerAndSavesTransfersMeanwhile() {
    List<BankClient> banks = openBanks(LARGE_REGION_INTERVAL_MILLIS);

    replaceFirstVoter();
    scheduler.advance(ROUND_TRIP);
    List<CompletableFuture<Outcome>> outcomes =
        banks.stream().map(bank -> bank.submit(createTransfer(1))).toList();
    scheduler.advance(Duration.ofMillis(300));

    outcomes.forEach(outcome -> assertSaved(outcome, Duration.ZERO));
    scheduler.advance(Duration.ofSeconds(1));
    assertThat(joinerSessionCount.get()).isLessThan(BANK_COUNT / 4);
    scheduler.advance(DIAL_WINDOW);
    assertThat(joinerSessionCount).hasValue(BANK_COUNT);
  }

  @Test
  void spreadsConnectionsToRestartedVoter() {
    openBanks(LARGE_REGION_INTERVAL_MILLIS);
    ScriptedReplica voter = getHome().getVoters().get(0);
    countSessions(voter);

    voter.crash();
    voter.restart();

    scheduler.advance(Duration.ofSeconds(1));
    assertThat(joinerSessionCount.get()).isLessThan(BANK_COUNT / 4);
    scheduler.advance(DIAL_WINDOW);
    assertThat(joinerSessionCount).hasValue(BANK_COUNT);
  }

  @Test
  void connectsAtOnceInSmallRegion() {
    openBanks(250);

    replaceFirstVoter();
    scheduler.advance(Duration.ofMillis(10));

    assertThat(joinerSessionCount).hasValue(BANK_COUNT);
  }

  @Test
  void connectsAtOnceWhenTheOtherVotersAreNoQuorum() {
    openBanks(LARGE_REGION_INTERVAL_MILLIS);
    replaceFirstVoter();
    scheduler.advance(Duration.ofMillis(100));

    getHome().getVoters().get(1).crash();
    scheduler.advance(Duration.ofMillis(200));

    assertThat(joinerSessionCount).hasValue(BANK_COUNT);
  }

  @Test
  void currentReadUsesJoinerIfAnotherVoterWithholdsItsStatement() {
    List<BankClient> banks = openBanks(LARGE_REGION_INTERVAL_MILLIS);
    replaceFirstVoter();
    getHome()
        .getVoters()
        .get(1)
        .overrideCalls(call -> call.hasConfirmProgress() ? ServerFrame.getDefaultInstance() : null);
    scheduler.advance(Duration.ofMillis(100));

    Verified<?> balance = await(banks.get(0).getBalance(PAYER), Duration.ofSeconds(1));

    assertThat(balance.freshness().isStale()).isFalse();
  }

  private List<BankClient> openBanks(int pushIntervalMillis) {
    for (ScriptedReplica voter : getHome().getVoters()) {
      // The look-up of former keys needs a current read, which connects to all voters.
      voter.markBanksMigrated();
      voter.markBanksStartedMigrated();
      voter.filterOutput(
          frame ->
              frame.hasState()
                  ? frame.toBuilder()
                      .setState(
                          frame.getState().toBuilder().setPushIntervalMillis(pushIntervalMillis))
                      .build()
                  : frame);
    }
    return IntStream.range(0, BANK_COUNT).mapToObj(index -> openActiveBank()).toList();
  }

  private void replaceFirstVoter() {
    List<ScriptedReplica> voters = new ArrayList<>(getHome().getVoters());
    voters.set(0, getHome().createReplicas(1).get(0));
    countSessions(voters.get(0));
    getHome().changeVoters(voters);
  }

  private void countSessions(ScriptedReplica voter) {
    voter.filterOutput(
        frame -> {
          joinerSessionCount.addAndGet(frame.hasHello() ? 1 : 0);
          return frame;
        });
  }
}
