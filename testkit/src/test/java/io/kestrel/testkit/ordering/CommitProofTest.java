package io.kestrel.testkit.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.stage.DayHistory;
import io.kestrel.core.stage.ExecutionPoint;
import io.kestrel.core.stage.TermHistory;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.Topology;
import io.kestrel.testkit.disk.SimulatedDisk;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CommitProofTest {
  private final SimulatedDisk disk = new SimulatedDisk();

  @Test
  void snapshotCommitsHeldCutsUpToItsOwnAlsoAfterARestart() {
    Genesis genesis = ChainHarness.createGenesis(3);
    ChainHarness harness = new ChainHarness(genesis, 1, disk);
    CutId provedCut = appendCut(harness, null);
    appendCut(harness, null);

    harness.dispatcher.executeHeldCuts(
        new ExecutionPoint(
            new CutId(0, 1, 1, 7),
            CutId.GENESIS,
            List.of(),
            TermHistory.startAt(provedCut),
            DayHistory.EMPTY),
        () -> {});
    harness.links.deliverPending();
    assertThat(harness.executor.getExecutedCut()).isEqualTo(provedCut);

    harness.storage.log().sync(() -> {});
    harness.runDiskTasks();
    ChainHarness restarted = new ChainHarness(genesis, 1, disk);
    restarted.pipeline.executeAll();
    assertThat(restarted.executor.getExecutedCut()).isEqualTo(provedCut);
  }

  @Test
  void coordinatorAcceptsACutThatEndsItsEpochOnlyWithItsNextBatch() {
    ChainHarness harness = new ChainHarness(ChainHarness.createGenesis(1), 0, disk);
    Topology topology = harness.ledger.getTopology();

    appendCut(harness, harness.getTipHeader(0).configurationHash());
    assertThat(harness.dispatcher.getProtocol().findCommittedCuts(topology, CutId.GENESIS))
        .isEmpty();

    appendCut(harness, null);
    assertThat(harness.dispatcher.getProtocol().findCommittedCuts(topology, CutId.GENESIS))
        .hasSize(2);
  }

  private static CutId appendCut(ChainHarness harness, @Nullable Hash nextConfigurationHash) {
    BatchHeader parent = harness.getTipHeader(0);
    CutId cut = new CutId(0, 0, 0, parent.height() + 1);
    harness.appendBatch(
        Batch.create(
            Payload.EMPTY.toBytes(),
            payloadHash ->
                new BatchHeader(
                    parent.networkId(),
                    0,
                    parent.epoch(),
                    parent.configurationHash(),
                    cut.height(),
                    parent.computeHash(),
                    parent.timestampMillis(),
                    payloadHash,
                    nextConfigurationHash,
                    ChainHeights.EMPTY,
                    new MergeFields(0, 0, 0, cut, parent.merge().acceptedCut()))));
    return cut;
  }
}
