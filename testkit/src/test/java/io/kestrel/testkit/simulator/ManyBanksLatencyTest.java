package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.BankClient;
import io.kestrel.client.Outcome;
import io.kestrel.client.RegionConnection;
import io.kestrel.client.Signer;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One connection has 500 active banks. */
class ManyBanksLatencyTest {
  private static final int FIRST_BANK_ID = SimulatedBanks.BANKS_PER_REGION;
  private static final int BANK_COUNT = 500;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private Simulation simulation;
  private final List<BankClient> banks = new ArrayList<>();

  @Test
  @ExpectedToFail(
      value = "Admission takes syncs of 500 ms for an overload, and delays or refuses transfers.",
      withExceptions = AssertionError.class)
  void slowClusterDoesNotMakeBanksWaitARoundTripForTheirTurn() {
    for (long seed = 1; seed <= 4; seed++) {
      assertLatencyWithSlowDisks(seed);
    }
  }

  private void assertLatencyWithSlowDisks(long seed) {
    simulation = new Simulation(SimulationSettings.create(seed, 4)).start();
    banks.clear();
    openBanks();
    measureLatenciesMillis(Duration.ofSeconds(1));
    simulation.getReplicas().forEach(replica -> replica.setSyncDuration(Duration.ofMillis(500)));
    measureLatenciesMillis(Duration.ofSeconds(4));

    LongSummaryStatistics latencies = measureLatenciesMillis(Duration.ofSeconds(3));
    simulation.runFor(Duration.ofSeconds(4));

    assertThat(latencies.getCount()).isEqualTo(3_000);
    assertThat(latencies.getMax()).isLessThan(2_500);
  }

  private void openBanks() {
    List<RegistryOperation> operations = new ArrayList<>();
    for (int bankId = FIRST_BANK_ID; bankId < FIRST_BANK_ID + BANK_COUNT; bankId++) {
      operations.addAll(simulation.getBanks().createAdmission(bankId, /* clusterId= */ 0));
    }
    simulation.await(
        "the banks are admitted",
        simulation.getOperator().submit(Scope.NETWORK, operations),
        TIMEOUT);
    RegionConnection connection = simulation.openConnection("many-banks", 0);
    for (int bankId = FIRST_BANK_ID; bankId < FIRST_BANK_ID + BANK_COUNT; bankId++) {
      Signer signer =
          Signer.create(FastSignatureScheme.INSTANCE, simulation.getKeys().getBankKey(bankId));
      banks.add(connection.openBank(bankId, 0, signer));
    }
    simulation.await("the banks are connected", connection.awaitReady(), TIMEOUT);
  }

  /** Submits one transfer per millisecond. The result grows as they are saved. */
  private LongSummaryStatistics measureLatenciesMillis(Duration duration) {
    LongSummaryStatistics latencies = new LongSummaryStatistics();
    for (int millis = 0; millis < duration.toMillis(); millis++) {
      BankClient bank = banks.get(simulation.getRandom().nextInt(BANK_COUNT));
      Transfer transfer = simulation.getBanks().createTransfer(bank.getBankId());
      simulation.getBanks().recordSigned(transfer);
      long startNanos = simulation.getEvents().getNowNanos();
      var _ =
          bank.submit(transfer)
              .thenAccept(
                  outcome -> {
                    if (outcome instanceof Outcome.Saved) {
                      latencies.accept(
                          (simulation.getEvents().getNowNanos() - startNanos) / 1_000_000);
                    }
                  });
      simulation.runFor(Duration.ofMillis(1));
    }
    return latencies;
  }
}
