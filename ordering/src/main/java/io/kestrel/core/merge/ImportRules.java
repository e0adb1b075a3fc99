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
import java.util.concurrent.TimeUnit;

/**
 * The rule that makes a cut self-contained: a header imports, of each chain, at least what its
 * parent did and what each imported header does. A cluster that accepts a cut therefore holds every
 * batch that the cut covers.
 */
public final class ImportRules {
  /** After an outage, a cluster continues its old time until its voters have compared clocks. */
  private static final long CLOCK_AGREEMENT_MILLIS = 2_000;

  /** Leaves time for both clusters' heartbeats and a round trip, also when CPU is short. */
  private static final long MAX_IMPORT_AGE_MILLIS = 10_000;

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
    // Imports and network epochs never decrease along a chain; the tip usually qualifies.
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
   * Returns whether a batch of {@code clusterId} may hold requests. A cut's day is that of a
   * majority of its chains, so a majority of the batch's imports must have reached the batch's day.
   * A chain also counts if it has followed this one for a while without reaching that day, since
   * the clocks then differ.
   */
  public boolean importsCurrentDay(int clusterId, long timestampMillis, ChainHeights imports) {
    long dayStartMillis = TimeUnit.DAYS.toMillis(TimeUnit.MILLISECONDS.toDays(timestampMillis));
    long recentMillis = Math.max(dayStartMillis, timestampMillis - MAX_IMPORT_AGE_MILLIS);
    int currentCount = 1;
    int startedCount = 1;
    for (int index = 0; index < imports.getCount(); index++) {
      int otherId = imports.getClusterIdAt(index);
      startedCount += imports.getHeightAt(index) > 0 ? 1 : 0;
      if (getHeldHeader(otherId, imports.getHeightAt(index)).timestampMillis() >= dayStartMillis
          || findFollowedMillis(clusterId, otherId, timestampMillis - CLOCK_AGREEMENT_MILLIS)
              >= recentMillis) {
        currentCount++;
      }
    }
    int majoritySize = (imports.getCount() + 1) / 2 + 1;
    // A new network has no earlier day.
    boolean isNewNetwork =
        startedCount < majoritySize
            && chains.getChain(clusterId).getTip().header().merge().networkEpoch() == 0;
    return currentCount >= majoritySize || isNewNetwork;
  }

  /**
   * Returns the timestamp up to which {@code otherId} had imported a chain, as that chain knew at
   * {@code atMillis}.
   */
  private long findFollowedMillis(int clusterId, int otherId, long atMillis) {
    Chain chain = chains.getChain(clusterId);
    long low = chain.getBaseHeight();
    long high = chain.getHeight();
    while (low < high) {
      long probe = (low + high + 1) >>> 1;
      if (chain.getHeader(probe).timestampMillis() <= atMillis) {
        low = probe;
      } else {
        high = probe - 1;
      }
    }
    BatchHeader other = getHeldHeader(otherId, chain.getHeader(low).imports().getHeight(otherId));
    return getHeldHeader(clusterId, other.imports().getHeight(clusterId)).timestampMillis();
  }

  private BatchHeader getHeldHeader(int clusterId, long height) {
    Chain chain = chains.getChain(clusterId);
    return chain.getHeader(Math.clamp(height, chain.getBaseHeight(), chain.getHeight()));
  }

  /**
   * Checks the imports of {@code header}, of which {@link #holdsImports} is true.
   *
   * @throws VerificationException if they break the rule, or lie below this replica's snapshot
   */
  public void verifyImports(BatchHeader header, BatchHeader parent, Topology topology) {
    ChainHeights imports = header.imports();
    if (imports.getCount() != topology.clusterIds().size() - 1) {
      throw new VerificationException(
          "imports=%s, expected the other chains of %s".formatted(imports, topology));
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
