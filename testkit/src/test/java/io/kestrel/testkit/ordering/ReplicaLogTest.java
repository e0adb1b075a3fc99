package io.kestrel.testkit.ordering;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainLink;
import io.kestrel.core.chain.LogLocation;
import io.kestrel.core.chain.ReplicaLog;
import io.kestrel.core.store.WriteAheadLog;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.testkit.disk.SimulatedDisk;
import io.kestrel.testkit.disk.SimulatedStorage;
import io.kestrel.testkit.simulator.FastSignatureScheme;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class ReplicaLogTest {
  private static final Genesis GENESIS = ChainHarness.createGenesis(2);
  private static final byte[] VOTE_STATE = {1, 2, 3};

  /** These fill several of the simulated log files, which are the unit of pruning. */
  private static final int BATCH_COUNT = 40;

  private static final int PAYLOAD_BYTES = 4_000;

  private final SimulatedDisk disk = new SimulatedDisk();
  private ChainHarness harness = new ChainHarness(GENESIS, 0, disk);

  @Test
  void replaysBatchesOfAllChainsAndTheLastVoteState() {
    assertThat(harness.log.getVoteState()).isNull();
    writeVoteState(new byte[] {9});
    Batch remote = appendBatches(1, 3);
    Batch own = appendBatches(0, 2);
    writeVoteState(VOTE_STATE);

    restartAfterPowerLoss();

    assertThat(harness.getTipHeader(1)).isEqualTo(remote.getHeader());
    assertThat(harness.getTipHeader(0)).isEqualTo(own.getHeader());
    assertThat(harness.log.getVoteState()).isEqualTo(VOTE_STATE);
  }

  @Test
  void replaysTheCertifiedOneOfSeveralProposalsFromBeforeARestart() {
    Batch certified = createBatch(0, 1);
    harness.log.storeProposal(certified);
    harness.log.storeProposal(createBatch(0, 2));
    writeVoteState(VOTE_STATE);
    restartAfterPowerLoss();
    harness.log.storeProposal(certified);
    harness.appendBatch(certified);
    Batch next = appendBatches(0, 1);
    writeVoteState(VOTE_STATE);

    restartAfterPowerLoss();

    Chain chain = harness.chains.getChain(0);
    assertThat(chain.getHeader(1)).isEqualTo(certified.getHeader());
    assertThat(chain.getHeader(2)).isEqualTo(next.getHeader());
  }

  @Test
  void pruningDropsOldBatchesAndKeepsTheVoteState() {
    writeVoteState(VOTE_STATE);
    appendBatches(1, BATCH_COUNT);
    LogLocation first = harness.chains.getChain(1).getLink(1).getLocation();
    LogLocation last = harness.chains.getChain(1).getLastLink().getLocation();

    pruneRemoteChain(BATCH_COUNT - 1);
    restartAfterPowerLoss();

    assertThat(harness.log.readBatch(first)).isNull();
    assertThat(harness.log.readBatch(last)).isNotNull();
    assertThat(harness.log.getVoteState()).isEqualTo(VOTE_STATE);
  }

  @Test
  void pruningKeepsTheProposalOfALock() {
    Batch locked = createBatch(0, 1);
    harness.log.storeProposal(locked);
    writeVoteState(VOTE_STATE);
    appendBatches(1, BATCH_COUNT);

    pruneRemoteChain(BATCH_COUNT);
    restartAfterPowerLoss();

    assertThat(harness.log.findProposal(locked.getHeaderHash()))
        .extracting(Batch::getHeader)
        .isEqualTo(locked.getHeader());
  }

  @Test
  void proposalWithoutACertificateDoesNotPinTheLog() {
    Batch locked = createBatch(0, 1);
    harness.log.storeProposal(locked);
    writeVoteState(VOTE_STATE);
    appendBatches(1, BATCH_COUNT);
    LogLocation first = harness.chains.getChain(1).getLink(1).getLocation();

    pruneRemoteChain(BATCH_COUNT);
    harness.appendBatch(locked);
    writeVoteState(VOTE_STATE);
    restartAfterPowerLoss();

    assertThat(harness.log.readBatch(first)).isNull();
    assertThat(harness.getTipHeader(0)).isEqualTo(locked.getHeader());
  }

  @Test
  void batchThatExecutionIsAboutToReadKeepsItsRecord() {
    appendBatches(1, 1);
    ChainLink link = harness.chains.getChain(1).getLink(1);
    Payload expected = harness.chains.loadPayload(link);
    harness.chains.releasePayload(link);
    Supplier<Payload> payload = harness.chains.preparePayloadRead(link);
    appendBatches(0, BATCH_COUNT);

    harness.chains.prune(
        ChainHeights.create(new TreeMap<>(Map.of(0, BATCH_COUNT - 1L))), _ -> false);
    harness.runDiskTasks();

    assertThat(payload.get().toBytes()).isEqualTo(expected.toBytes());
  }

  @Test
  void batchesThatNoCutOrdersDoNotPinTheLog() {
    Batch unordered = appendBatches(1, 2);
    appendBatches(0, BATCH_COUNT);
    LogLocation first = harness.chains.getChain(0).getLink(1).getLocation();

    harness.chains.prune(
        ChainHeights.create(new TreeMap<>(Map.of(0, BATCH_COUNT - 1L))), _ -> false);
    harness.runDiskTasks();

    assertThat(harness.log.readBatch(first)).isNull();
    assertThat(harness.log.readBatch(harness.chains.getChain(1).getLink(1).getLocation()))
        .isNotNull();
    restartAfterPowerLoss();
    assertThat(harness.getTipHeader(1)).isEqualTo(unordered.getHeader());
  }

  @Test
  void damageClearsTheVoteStateForEveryLaterStart() {
    appendBatches(1, BATCH_COUNT);
    writeVoteState(VOTE_STATE);
    String firstFile =
        disk.listPaths().stream()
            .filter(path -> path.contains("log/"))
            .sorted()
            .findFirst()
            .orElseThrow();
    disk.flipBit(firstFile, PAYLOAD_BYTES, 0);

    restartAfterPowerLoss();
    assertThat(harness.log.getVoteState()).isNull();
    harness.runDiskTasks();
    disk.flipBit(firstFile, PAYLOAD_BYTES, 0);
    restartAfterPowerLoss();

    assertThat(harness.log.getVoteState()).isNull();
  }

  @Test
  void onlyNewDamageClearsAVoteStateThatFollowsARecovery() {
    appendBatches(1, BATCH_COUNT);
    writeVoteState(VOTE_STATE);
    String firstFile =
        disk.listPaths().stream().filter(path -> path.endsWith(".log")).findFirst().orElseThrow();
    disk.flipBit(firstFile, 3 * PAYLOAD_BYTES, 0);
    restartAfterPowerLoss();
    assertThat(harness.log.getVoteState()).isNull();
    writeVoteState(VOTE_STATE);

    restartAfterPowerLoss();
    assertThat(harness.log.getVoteState()).isEqualTo(VOTE_STATE);

    disk.flipBit(firstFile, PAYLOAD_BYTES, 0);
    restartAfterPowerLoss();
    assertThat(harness.log.getVoteState()).isNull();
  }

  @Test
  void refusesToFormatALogThatHasRecords() {
    writeVoteState(VOTE_STATE);
    WriteAheadLog log =
        SimulatedStorage.open(
                disk, _ -> {}, _ -> {}, FastSignatureScheme.INSTANCE, new SplittableRandom(1))
            .log();

    assertThatThrownBy(() -> ReplicaLog.format(log, VOTE_STATE, () -> {}))
        .hasMessageContaining("must not be formatted");
  }

  private Batch createBatch(int clusterId, int variant) {
    byte[] content = new byte[PAYLOAD_BYTES];
    content[0] = (byte) variant;
    Payload payload =
        new Payload(List.of(), List.of(new EncodedCommand(content)), List.of(), List.of(), null);
    return ChainHarness.createChild(
        harness.getTipHeader(clusterId), ChainHeights.EMPTY, MergeFields.INITIAL, payload);
  }

  /** Returns the last of the appended batches. */
  private Batch appendBatches(int clusterId, int count) {
    List<Batch> batches = new ArrayList<>();
    while (batches.size() < count) {
      batches.add(createBatch(clusterId, 0));
      harness.appendBatch(batches.getLast());
      harness.runDiskTasks();
    }
    return batches.getLast();
  }

  private void writeVoteState(byte[] state) {
    harness.log.writeVoteState(state, () -> {});
    harness.runDiskTasks();
  }

  private void pruneRemoteChain(long baseHeight) {
    harness.chains.prune(ChainHeights.create(new TreeMap<>(Map.of(1, baseHeight))), _ -> false);
    harness.runDiskTasks();
  }

  private void restartAfterPowerLoss() {
    disk.losePower(new SplittableRandom(1));
    harness = new ChainHarness(GENESIS, 0, disk);
  }
}
