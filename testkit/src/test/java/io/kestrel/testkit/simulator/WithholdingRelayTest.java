package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Outcome;
import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.testkit.byzantine.Liar;
import io.kestrel.testkit.workload.Action.Behavior;
import io.kestrel.testkit.workload.PacketConditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One voter of every region withholds batches, so a repair can meet a second liar. */
class WithholdingRelayTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private Simulation simulation;

  /** {@code liarIndexes} has one digit for each region. */
  @ParameterizedTest
  @CsvSource({"0, 1003", "7, 3103", "10, 2222"})
  void silentSourceDelaysNoReceiptBeyond1500Millis(long seed, String liarIndexes) {
    simulation =
        new Simulation(
            SimulationSettings.create(seed, 4, 4, 4, 4)
                .withSnapshotInterval(SnapshotInterval.DEFAULT));
    simulation.getLinks().setPacketConditions(PacketConditions.REFERENCE.withUdpBlocked(true));
    List<Liar> liars = new ArrayList<>();
    for (int clusterId = 0; clusterId < liarIndexes.length(); clusterId++) {
      liars.add(new Liar(simulation.getGenesis(), clusterId));
      simulation
          .getReplicas(clusterId)
          .get(liarIndexes.charAt(clusterId) - '0')
          .setHooks(liars.getLast());
    }
    simulation.start();
    submitTransfers(Duration.ofSeconds(3));

    liars.forEach(liar -> liar.setBehaviors(Set.of(Behavior.WITHHOLD)));

    for (CompletableFuture<Duration> latency : submitTransfers(Duration.ofSeconds(6))) {
      assertThat(simulation.await("an outcome", latency, TIMEOUT))
          .isLessThan(Duration.ofMillis(1_500));
    }
  }

  /** Returns the latency of each transfer, or {@link #TIMEOUT} if it is not saved. */
  private List<CompletableFuture<Duration>> submitTransfers(Duration duration) {
    Duration interval = Duration.ofMillis(100);
    List<CompletableFuture<Duration>> latencies = new ArrayList<>();
    for (long round = duration.dividedBy(interval); round > 0; round--) {
      long startNanos = simulation.getEvents().getNowNanos();
      for (int clusterId = 0; clusterId < simulation.getRegions().size(); clusterId++) {
        latencies.add(
            simulation
                .getBanks()
                .submitNew(SimulatedBanks.getFirstBankId(clusterId))
                .thenApply(
                    outcome ->
                        outcome instanceof Outcome.Saved
                            ? Duration.ofNanos(simulation.getEvents().getNowNanos() - startNanos)
                            : TIMEOUT));
      }
      simulation.runFor(interval);
    }
    return latencies;
  }
}
