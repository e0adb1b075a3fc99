package io.kestrel.core.execution.snapshot;

import io.kestrel.core.sync.message.SnapshotManifest;
import io.kestrel.core.sync.request.KnownPeers;
import io.kestrel.core.sync.request.PeerSelector;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.crypto.PublicKey;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when this replica installs a certified snapshot, and fetches it. Used on the execution
 * stage.
 *
 * <p>An installation may leave a gap in the ID index, so it is <em>required</em> only while
 * execution stands still: a peer's claim to be ahead, or to have pruned its log, never suffices.
 * From such a stall until the own chain executes in time again, one that skips many entries and
 * leaves no ID unknown is <em>optional</em>, and is made because it is faster than the log.
 */
public final class CatchUp {
  /** Ticks, and not a clock, measure a stall, so that a pause of the process does not count. */
  private static final int STALL_TICK_COUNT = 10;

  /** Longer than the time between the cuts of an idle network. */
  private static final int PRUNED_LOG_STALL_TICK_COUNT = 4;

  /** A search has a round in each of its first ticks, and then one in this many. */
  private static final int SLOW_ROUND_TICK_COUNT = 5;

  private static final int FAST_SEARCH_TICK_COUNT = 50;

  /** The rounds that follow a reconnection at once. They outlast the writing of its snapshot. */
  private static final int MAX_EARLY_ROUND_COUNT = 10;

  /** How long a voter with an empty disk searches its own cluster alone. */
  private static final int EMPTY_DISK_LOCAL_TICK_COUNT = 25;

  /** Doubles at each expiry, so that a slow link still completes a chunk. */
  private static final int MIN_CHUNK_TIMEOUT_TICK_COUNT = 25;

  private final SnapshotRestorer restorer;
  private final SnapshotSchedule schedule;
  private final PeerSelector peers;
  private final KnownPeers directory;
  private final DownloadNotices notices;
  private final BooleanSupplier isMember;
  private final Ledger ledger;
  private boolean recoveringFromStall;
  private long lastAttemptedSequence;
  private int stalledTickCount;
  private int searchTickCount;
  private int earlyRoundCount;
  private int chunkTimeoutTickCount = MIN_CHUNK_TIMEOUT_TICK_COUNT;
  private int chunkWaitTickCount;
  private int receivedChunkCount;

  /** Whether the next certified snapshot replaces the download, even if it is older. */
  private boolean downloadStalled;

  private @Nullable CertifiedSnapshot newestCertified;
  private @Nullable SnapshotDownload download;
  private List<PublicKey> downloadSigners = List.of();
  private boolean installing;

  /**
   * Creates the trigger.
   *
   * @param isMember whether the executed ledger lists this replica
   */
  public CatchUp(
      SnapshotRestorer restorer,
      SnapshotSchedule schedule,
      PeerSelector peers,
      KnownPeers directory,
      DownloadNotices notices,
      BooleanSupplier isMember,
      Ledger ledger) {
    this.restorer = restorer;
    this.schedule = schedule;
    this.peers = peers;
    this.directory = directory;
    this.notices = notices;
    this.isMember = isMember;
    this.ledger = ledger;
  }

  public boolean isFetchingSnapshot() {
    return download != null || installing;
  }

  /**
   * Returns whether this replica is behind a certified snapshot that its peers may install, and no
   * download of it has stalled.
   */
  public boolean isInstallationPending() {
    long sequence = schedule.getSequence();
    boolean isBehindSnapshot =
        (newestCertified != null && newestCertified.manifest().sequence() > sequence)
            || (searchTickCount > 0 && notices.areFollowersAheadOf(sequence));
    return installing || (isBehindSnapshot && !downloadStalled);
  }

  /** Notes that {@code peer} holds or fetches the snapshot {@code afterSequence}. */
  public void onOfferRequested(PublicKey peer, long afterSequence) {
    if (afterSequence > schedule.getSequence()) {
      notices.recordNotice(peer, afterSequence);
    }
  }

  public void onProgress() {
    stalledTickCount = 0;
  }

  public void onTick(SnapshotLocator locator) {
    notices.onTick();
    stalledTickCount = Math.min(stalledTickCount + 1, STALL_TICK_COUNT);
    recoveringFromStall =
        (recoveringFromStall || isSnapshotNeeded()) && directory.getSnapshot().isOwnChainOverdue();
    if (!isSnapshotNeeded() && !recoveringFromStall) {
      searchTickCount = 0;
      earlyRoundCount = 0;
      chunkTimeoutTickCount = MIN_CHUNK_TIMEOUT_TICK_COUNT;
      newestCertified = null;
      download = null;
      return;
    }
    detectStalledDownload(locator);
    // Either shows that the other regions are reachable again, and have not stalled too.
    boolean isReconnected =
        (!isSnapshotNeeded() && directory.getSnapshot().arePeersAhead())
            || directory.getSnapshot().isBehindPrunedLog();
    boolean expectsDownload =
        isReconnected && !isFetchingSnapshot() && earlyRoundCount < MAX_EARLY_ROUND_COUNT;
    earlyRoundCount += expectsDownload ? 1 : 0;
    if (expectsDownload
        || (searchTickCount < FAST_SEARCH_TICK_COUNT && !isStallExplainedByCpuShortage())
        || searchTickCount % SLOW_ROUND_TICK_COUNT == 0) {
      locator.runRound(!mayUseOtherClusters(), expectsDownload);
    } else if (needsLocalSource()) {
      locator.runRound(/* ownClusterOnly= */ true, /* expectsDownload= */ false);
    }
    searchTickCount++;
    advanceDownload();
  }

