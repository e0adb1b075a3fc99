package io.kestrel.core.merge;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.genesis.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The rule that makes a cut self-contained: an acceptor's header imports, of each chain, at least
 * what its parent did and what each imported header does. A cluster that accepts a cut therefore
 * holds every batch that the cut covers. A non-acceptor's header imports nothing.
 */
public final class ImportRules {

  private final ChainStore chains;

  public ImportRules(ChainStore chains) {
    this.chains = chains;
  }

  /** Returns whether this replica holds all that {@code header} imports of the listed chains. */
  public boolean holdsImports(BatchHeader header, Topology topology) {
    ChainHeights imports = header.imports();
    for (int index = 0; index < imports.getCount(); index++) {
      int clusterId = imports.getClusterIdAt(index);
      if (imports.getHeightAt(index) > Math.max(0, chains.getHeight(clusterId))
          && topology.clusterIds().contains(clusterId)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the highest height of {@code chain}, from {@code minHeight}, that can be imported. */
  public long findImportableHeight(Chain chain, long minHeight, Topology topology) {
    long low = minHeight;
    long high = chain.getHeight();
    // The tip usually qualifies. Imports fall at a demotion, so the search may miss a higher one.
    for (long probe = high; low < high; probe = (low + high + 1) >>> 1) {
      BatchHeader header = chain.getHeader(probe);
      if (header.merge().networkEpoch() <= topology.networkEpoch()
          && holdsImports(header, topology)) {
        low = probe;
      } else {
        high = probe - 1;
      }
    }
    return low;
  }

  /** Raises {@code heights}, which are importable, to include what their headers import. */
  public ChainHeights closeImports(NavigableMap<Integer, Long> heights) {
    List<BatchHeader> headers = getImportedHeaders(ChainHeights.create(heights));
    long[] maxHeightByClusterId = new long[heights.isEmpty() ? 0 : heights.lastKey() + 1];
    for (BatchHeader header : headers) {
      ChainHeights indirect = header.imports();
      for (int index = 0; index < indirect.getCount(); index++) {
        int clusterId = indirect.getClusterIdAt(index);
        if (clusterId < maxHeightByClusterId.length) {
          maxHeightByClusterId[clusterId] =
              Math.max(maxHeightByClusterId[clusterId], indirect.getHeightAt(index));
        }
      }
    }
    NavigableMap<Integer, Long> closed = new TreeMap<>(heights);
    closed.replaceAll((clusterId, direct) -> Math.max(direct, maxHeightByClusterId[clusterId]));
    return ChainHeights.create(closed);
  }

  public List<BatchHeader> getImportedHeaders(ChainHeights imports) {
    List<BatchHeader> headers = new ArrayList<>(imports.getCount());
    for (int index = 0; index < imports.getCount(); index++) {
      headers.add(
          chains.getChain(imports.getClusterIdAt(index)).getHeader(imports.getHeightAt(index)));
    }
    return headers;
  }

  /** Returns the {@code importHashes} of the child of {@code parent}, given its other fields. */
  public List<Hash> listImportHashes(BatchHeader parent, ChainHeights imports, MergeFields merge) {
    List<Hash> hashes = new ArrayList<>();
    if (!areImportsListed(parent, imports, merge)) {
      for (int index = 0; index < imports.getCount(); index++) {
        Chain chain = chains.getChain(imports.getClusterIdAt(index));
        hashes.add(chain.getLink(imports.getHeightAt(index)).getTip().headerHash());
      }
    }
    return hashes;
  }

  /**
   * Returns whether the accepted cut lists the hash of each new import, so that a replica can prove
   * them without their certificates. A cut of an earlier network epoch may be gone with its chain.
   */
  private boolean areImportsListed(BatchHeader parent, ChainHeights imports, MergeFields merge) {
    CutId cutId = merge.acceptedCut();
    if (cutId.clusterId() == parent.clusterId()
        || cutId.networkEpoch() != merge.networkEpoch()
        || parent.merge().networkEpoch() != merge.networkEpoch()
        || imports.getHeight(cutId.clusterId()) != cutId.height()) {
      return false;
    }
    BatchHeader cut = chains.findCutHeader(cutId);
    for (int index = 0; cut != null && index < imports.getCount(); index++) {
      int clusterId = imports.getClusterIdAt(index);
      if (imports.getHeightAt(index)
          > Math.max(cut.getCoveredHeight(clusterId), parent.imports().getHeight(clusterId))) {
        return false;
      }
    }
    return cut != null;
  }

  /**
   * Checks the imports of {@code header}, of which {@link #holdsImports} is true.
   *
   * @throws VerificationException if they break the rule, or lie below this replica's snapshot
   */
  public void verifyImports(BatchHeader header, BatchHeader parent, Topology topology) {
    ChainHeights imports = header.imports();
    int expectedCount =
        topology.isAcceptor(header.clusterId()) ? topology.clusterIds().size() - 1 : 0;
    if (imports.getCount() != expectedCount) {
      throw new VerificationException(
          "imports=%s, expected %s of %s"
              .formatted(imports, expectedCount > 0 ? "the other chains" : "no chain", topology));
    }
    for (int index = 0; index < imports.getCount(); index++) {
      int clusterId = imports.getClusterIdAt(index);
      long height = imports.getHeightAt(index);
      Chain chain = chains.findChain(clusterId);
      if (clusterId == header.clusterId()
          || !topology.clusterIds().contains(clusterId)
          || chain == null
          || !chain.holdsHeight(height)
          || height < parent.imports().getHeight(clusterId)) {
        throw new VerificationException(
            "import of clusterId=%d height=%d is unknown, pruned or below the parent's imports=%s"
                .formatted(clusterId, height, parent.imports()));
      }
      verifyImportedHeader(header, chain.getHeader(height));
    }
  }

  private static void verifyImportedHeader(BatchHeader header, BatchHeader imported) {
    ChainHeights imports = header.imports();
    boolean covered = imported.merge().networkEpoch() <= header.merge().networkEpoch();
    for (int index = 0; covered && index < imports.getCount(); index++) {
      covered =
          imported.imports().getHeight(imports.getClusterIdAt(index)) <= imports.getHeightAt(index);
    }
    if (!covered) {
      throw new VerificationException(
          "imports=%s networkEpoch=%d do not cover the imported %s"
              .formatted(imports, header.merge().networkEpoch(), imported));
    }
  }
}
