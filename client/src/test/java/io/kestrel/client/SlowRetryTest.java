package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.scripted.ScriptedCluster;
import io.kestrel.client.scripted.ScriptedReplica;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The voters need seconds to prove the entries of old IDs, and order new transfers on time. */
class SlowRetryTest extends ScriptedTestBase {
  private static final Duration SUBMISSION_INTERVAL = Duration.ofMillis(5);

  /** Without a linger, a request has either a retry or a new transfer. */
  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void retriesOfOldIdsDelayNoNewTransfer(int lingerMillis) {
    List<Transfer> oldTransfers = Stream.generate(() -> createTransfer(1)).limit(1_200).toList();
    oldTransfers.forEach(transfer -> network.recordTransfer(BANK_ID, transfer));
    getHome().getVoters().forEach(ScriptedReplica::markBanksStartedMigrated);
    getHome().getVoters().forEach(voter -> voter.delayRetryReceipts(Duration.ofSeconds(8)));
    ClientSettings settings = ClientSettings.DEFAULT.withLinger(Duration.ofMillis(lingerMillis));
    BankClient bank = openActiveBank(openConnection(createBuilder().settings(settings)));
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    List<CompletableFuture<Duration>> latencies = new ArrayList<>();

    for (Transfer oldTransfer : oldTransfers) {
      outcomes.add(bank.submit(oldTransfer));
      scheduler.advance(SUBMISSION_INTERVAL);
      long startNanos = scheduler.getMonotonicNanos();
      CompletableFuture<Outcome> outcome = bank.submit(createTransfer(2));
      outcomes.add(outcome);
      latencies.add(
          outcome.thenApply(
              ignored -> Duration.ofNanos(scheduler.getMonotonicNanos() - startNanos)));
      scheduler.advance(SUBMISSION_INTERVAL);
    }

    outcomes.forEach(outcome -> assertSaved(outcome, Duration.ofSeconds(30)));
    assertThat(latencies.stream().map(CompletableFuture::join).max(Duration::compareTo))
        .get()
        .satisfies(
            latency -> assertThat(latency).isLessThan(ScriptedCluster.COMMIT_DELAY.plusMillis(20)));
  }
}
