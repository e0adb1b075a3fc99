package io.kestrel.testkit.byzantine;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.batch.RestartNonce;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.simulator.SimulationSettings;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class BarrierOmissionTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private @Nullable BatchHeader parent;

  @Test
  void votersPrepareNoBarrierThatOmitsAVotedCut() {
    Simulation simulation =
        new Simulation(SimulationSettings.create(1, 4, 4, 4)).setAcceptanceVotes(_ -> true);
    List<ScriptedLiar> voters =
        simulation.getReplicas(1).stream()
            .map(replica -> new ScriptedLiar(simulation, replica))
            .toList();
    simulation.start().getBanks().awaitReceipts(List.of(1), TIMEOUT);
    ScriptedLiar leader = voters.get(simulation.getReplicas(1).indexOf(simulation.findLeader(1)));

    leader.substituteProposal(this::omitNewCut);
    simulation.getBanks().awaitReceipts(List.of(1), TIMEOUT);
    simulation.finish(TIMEOUT);

    assertThat(leader.hasSubstituted()).isTrue();
    assertThat(leader.getSubstituteVoteCount()).as("votes for the barrier").isZero();
    assertThat(simulation.getLog().formatRecentLines()).contains("leave out a cut");
  }

  /** Replaces the batch that accepts a new cut by a barrier with the imports of its parent. */
  private @Nullable Batch omitNewCut(Batch batch) {
    BatchHeader previous = parent;
    BatchHeader header = batch.getHeader();
    parent = header;
    if (previous == null || previous.merge().equals(header.merge())) {
      return null;
    }
    Payload payload =
        new Payload(List.of(), List.of(), List.of(), List.of(new RestartNonce(1, 1)), null);
    return Batch.create(
        payload.toBytes(),
        payloadHash ->
            new BatchHeader(
                header.networkId(),
                header.clusterId(),
                header.epoch(),
                header.configurationHash(),
                header.height(),
                header.parentHash(),
                header.timestampMillis(),
                payloadHash,
                null,
                previous.imports(),
                previous.merge()));
  }
}
