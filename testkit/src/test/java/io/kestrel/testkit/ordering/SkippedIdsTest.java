package io.kestrel.testkit.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.adapter.ChainControlAdapter;
import io.kestrel.core.stage.ChainControl;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.RangeSet;
import io.kestrel.core.sync.index.HistoryIndexer;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.Recovery;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.testkit.disk.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which gaps a replica may cover with the keys of its own chain's batches. */
class SkippedIdsTest {
  private static final long SNAPSHOT_SIZE = 100;

  private final Genesis genesis = ChainHarness.createGenesis(1);

  @Test
  void ownBatchesCoverTheGapOfAnEmptyReplica() {
    assertThat(skipFirstBatch(genesis).isOwnClusterComplete()).isTrue();
  }

  @Test
  void ownBatchesDoNotCoverARecoveredPrefix() {
    assertThat(skipFirstBatch(createRecoveredGenesis()).isOwnClusterComplete()).isFalse();
  }

  @Test
  void indexIsIncompleteUntilTheRecoveredPrefixIsRestored() {
    assertThat(createIndexer(createHarness(createRecoveredGenesis())).isOwnClusterComplete())
        .isFalse();
  }

  @Test
  void discardsTheSkippedIdsOfAnEarlierRelease() {
    ChainHarness harness = createHarness(genesis);
    RangeSet gap = new RangeSet(new PositionRange(0, SNAPSHOT_SIZE));
    harness
        .storage
        .idIndex()
        .replaceState(
            new ByteWriter()
                .writeByte(1)
                .writeLong(SNAPSHOT_SIZE)
                .write(new RangeSet())
                .write(gap)
                .writeList(List.of())
                .toByteArray());
    HistoryIndexer indexer = createIndexer(harness);

    indexer.recordRestore(indexer.loadState(), SNAPSHOT_SIZE);

    assertThat(indexer.isOwnClusterComplete()).isFalse();
  }

  /** Returns a restarted indexer whose snapshot has skipped the first batch of its chain. */
  private HistoryIndexer skipFirstBatch(Genesis network) {
    ChainHarness source = createHarness(genesis);
    source.appendBatch(source.createBatch(0, ChainHeights.EMPTY, 0, Payload.EMPTY));
    source.pipeline.executeAll();
    ChainHarness harness = createHarness(network);
    harness.appendBatch(harness.createBatch(0, ChainHeights.EMPTY, 0, Payload.EMPTY));
    HistoryIndexer indexer = createIndexer(harness);
    ChainControl chains =
        new ChainControlAdapter(harness.chains, harness.log, harness.views, harness.dispatcher);
    indexer.retainSkippedIds(
        chains.listOwnKeys(source.executor.getExecutionPoint(), 0), 0, SNAPSHOT_SIZE, () -> {});
    indexer.recordRestore(0, SNAPSHOT_SIZE);
    indexer.flush(() -> {});
    harness.runDiskTasks();

    // The snapshot's ledger lacks no prefix.
    HistoryIndexer restarted = createIndexer(harness, source.ledger);
    restarted.loadState();
    return restarted;
  }

  private Genesis createRecoveredGenesis() {
    return genesis.withRecovery(
        new Recovery(
            new TreeHead(SNAPSHOT_SIZE / 2, genesis.getNetworkId()),
            genesis,
            genesis.getNetworkId(),
            List.of(new Recovery.Successor("region-0", 0)),
            genesis.getOperators(),
            List.of(),
            SNAPSHOT_SIZE / 2));
  }

  private static ChainHarness createHarness(Genesis network) {
    return new ChainHarness(network, 0, new SimulatedDisk());
  }

  private HistoryIndexer createIndexer(ChainHarness harness) {
    return createIndexer(harness, harness.ledger);
  }

  private HistoryIndexer createIndexer(ChainHarness harness, Ledger ledger) {
    return new HistoryIndexer(harness.storage, ledger, 0, new UnusedWorkers());
  }
}
