package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.BankClient;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.Outcome;
import io.kestrel.client.RegionConnection;
import io.kestrel.client.Signer;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Load beyond what the first region's signature checks can carry, on virtual time. */
class OverloadTest {
  private static final int SUSTAINABLE_RATE = 2_000;
  private static final Duration NORMAL_LATENCY = Duration.ofMillis(300);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int HEAVY_BANK = 0;
  private static final int LIGHT_BANK = 1;

  private final Simulation simulation =
      new Simulation(
          SimulationSettings.create(1, 4, 4, 4).withSnapshotInterval(SnapshotInterval.DEFAULT));
  private final List<Outcome> outcomes = new ArrayList<>();
  private RegionConnection connection;
  private BankClient heavyBank;

  @Test
  void keepsThroughputAtThreeTimesTheSustainableLoadAndRecovers() {
    startNetwork(SUSTAINABLE_RATE);
    heavyBank = openUnbatchedBank();
    runLoad(SUSTAINABLE_RATE / 2, 2);

    runLoad(3 * SUSTAINABLE_RATE, 6);
    long savedCount = runLoad(3 * SUSTAINABLE_RATE, 8);
    assertThat(savedCount / 8).isGreaterThan(SUSTAINABLE_RATE * 8 / 10);
    assertThat(measureLatency(openBank(LIGHT_BANK), LIGHT_BANK)).isLessThan(Duration.ofSeconds(1));

    runLoad(SUSTAINABLE_RATE / 2, 10);
    assertThat(measureLatency(heavyBank, HEAVY_BANK)).isLessThan(NORMAL_LATENCY);
    assertThat(outcomes)
        .noneMatch(Outcome.Unknown.class::isInstance)
        .filteredOn(Outcome.Refused.class::isInstance)
        .isNotEmpty()
        .allMatch(outcome -> ((Outcome.Refused) outcome).code() == ErrorCode.OVERLOADED);
    assertThat(simulation.getLog().getCount("term_changed")).isZero();
  }

  @Test
  void overloadOfSlowSignatureChecksReplacesNoLeader() {
    startNetwork(SUSTAINABLE_RATE / 8);
    heavyBank = openUnbatchedBank();

    runLoad(SUSTAINABLE_RATE / 2, 10);

    assertThat(simulation.getLog().getCount("view_changed")).isZero();
  }

  @Test
  void lastingOverloadLeavesNoLongQueue() {
    startNetwork(SUSTAINABLE_RATE);
    heavyBank = openUnbatchedBank();
    runLoad(SUSTAINABLE_RATE / 2, 1);
    runLoad(3 * SUSTAINABLE_RATE, 8);

    runLoad(SUSTAINABLE_RATE / 2, 4);

    assertThat(measureLatency(heavyBank, HEAVY_BANK)).isLessThan(NORMAL_LATENCY);
  }

  /** The flooding bank ignores refusals, uses every voter, repeats requests and reads nothing. */
  @ParameterizedTest
  @CsvSource({
    "2000, 8000, 6, false",
    "2000, 8000, 6, true",
    "8000, 24000, 4, false",
    "8000, 24000, 4, true"
  })
  void floodOfOneBankStarvesNeitherAnotherBankNorOrdering(
      int sustainableRate, int floodRate, int seconds, boolean repeatsTransfers) {
    startNetwork(sustainableRate);
    List<FrameClient> sessions =
        simulation.getReplicas(0).stream()
            .map(replica -> new FrameClient(simulation, replica).authenticateBank(HEAVY_BANK))
            .toList();
    long firstExpiryMillis = sessions.getFirst().getChainTimeMillis() + 60_000;
    Transfer repeated = simulation.getBanks().createTransfer(HEAVY_BANK);
    sessions.getLast().setWritable(false);

    List<Duration> latencies = new ArrayList<>();
    int requestsPerMilli = floodRate / 1_000 / sessions.size();
    for (int millis = 0; millis < seconds * 1_000; millis++) {
      for (FrameClient session : sessions) {
        for (int count = 0; count < requestsPerMilli; count++) {
          Transfer transfer =
              repeatsTransfers ? repeated : simulation.getBanks().createTransfer(HEAVY_BANK);
          session.startCall(
              session.createSubmit(
                  HEAVY_BANK,
                  firstExpiryMillis + (long) requestsPerMilli * millis + count,
                  List.of(transfer)));
        }
        session.startCall(Calls.getCheckpoint());
      }
      if (millis % 100 == 0) {
        long startNanos = simulation.getEvents().getNowNanos();
        var _ =
            simulation
                .getBanks()
                .submitNew(LIGHT_BANK)
                .thenRun(
                    () ->
                        latencies.add(
                            Duration.ofNanos(simulation.getEvents().getNowNanos() - startNanos)));
      }
      simulation.runFor(Duration.ofMillis(1));
    }
    simulation.runUntil(
        "all outcomes", () -> simulation.getBanks().getOpenSubmissionCount() == 0, TIMEOUT);

    assertThat(simulation.getLog().getCount("outcome_saved")).isEqualTo(latencies.size());

    assertThat(Collections.max(latencies)).isLessThan(Duration.ofSeconds(1));
    assertThat(simulation.getLog().getCount("term_changed")).isZero();
    assertThat(simulation.getLog().getCount("view_changed")).isZero();
  }

  private void startNetwork(int signaturesPerSecond) {
    Duration signatureTime = Duration.ofSeconds(1).dividedBy(signaturesPerSecond);
    simulation
        .getReplicas(0)
        .forEach(replica -> replica.setHooks(new SlowVerification(signatureTime)));
    simulation.start();
  }

  private BankClient openUnbatchedBank() {
    connection =
        simulation.openConnection("heavy", 0, ClientSettings.DEFAULT.withMaxTransfersPerRequest(1));
    return openBank(HEAVY_BANK);
  }

  private BankClient openBank(int bankId) {
    return connection.openBank(
        bankId,
        0,
        Signer.create(FastSignatureScheme.INSTANCE, simulation.getKeys().getBankKey(bankId)));
  }

  /** Submits at {@code ratePerSecond}, and returns how many transfers were saved meanwhile. */
  private long runLoad(int ratePerSecond, int seconds) {
    int firstIndex = outcomes.size();
    for (int millis = 0; millis < seconds * 1_000; millis++) {
      for (int count = 0; count < ratePerSecond / 1_000; count++) {
        var _ = heavyBank.submit(createTransfer(HEAVY_BANK)).thenAccept(outcomes::add);
      }
      simulation.runFor(Duration.ofMillis(1));
    }
    return outcomes.subList(firstIndex, outcomes.size()).stream()
        .filter(Outcome.Saved.class::isInstance)
        .count();
  }

  private Duration measureLatency(BankClient bank, int bankId) {
    CompletableFuture<Outcome> outcome = bank.submit(createTransfer(bankId));
    Duration latency = simulation.runUntil("an outcome", outcome::isDone, TIMEOUT);
    assertThat(outcome.join()).isInstanceOf(Outcome.Saved.class);
    return latency;
  }

  private Transfer createTransfer(int bankId) {
    Transfer transfer = simulation.getBanks().createTransfer(bankId);
    simulation.getBanks().recordSigned(transfer);
    return transfer;
  }
}
