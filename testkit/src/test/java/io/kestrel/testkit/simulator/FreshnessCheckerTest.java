package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.TopologyEntry;
import io.kestrel.protocol.genesis.ClusterSet;
import io.kestrel.protocol.receipt.Checkpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each read has a checkpoint of cluster 2 that lacks one earlier receipt. */
class FreshnessCheckerTest {
  private static final int HOME_CLUSTER_ID = 0;
  private static final int SIGNER_CLUSTER_ID = 2;

  private final Simulation simulation =
      new Simulation(SimulationSettings.create(1, 4, 4, 4)).start();
  private final Checkpoint checkpoint = awaitReceipt(simulation, SIGNER_CLUSTER_ID).getCheckpoint();
  private final List<Entry> entries = new ArrayList<>(simulation.getOrderChecker().getEntries());

  @Test
  void acceptsAFallbackCheckpointWithoutAReceiptOfTheFallback() {
    assertThatCode(() -> checkReadAfterReceipt(SIGNER_CLUSTER_ID)).doesNotThrowAnyException();
  }

  @Test
  void rejectsAFallbackCheckpointWithoutAReceiptOfTheHome() {
    assertThatThrownBy(() -> checkReadAfterReceipt(HOME_CLUSTER_ID))
        .hasMessageContaining("P3: a current read");
  }

  @Test
  void rejectsACheckpointWithoutAReceiptOfTheSuccessor() {
    entries.set(
        entries.size() - 1,
        new TopologyEntry(
            entries.getLast().origin(),
            ClusterSet.fromTopology(simulation.getGenesis().getTopology()),
            List.of(),
            List.of(new TopologyEntry.Retirement(HOME_CLUSTER_ID, SIGNER_CLUSTER_ID))));

    assertThatThrownBy(() -> checkReadAfterReceipt(SIGNER_CLUSTER_ID))
        .hasMessageContaining("P3: a current read");
  }

  private void checkReadAfterReceipt(int receiptClusterId) {
    FreshnessChecker checker =
        new FreshnessChecker(simulation.getLog().createDiagnostics("test"), entries);
    checker.recordReceipt(awaitReceipt(simulation, receiptClusterId));
    checker.startRead(HOME_CLUSTER_ID).accept(new Verified<>(checkpoint, checkpoint));
  }

  private static TransferReceipt awaitReceipt(Simulation simulation, int clusterId) {
    Outcome outcome =
        simulation.await(
            "a receipt of clusterId=" + clusterId,
            simulation.getBanks().submitNew(SimulatedBanks.getFirstBankId(clusterId)),
            Duration.ofSeconds(30));
    return ((Outcome.Saved) outcome).receipt();
  }
}
