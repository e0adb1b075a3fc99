package io.kestrel.core.chain;

import io.kestrel.consensus.ChainTip;
import io.kestrel.protocol.InvariantViolation;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.Certificate;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Every chain that this replica follows. A chain grows only by the child of its tip, so each batch
 * is checked against the configuration that the chain itself gives for its height.
 */
public final class ChainStore {
  /** Payloads beyond this total are not cached, and are read from the log when they execute. */
  private static final long MAX_CACHED_BYTES = 48 << 20;

  private static final long RESTORED_AGE_NANOS = TimeUnit.DAYS.toNanos(1);

  private final NavigableMap<Integer, Chain> chains = new TreeMap<>();

  /** The same chains by cluster ID. A round makes a look-up for each pair of clusters. */
  private @Nullable Chain[] chainIndex = new Chain[0];

  /**
   * By cluster ID and height, the batches in the log that the snapshot of the last restart covers
   * or has retired. This replica may be the only one with their certificates, and its snapshot
   * alone proves nothing to a peer.
   */
  private final Map<Integer, NavigableMap<Long, LoggedBatch>> coveredBatches = new TreeMap<>();

  /** By cluster ID and height, the hashes that appended cuts list above that chain's tip. */
  private final Map<Integer, NavigableMap<Long, Hash>> importedHashes = new TreeMap<>();

  private final List<ChainListener> listeners = new ArrayList<>();
  private final int ownClusterId;
  private final ReplicaLog log;
  private final Scheduler scheduler;
  private long cachedBytes;

  public ChainStore(int ownClusterId, ReplicaLog log, Scheduler scheduler) {
    this.ownClusterId = ownClusterId;
    this.log = log;
    this.scheduler = scheduler;
  }

  public void addListener(ChainListener listener) {
    listeners.add(listener);
  }

  public int getOwnClusterId() {
    return ownClusterId;
  }

  /** Returns whether this replica's cluster makes the cuts. */
  public boolean isCoordinating() {
    Chain chain = findOwnChain();
    return chain != null && chain.getTip().header().isCut();
  }

  /** Returns whether most chains have just resumed, so that this region was the absent one. */
  public boolean isOwnRegionReturning() {
    long nowNanos = scheduler.getMonotonicNanos();
    int returningCount = 0;
    for (Chain chain : chains.values()) {
      returningCount += chain.isReturning(nowNanos) ? 1 : 0;
    }
    // The own chain resumes too if only this replica was absent.
    Chain own = findOwnChain();
    return returningCount > chains.size() / 2 && own != null && !own.isReturning(nowNanos);
  }

  /** Returns the replica's own chain, or null while its cluster is not part of the network. */
  public @Nullable Chain findOwnChain() {
    return findChain(ownClusterId);
  }

  /** Returns the timestamp of the own chain's newest certified batch, executed or not; else 0. */
  public long getChainTimeMillis() {
    Chain chain = findOwnChain();
    return chain == null ? 0 : chain.getTip().header().timestampMillis();
  }

  public @Nullable Chain findChain(int clusterId) {
    return clusterId >= 0 && clusterId < chainIndex.length ? chainIndex[clusterId] : null;
  }

  public Chain getChain(int clusterId) {
    Chain chain = findChain(clusterId);
    if (chain == null) {
      throw new InvariantViolation("no chain with clusterId=" + clusterId);
    }
    return chain;
  }

  /** Returns the chains in ascending order of cluster ID. */
  public Collection<Chain> getChains() {
    return chains.values();
  }

  /** Returns the height of a chain, or -1 if this replica does not follow it. */
  public long getHeight(int clusterId) {
    Chain chain = findChain(clusterId);
    return chain == null ? -1 : chain.getHeight();
  }

  /**
   * Returns the highest height of each chain that this replica can prove, retired ones included.
   */
  public ChainHeights getServedHeights() {
    NavigableMap<Integer, Long> heights = new TreeMap<>();
    coveredBatches.forEach((clusterId, batches) -> heights.put(clusterId, batches.lastKey()));
    chains.forEach(
        (clusterId, chain) ->
            heights.put(clusterId, chain.getProvableHeight(scheduler.getMonotonicNanos())));
    return ChainHeights.create(heights);
  }

  /** Returns the batch at {@code height} if this replica can serve it, or null. */
  public @Nullable LoggedBatch findLoggedBatch(int clusterId, long height) {
    Chain chain = findChain(clusterId);
    if (chain != null && height > chain.getBaseHeight() && height <= chain.getHeight()) {
      ChainLink link = chain.getLink(height);
      Certificate certificate = link.getTip().certificate();
      return isServable(clusterId, certificate)
          ? new LoggedBatch(certificate, link.getLocation())
          : null;
    }
    return coveredBatches.getOrDefault(clusterId, Collections.emptyNavigableMap()).get(height);
  }

  /** Returns the hash of a certified header that the chain holds or a cut lists, or null. */
  public @Nullable Hash findHeaderHash(int clusterId, long height) {
    Chain chain = getChain(clusterId);
    return chain.holdsHeight(height)
        ? chain.getLink(height).getTip().headerHash()
        : getImportedHashes(clusterId).get(height);
  }

