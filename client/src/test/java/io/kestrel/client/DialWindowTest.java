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

/** How the banks of a large region spread their work when a voter joins, leaves or restarts. */
class DialWindowTest extends ScriptedTestBase {
  private static final int BANK_COUNT = 40;
  private static final int LARGE_REGION_INTERVAL_MILLIS = 2_500;
  private static final Duration DIAL_WINDOW = Duration.ofSeconds(20);

  private final AtomicInteger joinerSessionCount = new AtomicInteger();
  private final List<RegionConnection> connections = new ArrayList<>();
  private boolean pushesProofs = true;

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

  @Test
  void spreadsFetchesOfAProofThatNoVoterPushes() {
    openBanks(LARGE_REGION_INTERVAL_MILLIS);
    pushesProofs = false;
    AtomicInteger fetchCount = new AtomicInteger();
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.overrideCalls(
          call -> {
            fetchCount.addAndGet(call.hasGetConfigurationProofs() ? 1 : 0);
            return null;
          });
    }

    replaceFirstVoter();

    scheduler.advance(Duration.ofSeconds(2));
    assertThat(fetchCount).hasValue(0);
    scheduler.advance(Duration.ofMillis(1_500));
    assertThat(fetchCount).hasValueBetween(BANK_COUNT / 4, BANK_COUNT * 3 / 4);
    scheduler.advance(Duration.ofMillis(1_500));
    assertThat(fetchCount).hasValue(BANK_COUNT);
  }

  @Test
  void spreadsTheClosingOfSessionsToRemovedVoter() {
    openBanks(LARGE_REGION_INTERVAL_MILLIS);
    ScriptedReplica removed = getHome().getVoters().get(0);

    replaceFirstVoter();

    scheduler.advance(Duration.ofSeconds(1));
    assertThat(removed.getSessionCount()).isBetween(BANK_COUNT / 4, BANK_COUNT * 3 / 4);
    scheduler.advance(Duration.ofMillis(1_500));
    assertThat(removed.getSessionCount()).isZero();
  }

  @Test
  void closingTheConnectionClosesItsSessionToRemovedVoter() {
    openBanks(LARGE_REGION_INTERVAL_MILLIS);
    ScriptedReplica removed = getHome().getVoters().get(0);
    replaceFirstVoter();
    scheduler.advance(ROUND_TRIP);

    connections.forEach(RegionConnection::close);
    scheduler.advance(ROUND_TRIP);

    assertThat(removed.getSessionCount()).isZero();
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
                  : frame.hasConfigurationProofs() && frame.getCallId() == 0 && !pushesProofs
                      ? null
                      : frame);
    }
    IntStream.range(0, BANK_COUNT)
        .forEach(index -> connections.add(openConnection(createBuilder())));
    return connections.stream().map(this::openActiveBank).toList();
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
