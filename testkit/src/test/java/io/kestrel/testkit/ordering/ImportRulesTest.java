package io.kestrel.testkit.ordering;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.core.merge.ImportRules;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.genesis.Topology;
import io.kestrel.testkit.disk.SimulatedDisk;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * Cluster 0 builds on three batches of cluster 1, and on one of cluster 2 that imports two of them.
 */
class ImportRulesTest {
  private final ChainHarness harness =
      new ChainHarness(ChainHarness.createGenesis(3), 0, new SimulatedDisk());
  private final ImportRules rules = harness.importRules;
  private final Topology topology = harness.ledger.getTopology();

  ImportRulesTest() {
    for (int count = 0; count < 3; count++) {
      harness.appendBatch(createBatch(1, Map.of(0, 0L, 2, 0L), 0));
    }
    harness.appendBatch(createBatch(2, Map.of(0, 0L, 1, 2L), 0));
  }

  @Test
  void closesImportsOverWhatTheirHeadersImport() {
    ChainHeights closed = rules.closeImports(new TreeMap<>(Map.of(1, 1L, 2, 1L)));

    assertThat(closed).isEqualTo(ChainHeights.create(new TreeMap<>(Map.of(1, 2L, 2, 1L))));
    assertThatCode(() -> verifyImports(Map.of(1, 2L, 2, 1L))).doesNotThrowAnyException();
  }

  @Test
  void importsOnlyHeadersWhoseImportsAreHeld() {
    harness.appendBatch(createBatch(2, Map.of(0, 0L, 1, 4L), 0));
    assertThat(rules.holdsImports(harness.getTipHeader(2), topology)).isFalse();
    assertThat(rules.findImportableHeight(harness.chains.getChain(2), 0, topology)).isEqualTo(1);

    harness.appendBatch(createBatch(1, Map.of(0, 0L, 2, 0L), 0));

    assertThat(rules.findImportableHeight(harness.chains.getChain(2), 0, topology)).isEqualTo(2);
  }

  @Test
  void importsNoHeaderOfALaterNetworkEpoch() {
    harness.appendBatch(createBatch(1, Map.of(0, 0L, 2, 0L), 1));

    assertThat(rules.findImportableHeight(harness.chains.getChain(1), 0, topology)).isEqualTo(3);
    assertRejected(Map.of(1, 4L, 2, 0L), "do not cover");
  }

  @Test
  void listsTheHashOfEachImportThatNoCutOfItsNetworkEpochProves() {
    BatchHeader parent = harness.getTipHeader(0);
    CutId cutId = new CutId(0, 1, 1, 4);
    MergeFields merge = new MergeFields(0, 1, 1, cutId, CutId.GENESIS);
    harness.appendBatch(
        ChainHarness.createChild(
            harness.getTipHeader(1),
            ChainHeights.create(new TreeMap<>(Map.of(0, 0L, 2, 1L))),
            merge,
            new Payload(List.of(), List.of(), List.of(), List.of(), null)));
    harness.appendBatch(createBatch(2, Map.of(0, 0L, 1, 2L), 0));
    ChainHeights covered = ChainHeights.create(new TreeMap<>(Map.of(1, 4L, 2, 1L)));
    ChainHeights uncovered = ChainHeights.create(new TreeMap<>(Map.of(1, 4L, 2, 2L)));

    assertThat(rules.listImportHashes(parent, covered, merge)).isEmpty();
    assertThat(rules.listImportHashes(parent, uncovered, merge))
        .as("hashes of imports beyond the cut")
        .endsWith(harness.getTipHeader(2).computeHash());
    assertThat(
            rules.listImportHashes(parent, covered, new MergeFields(1, 0, 0, cutId, CutId.GENESIS)))
        .hasSize(2);
  }

  @Test
  void ignoresImportsOfARetiredChain() {
    BatchHeader header = createBatch(1, Map.of(0, 0L, 2, 9L), 0).getHeader();

    assertThat(rules.holdsImports(header, new Topology(1, List.of(0, 1)))).isTrue();
  }

  @Test
  void rejectsImportsThatOmitWhatAnImportedHeaderImports() {
    assertRejected(Map.of(1, 1L, 2, 1L), "do not cover");
  }

  @Test
  void rejectsMissingUnknownAndOwnChains() {
    assertRejected(Map.of(1, 1L), "expected the other chains");
    assertRejected(Map.of(1, 1L, 7, 0L), "clusterId=7");
    assertRejected(Map.of(0, 0L, 1, 1L), "clusterId=0");
  }

  @Test
  void rejectsImportsBelowTheParentOrTheSnapshot() {
    harness.appendBatch(createBatch(0, Map.of(1, 2L, 2, 0L), 0));
    assertRejected(Map.of(1, 1L, 2, 0L), "clusterId=1 height=1");

    harness.chains.prune(ChainHeights.create(new TreeMap<>(Map.of(1, 3L))), _ -> false);

    assertRejected(Map.of(1, 2L, 2, 0L), "clusterId=1 height=2");
  }

  private void assertRejected(Map<Integer, Long> imports, String expectedReason) {
    assertThatThrownBy(() -> verifyImports(imports))
        .isInstanceOf(VerificationException.class)
        .hasMessageContaining(expectedReason);
  }

  private void verifyImports(Map<Integer, Long> imports) {
    rules.verifyImports(createBatch(0, imports, 0).getHeader(), harness.getTipHeader(0), topology);
  }

  private Batch createBatch(int clusterId, Map<Integer, Long> imports, int networkEpoch) {
    return ChainHarness.createChild(
        harness.getTipHeader(clusterId),
        ChainHeights.create(new TreeMap<>(imports)),
        new MergeFields(networkEpoch, 0, 0, CutId.GENESIS, CutId.GENESIS),
        Payload.EMPTY);
  }
}