  /** Returns the header of {@code cut}, or null if that is not held or is no such cut. */
  public @Nullable BatchHeader findCutHeader(CutId cut) {
    Chain chain = findChain(cut.clusterId());
    BatchHeader header =
        chain != null && chain.holdsHeight(cut.height()) ? chain.getHeader(cut.height()) : null;
    return header != null && header.isCut() && header.merge().acceptedCut().equals(cut)
        ? header
        : null;
  }

  /** Appends a batch that extends its chain, and that the caller has proved to be certified. */
  public void append(CertifiedBatch certified) {
    Chain chain = getChain(certified.getHeader().clusterId());
    if (!chain.isExtendedBy(certified.getHeader())) {
      throw new InvariantViolation(
          "certified %s does not extend %s"
              .formatted(certified.getHeader(), chain.getTip().header()));
    }
    appendLink(chain, certified, log.storeCertified(certified), /* restored= */ false);
  }

  /**
   * Appends the stored proposal with {@code header}, if any extends the own chain. The caller has
   * the header from a certified snapshot. Its certificate may exist nowhere any more, so the batch
   * is executed and not served.
   */
  public void appendProposal(BatchHeader header) {
    Chain chain = findOwnChain();
    if (chain != null && chain.isExtendedBy(header) && header.nextConfigurationHash() == null) {
      Batch proposal = log.findProposal(header.computeHash());
      if (proposal != null) {
        append(CertifiedBatch.create(null, proposal));
      }
    }
  }

  /**
   * Logs that a snapshot or votes prove the commit of {@code cut}, so that a replay executes it.
   */
  public void storeCommittedCut(CutId cut) {
    log.storeCommittedCut(cut);
  }

  /**
   * Appends a batch from the log unless damage precedes it; one that a snapshot covers is only
   * indexed.
   */
  public void appendReplayed(CertifiedBatch certified, LogLocation location) {
    Chain chain = findChain(certified.getHeader().clusterId());
    if (chain != null && chain.isExtendedBy(certified.getHeader())) {
      appendLink(chain, certified, location, /* restored= */ true);
    } else if ((chain == null || certified.getHeader().height() <= chain.getBaseHeight())
        && isServable(certified.getHeader().clusterId(), certified.findCertificate())) {
      coveredBatches
          .computeIfAbsent(certified.getHeader().clusterId(), _ -> new TreeMap<>())
          .put(
              certified.getHeader().height(),
              new LoggedBatch(certified.findCertificate(), location));
    }
  }

  /** Starts or moves a chain so that it holds {@code header}, whose batch has executed. */
  public void advanceTo(BatchHeader header, Configuration nextConfiguration) {
    Chain chain = findChain(header.clusterId());
    if (chain != null && chain.getHeight() >= header.height()) {
      InvariantViolation.check(
          !chain.holdsHeight(header.height()) || chain.getHeader(header.height()).equals(header),
          "executed %s differs from the certified header at its height",
          header);
      return;
    }
    if (chain != null) {
      chain.removeBelow(Long.MAX_VALUE).forEach(this::releasePayload);
    }
    ChainTip tip = new ChainTip(header, header.computeHash(), null, nextConfiguration);
    long arrivalNanos = scheduler.getMonotonicNanos() - RESTORED_AGE_NANOS;
    chains.put(
        header.clusterId(),
        new Chain(
            new ChainLink(
                tip, LogLocation.NONE, arrivalNanos, /* restored= */ true, header.height())));
    rebuildIndex();
  }

  private void rebuildIndex() {
    chainIndex = new Chain[chains.isEmpty() ? 0 : chains.lastKey() + 1];
    chains.forEach((clusterId, chain) -> chainIndex[clusterId] = chain);
  }

  /** Returns the payload of a batch above its chain's base, reading the log if it is not cached. */
  public Payload loadPayload(ChainLink link) {
    if (link.cachedPayload != null) {
      return ByteReader.decode(link.cachedPayload, Payload::decode);
    }
    return readBatch(link.getHeader(), link.getLocation()).decodePayload();
  }

  /**
   * Returns a thread-safe form of {@link #loadPayload}, which is valid until the batch is pruned.
   */
  public Supplier<Payload> preparePayloadRead(ChainLink link) {
    byte[] cached = link.cachedPayload;
    if (cached != null) {
      return () -> ByteReader.decode(cached, Payload::decode);
    }
    link.isPinned = true;
    BatchHeader header = link.getHeader();
    LogLocation location = link.getLocation();
    return () -> readBatch(header, location).decodePayload();
  }

  /** Thread-safe. */
  private Batch readBatch(BatchHeader header, LogLocation location) {
    Batch batch = log.readBatch(location);
    if (batch == null) {
      throw new InvariantViolation(
          "the log record of clusterId=%d height=%d is damaged; restart the replica to fetch it again"
              .formatted(header.clusterId(), header.height()));
    }
    return batch;
  }

