package io.kestrel.testkit.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.execution.ExecutionListener;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegionOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.Topology;
import io.kestrel.testkit.disk.SimulatedDisk;
import io.kestrel.testkit.fixture.CommandSigner;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The real merge rules, commit tracker and executor, with each cluster as one correct participant.
 * A seed chooses the deliveries, one-way partitions, imports, complaints and retirements.
 */
final class MergeModel {
  private static final int STEP_COUNT = 400;
  private static final int MEAN_PARTITION_STEP_COUNT = 25;
  private static final int RECOVERY_ROUND_COUNT = 24;
  private static final List<Genesis> GENESES =
      Stream.of(3, 3, 4, 5).map(ChainHarness::createGenesis).toList();

  private final RandomGenerator random;
  private final CommandSigner signer;
  private final List<ChainHarness> clusters = new ArrayList<>();
  private final List<List<Batch>> certifiedBatches = new ArrayList<>();
  private final List<CutId> canonicalCuts = new ArrayList<>();
  private final boolean[][] isConnected;
  private final double complaintProbability;
  private int remainingRetirementCount;

  MergeModel(long seed) {
    random = new SplittableRandom(seed);
    Genesis genesis = GENESES.get(random.nextInt(GENESES.size()));
    int clusterCount = genesis.getClusters().size();
    signer = ChainHarness.KEYS.createCommandSigner(genesis);
    isConnected = new boolean[clusterCount][clusterCount];
    complaintProbability = random.nextDouble(0.5);
    remainingRetirementCount = random.nextInt(clusterCount - 1);
    for (int clusterId = 0; clusterId < clusterCount; clusterId++) {
      clusters.add(new ChainHarness(genesis, clusterId, new SimulatedDisk()));
      clusters.getLast().executor.addListener(new CutChecker());
      certifiedBatches.add(new ArrayList<>());
    }
  }

  /** Runs the random steps, and then requires that a connected network orders every batch. */
  void run() {
    for (int step = 0; step < STEP_COUNT; step++) {
      if (step == 0 || random.nextInt(MEAN_PARTITION_STEP_COUNT) == 0) {
        drawLinks(random.nextDouble(0.2, 1));
      }
      runStep(random.nextInt(clusters.size()), true);
    }
    List<Integer> heights = certifiedBatches.stream().map(List::size).toList();
    drawLinks(1);
    for (int step = 0; step < RECOVERY_ROUND_COUNT * clusters.size(); step++) {
      runStep(step % clusters.size(), false);
    }
    for (ChainHarness cluster : clusters) {
      for (int clusterId : cluster.ledger.getTopology().clusterIds()) {
        assertThat(cluster.executor.getExecutedHeight(clusterId))
            .as("progress of clusterId=%d", clusterId)
            .isGreaterThan(heights.get(clusterId));
      }
    }
  }

  private void drawLinks(double connectionProbability) {
    for (boolean[] row : isConnected) {
      for (int index = 0; index < row.length; index++) {
        row[index] = random.nextDouble() < connectionProbability;
      }
    }
  }

  private void runStep(int clusterId, boolean isAdversarial) {
    ChainHarness cluster = clusters.get(clusterId);
    for (int originId = 0; originId < clusters.size(); originId++) {
      List<Batch> batches = certifiedBatches.get(originId);
      int height = (int) cluster.chains.getHeight(originId);
      if (isConnected[clusterId][originId]) {
        batches
            .subList(height, (int) drawHeight(height, batches.size(), isAdversarial))
            .forEach(cluster::appendBatch);
      }
    }
    cluster.pipeline.executeAll();
    if (cluster.ledger.getTopology().clusterIds().contains(clusterId)) {
      boolean complains = isAdversarial && random.nextDouble() < complaintProbability;
      long complainedTerm =
          complains ? cluster.getTipHeader(clusterId).merge().term() + random.nextLong(1, 3) : 0;
      Batch batch =
          cluster.createBatch(
              clusterId,
              drawImports(clusterId, isAdversarial),
              complainedTerm,
              isAdversarial ? drawPayload(cluster.ledger.getTopology()) : Payload.EMPTY);
      certifiedBatches.get(clusterId).add(batch);
      checkImportsCoverAcceptedCut(batch.getHeader(), cluster.ledger.getTopology());
      cluster.appendBatch(batch);
      cluster.pipeline.executeAll();
    }
  }

  private long drawHeight(long minHeight, long maxHeight, boolean isAdversarial) {
    return isAdversarial && random.nextInt(3) == 0
        ? random.nextLong(minHeight, maxHeight + 1)
        : maxHeight;
  }

  private ChainHeights drawImports(int clusterId, boolean isAdversarial) {
    ChainHarness cluster = clusters.get(clusterId);
    Topology topology = cluster.ledger.getTopology();
    NavigableMap<Integer, Long> heights = new TreeMap<>();
    for (int otherId : topology.clusterIds()) {
      if (otherId != clusterId) {
        long minHeight =
            Math.max(
                cluster.getTipHeader(clusterId).imports().getHeight(otherId),
                cluster.executor.getExecutedHeight(otherId));
        long maxHeight =
            cluster.importRules.findImportableHeight(
                cluster.chains.getChain(otherId), minHeight, topology);
        heights.put(otherId, drawHeight(minHeight, maxHeight, isAdversarial));
      }
    }
    return cluster.importRules.closeImports(heights);
  }

  private Payload drawPayload(Topology topology) {
    if (remainingRetirementCount == 0 || random.nextInt(STEP_COUNT / 4) > 0) {
      return Payload.EMPTY;
    }
    remainingRetirementCount--;
    List<Integer> clusterIds = new ArrayList<>(topology.clusterIds());
    Collections.shuffle(clusterIds, random);
    Operation retirement = new RegionOperation.RetireRegion(clusterIds.get(0), clusterIds.get(1));
    return ChainHarness.createCommandPayload(
        signer.signCommand(Scope.NETWORK, List.of(retirement)));
  }

  /** Voters sync only what a header imports, so a receipt's durability rests on this. */
  private void checkImportsCoverAcceptedCut(BatchHeader header, Topology topology) {
    CutId accepted = header.merge().acceptedCut();
    if (accepted.height() > 0) {
      BatchHeader cut =
          certifiedBatches.get(accepted.clusterId()).get((int) accepted.height() - 1).getHeader();
      assertThat(topology.clusterIds())
          .as("P1: an acceptance imports all that its cut covers")
          .allMatch(
              clusterId -> header.getCoveredHeight(clusterId) >= cut.getCoveredHeight(clusterId));
    }
  }

  /** The first cluster to execute a cut at an index defines the canonical one. */
  private final class CutChecker implements ExecutionListener {
    private int cutCount;
    private int networkEpoch;

    @Override
    public void onCutExecuted(BatchHeader cut, boolean endsNetworkEpoch) {
      CutId cutId = cut.merge().acceptedCut();
      if (cutCount == canonicalCuts.size()) {
        canonicalCuts.add(cutId);
      }
      assertThat(cutId).as("P2: one sequence of cuts").isEqualTo(canonicalCuts.get(cutCount++));
      assertThat(cutId.networkEpoch()).as("P5: no void cut executes").isEqualTo(networkEpoch);
      networkEpoch += endsNetworkEpoch ? 1 : 0;
    }
  }
}