  public void onCertified(CertifiedSnapshot certified) {
    if (downloadStalled
        && download != null
        && !download.getManifest().equals(certified.manifest())) {
      newestCertified = certified;
      startDownload(certified);
    }
    if (download != null && download.getManifest().equals(certified.manifest())) {
      if (!hasLocalPeer(downloadSigners) && hasLocalPeer(certified.signers())) {
        // The peers that have installed it would otherwise wait for a leader's remote requests.
        download.repeatOpenRequests();
        downloadStalled = false;
        chunkWaitTickCount = 0;
      }
      downloadSigners = certified.signers();
    }
    if (newestCertified == null
        || certified.manifest().sequence() >= newestCertified.manifest().sequence()) {
      newestCertified = certified;
    }
    advanceDownload();
  }

  /**
   * Returns whether this replica leads and downloads a required snapshot from remote peers while
   * its followers fetch one. Their leader timeout can expire before the next slow round.
   */
  private boolean needsLocalSource() {
    return isSnapshotNeeded()
        && download != null
        && !hasLocalPeer(downloadSigners)
        && notices.areFollowersAheadOf(schedule.getSequence());
  }

  private boolean hasLocalPeer(List<PublicKey> signers) {
    return signers.stream().anyMatch(directory::isLocalPeer);
  }

  /** The signers of the newest snapshot may have been destroyed with its only copies. */
  private void detectStalledDownload(SnapshotLocator locator) {
    if (download == null || download.getChunkCount() != receivedChunkCount) {
      receivedChunkCount = download == null ? 0 : download.getChunkCount();
      chunkWaitTickCount = 0;
      downloadStalled = false;
    } else if (++chunkWaitTickCount >= chunkTimeoutTickCount) {
      chunkTimeoutTickCount *= 2;
      downloadStalled = true;
      locator.discardOffers();
    }
  }

  /**
   * A cluster that is behind as a whole needs another's snapshot. But an old ledger may list
   * clusters that have since been lost with their keys, so a joiner waits for its own cluster, and
   * a voter with an empty disk gives that cluster time to answer.
   */
  private boolean mayUseOtherClusters() {
    return isMember.getAsBoolean()
        && searchTickCount > (schedule.getSequence() == 0 ? EMPTY_DISK_LOCAL_TICK_COUNT : 0);
  }

  /** All replicas then search at once, and their polls would prolong the stall. */
  private boolean isStallExplainedByCpuShortage() {
    return directory.getSnapshot().eventLoopLagNanos() > 0
        && isMember.getAsBoolean()
        && !directory.getSnapshot().isBehindPrunedLog();
  }

  private boolean isSnapshotNeeded() {
    return stalledTickCount >= STALL_TICK_COUNT
        || (stalledTickCount >= PRUNED_LOG_STALL_TICK_COUNT
            && directory.getSnapshot().isBehindPrunedLog())
        || !isMember.getAsBoolean();
  }

  private boolean isFasterThanLog(SnapshotManifest manifest) {
    return recoveringFromStall
        && manifest.sequence() > lastAttemptedSequence
        && manifest.ledgerSize() - ledger.getSize() >= schedule.getMinSkippedEntryCount();
  }

  private void advanceDownload() {
    CertifiedSnapshot newest = newestCertified;
    if (installing
        || newest == null
        || newest.manifest().sequence() <= schedule.getSequence()
        || !(isSnapshotNeeded() || isFasterThanLog(newest.manifest()))) {
      download = null;
      return;
    }
    SnapshotDownload current = download != null ? download : startDownload(newest);
    // A download that has begun continues for as long as any peer serves it.
    if (current.getChunkCount() > 0) {
      requestChunks(current);
    }
    if (!current.isFinished()
        && !current.hasRequestInFlight()
        && !current.getManifest().equals(newest.manifest())) {
      current = startDownload(newest);
    }
    requestChunks(current);
    if (!downloadStalled) {
      notices.sendNotice(current.getManifest().sequence());
    }
    if (current.isFinished()) {
      download = null;
      installing = true;
      lastAttemptedSequence = current.getManifest().sequence();
      restorer.install(current, !isSnapshotNeeded(), () -> installing = false);
    }
  }

  private SnapshotDownload startDownload(CertifiedSnapshot certified) {
    download = new SnapshotDownload(certified.manifest(), download, peers, this::advanceDownload);
    downloadStalled = false;
    chunkWaitTickCount = 0;
    downloadSigners = certified.signers();
    return download;
  }

  private void requestChunks(SnapshotDownload current) {
    List<PublicKey> preferredPeers =
        downloadSigners.stream().filter(directory::isLocalPeer).toList();
    current.requestChunks(preferredPeers, downloadSigners);
  }
}