  /** Compacts the links below {@code executedHeight}, including any that a snapshot skipped. */
  public void archiveLinks(Chain chain, long executedHeight) {
    chain.archiveBelow(executedHeight).forEach(this::releasePayload);
  }

  public void releasePayload(ChainLink link) {
    if (link.cachedPayload != null) {
      cachedBytes -= link.getLocation().payloadSizeBytes();
      link.cachedPayload = null;
    }
  }

  /**
   * Makes {@code baseHeights} the chains' bases, stops following the chains that {@code isRetired}
   * selects, and prunes the log to what remains.
   */
  public void prune(ChainHeights baseHeights, IntPredicate isRetired) {
    for (Chain chain : List.copyOf(chains.values())) {
      if (isRetired.test(chain.getClusterId())) {
        chain.removeBelow(Long.MAX_VALUE).forEach(this::releasePayload);
        chains.values().remove(chain);
        rebuildIndex();
        importedHashes.remove(chain.getClusterId());
      } else {
        chain
            .removeBelow(baseHeights.getHeight(chain.getClusterId()))
            .forEach(this::releasePayload);
      }
    }
    copyStalledChains();
    long address =
        chains.values().stream().mapToLong(Chain::findLowestAddress).min().orElse(Long.MAX_VALUE);
    address = Math.min(address, pruneCoveredBatches(baseHeights, isRetired));
    log.prune(address, getHeight(ownClusterId));
  }

  /**
   * Appends the batches of each chain again that has not grown since the first retained batch of
   * another. No cut may ever order them, and they would keep the log from being pruned.
   */
  private void copyStalledChains() {
    long newestAddress =
        chains.values().stream()
            .mapToLong(Chain::findLowestAddress)
            .filter(address -> address != Long.MAX_VALUE)
            .max()
            .orElse(0);
    for (Chain chain : chains.values()) {
      if (chain.getLastLink().getLocation().address() < newestAddress) {
        chain.listUnexecutedLinks().stream()
            .filter(link -> !link.isPinned)
            .forEach(this::copyBatch);
      }
    }
  }

  private void copyBatch(ChainLink link) {
    Batch batch = readBatch(link.getHeader(), link.getLocation());
    link.setLocation(log.appendBatch(CertifiedBatch.create(link.getTip().certificate(), batch)));
  }

  /** Returns the lowest log address of the covered batches that remain. */
  private long pruneCoveredBatches(ChainHeights baseHeights, IntPredicate isRetired) {
    coveredBatches.keySet().removeIf(isRetired::test);
    coveredBatches.forEach(
        (clusterId, batches) -> batches.headMap(baseHeights.getHeight(clusterId), true).clear());
    coveredBatches.values().removeIf(Map::isEmpty);
    return coveredBatches.values().stream()
        .flatMap(batches -> batches.values().stream())
        .mapToLong(batch -> batch.location().address())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private void appendLink(
      Chain chain, CertifiedBatch certified, LogLocation location, boolean restored) {
    Batch batch = certified.batch();
    BatchHeader header = batch.getHeader();
    Payload payload = batch.decodePayload();
    Configuration nextConfiguration =
        Objects.requireNonNullElse(payload.nextConfiguration(), chain.getConfiguration());
    ChainLink link =
        new ChainLink(
            new ChainTip(
                header, batch.getHeaderHash(), certified.findCertificate(), nextConfiguration),
            location,
            scheduler.getMonotonicNanos() - (restored ? RESTORED_AGE_NANOS : 0),
            restored,
            payload.hasLedgerRecords() || payload.isReadBarrier()
                ? header.height()
                : chain.getLastLink().getLastLedgerHeight());
    if (cachedBytes + location.payloadSizeBytes() <= MAX_CACHED_BYTES) {
      cachedBytes += location.payloadSizeBytes();
      link.cachedPayload = batch.getPayloadBytes();
    }
    chain.append(link);
    recordImportedHashes(header, payload.importHashes());
    for (ChainListener listener : listeners) {
      listener.onBatchAppended(chain, certified, payload);
    }
  }

  /** A hash proves no batch of the receiver's own chain. */
  private boolean isServable(int clusterId, @Nullable Certificate certificate) {
    return certificate != null || clusterId != ownClusterId;
  }

  private void recordImportedHashes(BatchHeader header, List<Hash> hashes) {
    NavigableMap<Long, Hash> listed = getImportedHashes(header.clusterId());
    if (!listed.isEmpty()) {
      listed.headMap(header.height(), true).clear();
    }
    ChainHeights imports = header.imports();
    for (int index = 0; index < hashes.size(); index++) {
      int clusterId = imports.getClusterIdAt(index);
      if (imports.getHeightAt(index) > getHeight(clusterId)) {
        getImportedHashes(clusterId).put(imports.getHeightAt(index), hashes.get(index));
      }
    }
  }

  private NavigableMap<Long, Hash> getImportedHashes(int clusterId) {
    return importedHashes.computeIfAbsent(clusterId, _ -> new TreeMap<>());
  }
}
