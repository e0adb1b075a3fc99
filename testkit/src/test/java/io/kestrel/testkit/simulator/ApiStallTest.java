package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.stage.StageId;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/**
 * Execution skips cuts for an API that has stalled, instead of waiting or queueing without limit.
 */
final class ApiStallTest {
  private final Simulation simulation = new Simulation(SimulationSettings.create(1, 4)).start();
  private final SimulatedReplica replica = simulation.getReplicas(0).get(1);

  @Test
  void apiResumesFromTheCurrentStateAfterSkippedCuts() {
    FrameClient bank = new FrameClient(simulation, replica).authenticateBank(0);
    FrameClient other =
        new FrameClient(simulation, simulation.getReplicas(0).get(2)).authenticateBank(0);
    long feedId = bank.startCall(Calls.subscribeToFeed(0));
    simulation.runFor(Duration.ofMillis(100));
    Cancellable stall = replica.stallStage(StageId.API);

    for (long count = 1; simulation.getLog().getCount("api_cuts_skipped") == 0; count++) {
      assertThat(count).as("transfers until the port is full").isLessThan(2_000);
      settleTransfer(other, count);
    }
    long position = settleTransfer(other, 2_000);
    simulation.runFor(Duration.ofMillis(300));
    assertThat(replica.getReplica().getLedger().getSize()).isGreaterThan(position);
    long readId =
        bank.startCall(Calls.getLinkedEntries(read -> read.setAccountId(0).setMaxCount(1)));
    stall.cancel();

    assertThat(bank.verifyEntries(bank.awaitAnswer(readId).getEntries()))
        .containsOnlyKeys(position);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(bank.getPushedEntries(ServerFrame::getFeed, feedId)).containsKey(position);
    assertThat(settleTransfer(bank, 2_001)).isGreaterThan(position);
  }

  private static long settleTransfer(FrameClient client, long id) {
    Transfer transfer = new Transfer(new UUID(0, id), 0, 1, 1, "EUR", new byte[0]);
    return client.awaitReceipts(client.submit(0, List.of(transfer)), 1).keySet().iterator().next();
  }
}
