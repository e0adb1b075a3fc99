package io.kestrel.core.sync.history;

import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.RangeSet;
import io.kestrel.core.sync.index.HistoryIndexer;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.core.sync.request.PeerSelector;
import io.kestrel.core.sync.request.RequestOutcome;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.MissingNodeException;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.protocol.runtime.Diagnostics;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the entries that the store lacks, because a snapshot skipped them or a segment was
 * damaged. Each response is verified by itself against this replica's own Merkle root and stored at
 * once, so a restart repeats only the requests that were in flight. Used on the execution stage.
 */
public final class EntryBackfill {
  /** One request is in flight per segment. */
  private static final int MAX_IN_FLIGHT_COUNT = 16;

  /**
   * A request to the own region ends at a multiple of this, so the source hashes nothing for its
   * proof. The responses in flight then fit in a survivor space, and are not promoted. A long round
   * trip needs the larger responses.
   */
  private static final int LOCAL_REQUEST_ENTRY_COUNT = 8192;

  /**
   * A new wide-area connection needs nine round trips for 1 MiB, which exceeds the timeout. So the
   * requests start at this size, and grow fourfold with each timely response.
   */
  private static final int FIRST_REMOTE_ENTRY_COUNT = 512;

  private static final int REQUEST_COUNT_PER_ORDINARY = 8;

  /** The retired regions are asked once this many requests in a row to the others have failed. */
  static final int RETIRED_SOURCE_FAILURE_COUNT = 8;

  /** {@code hasConflict} tells that the range's proof refuted stored nodes around it. */
  private record StoredRange(PositionRange range, boolean hasConflict) {}

  private final EntryStore entries;
  private final HistoryIndexer indexer;
  private final BackfillSources sources;
  private final Supplier<PeerSelector> selectorFactory;
  private PeerSelector peers;

  /** Rates the assignees anew, since they failed {@link #peers} while they lacked the gap too. */
  private PeerSelector assignees;

  /** Rates the voters of retired regions; null until they are needed. */
  private @Nullable PeerSelector retiredPeers;

  private int consecutiveFailureCount;

  private final Diagnostics diagnostics;

  /** The missing ranges without a request in flight. Each lies within one segment. */
  private final ArrayDeque<PositionRange> unrequestedRanges = new ArrayDeque<>();

  private final RangeSet missingPositions = new RangeSet();
  private @Nullable SegmentAssignment assignment;

  /** How many missing ranges the assignment gives to this replica. */
  private long ownSegmentCount;

  private int inFlightCount;
  private long requestCount;
  private long fetchedBytes;
  private boolean replayCompared;

  /** The store's missing ranges changed. They are read again once no request is in flight. */
  private boolean reloadPending;

  /** A restore has happened since {@link #trustedTree} was chosen, and may have refuted it. */
  private boolean isTreeOutdated;

  private boolean hasRejectedResponse;

  /** Stays while it covers the missing ranges, so that peers that lag slightly can prove to it. */
  private TreeHead trustedTree = new MerkleFrontier().getTreeHead();

  public EntryBackfill(
      EntryStore entries,
      HistoryIndexer indexer,
      BackfillSources sources,
      Supplier<PeerSelector> selectorFactory,
      Diagnostics diagnostics) {
    this.entries = entries;
    this.indexer = indexer;
    this.sources = sources;
    this.selectorFactory = selectorFactory;
    this.diagnostics = diagnostics;
    resetSelectors();
  }

  private void resetSelectors() {
    peers = selectorFactory.get();
    assignees = selectorFactory.get();
    assignees.limitBackoff();
    retiredPeers = null;
    hasRejectedResponse = false;
  }

  public static void recordConflict(Diagnostics diagnostics, long ledgerSize) {
    diagnostics.recordRejection(
        "stored_entries_diverged",
        "the stored Merkle tree of ledgerSize=%d differs from the peers'; its files are fetched"
            + " again",
        ledgerSize);
  }

  /**
   * Writes the entries that the replay of the log has appended. That compares them with the files
   * of the previous execution, and leaves a gap for each file that differs.
   */
  public void compareReplayedEntries() {
    entries.flush(
        () -> {
          replayCompared = true;
          reloadMissingRanges();
        });
  }

  public boolean isComplete() {
    return replayCompared && missingPositions.isEmpty();
  }

  public RangeSet getMissingPositions() {
    return missingPositions;
  }

  public long getFetchedBytes() {
    return fetchedBytes;
  }

  /** {@code isRegionWide} tells that the local peers probably have the same gap. */
  public void onRestored(boolean isRegionWide) {
    isTreeOutdated = true;
    assignment = isRegionWide ? sources.assignSegments(entries.getSegmentEntryCount()) : null;
    reloadMissingRanges();
  }

  /**
   * Reads the missing ranges from the store: after a restore, and periodically to notice damage.
   */
  public void reloadMissingRanges() {
    List<PositionRange> ranges = entries.getMissingRanges();
    if (missingPositions.isEmpty() && !ranges.isEmpty()) {
      diagnostics.recordEvent("backfill_started", "firstPosition=%d", ranges.getFirst().start());
    }
    missingPositions.clear();
    ranges.forEach(missingPositions::add);
    reloadPending = inFlightCount > 0;
    if (!reloadPending) {
      unrequestedRanges.clear();
      unrequestedRanges.addAll(ranges);
      ownSegmentCount =
          assignment == null ? 0 : ranges.stream().filter(assignment::isAssignedHere).count();
      if (isTreeOutdated && hasRejectedResponse) {
        // Against the root of a diverged execution, every correct response is invalid.
        resetSelectors();
      }
      if (!ranges.isEmpty() && (isTreeOutdated || ranges.getLast().end() > trustedTree.size())) {
        trustedTree = entries.copyFrontier().getTreeHead();
        isTreeOutdated = false;
      }
    }
  }

  /**
   * Sends as many requests as the peers and the budget allow.
   *
   * @param urgentPositions the entries that duplicate checks wait for
   */
  public void requestEntries(RangeSet urgentPositions) {
    if (inFlightCount == 0 && (reloadPending || unrequestedRanges.isEmpty())) {
      reloadMissingRanges();
    }
    if (assignment != null && (missingPositions.isEmpty() || assignment.hasExpired())) {
      assignment = null;
    }
    if (!reloadPending && sources.needsRetiredPeer(consecutiveFailureCount)) {
      requestFromRetiredRegion();
    }
    // A comparison excludes most ranges of a long history faster than the set does.
    long urgentStart =
        urgentPositions.isEmpty() ? 0 : urgentPositions.listRanges().getFirst().start();
    Predicate<PositionRange> isUrgent =
        range -> range.end() > urgentStart && urgentPositions.overlapsRange(range);
    boolean isSent = true;
    while (isSent
        && !reloadPending
        && !unrequestedRanges.isEmpty()
        && inFlightCount < MAX_IN_FLIGHT_COUNT
        && sources.hasCapacity()) {
      // Some requests are for other ranges, since no peer may be able to serve the urgent ones.
      boolean prefersUrgent =
          !urgentPositions.isEmpty() && (requestCount + 1) % REQUEST_COUNT_PER_ORDINARY != 0;
      isSent =
          (prefersUrgent && requestFirstRange(isUrgent))
              || (assignment == null ? requestFirstRange(_ -> true) : requestAssigned(assignment));
    }
  }

  /**
   * A retired region's ledger has ended, so it cannot prove to {@link #trustedTree}. It is asked
   * for the newest missing range under the root at that range's end, and the stored entries above
   * it extend that proof.
   */
  private void requestFromRetiredRegion() {
    long end = missingPositions.isEmpty() ? 0 : missingPositions.listRanges().getLast().end();
    PositionRange range =
        unrequestedRanges.stream()
            .filter(candidate -> candidate.end() == end)
            .findAny()
            .orElse(null);
    if (range == null || range.start() >= sources.getRetiredSize()) {
      return;
    }
    if (retiredPeers == null) {
      retiredPeers = selectorFactory.get();
    }
    PublicKey peer = sources.selectRetiredPeer(retiredPeers);
    if (peer != null) {
      unrequestedRanges.remove(range);
      requestRange(retiredPeers, peer, range);
    }
  }

  /**
   * Converts a response's proof from {@code provedSize} to {@code treeSize}. It needs no node of an
   * earlier response, since a power loss can drop those. Runs on a worker.
   */
  private SyncResponse extendProof(
      SyncResponse response, long start, long provedSize, long treeSize) {
    SyncResponse.Entries received = response.requireType(SyncResponse.Entries.class);
    try {
      return new SyncResponse.Entries(
          received.entries(),
          received
              .proof()
              .extendRangeProof(entries, start, received.entries().size(), provedSize, treeSize));
    } catch (MissingNodeException exception) {
      throw new VerificationException(
          "the stored nodes do not extend provedSize=%d to treeSize=%d: %s"
              .formatted(provedSize, treeSize, exception.getMessage()));
    }
  }

  /** Sends one request to the best source, and returns whether it could. */
  private boolean requestFirstRange(Predicate<PositionRange> condition) {
    return requestFirstRange(peers, sources.selectPeer(peers), condition);
  }

  private boolean requestFirstRange(
      PeerSelector selector, @Nullable PublicKey peer, Predicate<PositionRange> condition) {
    for (Iterator<PositionRange> ranges = unrequestedRanges.iterator();
        peer != null && ranges.hasNext(); ) {
      PositionRange range = ranges.next();
      if (condition.test(range)) {
        ranges.remove();
        requestRange(selector, peer, range);
        return true;
      }
    }
    return false;
  }

  private boolean requestAssigned(SegmentAssignment current) {
    if (ownSegmentCount > 0) {
      return requestFirstRange(current::isAssignedHere);
    }
    PublicKey peer = assignees.selectPeer(List.of(current.listOtherAssignees(unrequestedRanges)));
    return requestFirstRange(assignees, peer, range -> current.getAssignee(range).equals(peer));
  }

  private void requestRange(PeerSelector selector, PublicKey peer, PositionRange range) {
    inFlightCount++;
    requestCount++;
    TreeHead tree = trustedTree;
    boolean isRetired = selector.equals(retiredPeers);
    long maxCount =
        sources.isLocal(peer)
            ? LOCAL_REQUEST_ENTRY_COUNT
            : (long) FIRST_REMOTE_ENTRY_COUNT << (2 * (selector.getWindowSize(peer) - 1));
    long alignedEnd = (range.start() / maxCount + 1) * maxCount;
    PositionRange prefix = new PositionRange(range.start(), Math.min(range.end(), alignedEnd));
    sources.sendRequest(
        selector,
        peer,
        assignment == null || sources.isLocal(peer) ? 1 : assignment.getAssigneeCount(),
        new SyncRequest.GetEntries(prefix, isRetired ? range.end() : tree.size()),
        response ->
            storeEntries(
                prefix,
                tree,
                isRetired
                    ? extendProof(response, range.start(), range.end(), tree.size())
                    : response),
        outcome -> {
          onOutcome(range, outcome);
          updateFailureCount(range, isRetired, outcome instanceof RequestOutcome.Verified);
        });
  }

  private void updateFailureCount(PositionRange range, boolean isRetired, boolean isVerified) {
    if (!isRetired) {
      consecutiveFailureCount =
          isVerified ? 0 : Math.min(consecutiveFailureCount + 1, RETIRED_SOURCE_FAILURE_COUNT);
    } else if (!isVerified) {
      // Retired voters are usually gone, so the other regions get this range next, and one more.
      unrequestedRanges.remove(range);
      unrequestedRanges.addFirst(range);
      consecutiveFailureCount = Math.max(0, consecutiveFailureCount - 2);
    }
  }

  /** Runs on a worker. */
  private StoredRange storeEntries(PositionRange range, TreeHead tree, SyncResponse response) {
    SyncResponse.Entries received = response.requireType(SyncResponse.Entries.class);
    long end = range.start() + received.entries().size();
    if (end > range.end()) {
      throw new VerificationException(
          "entries have end=%d, expected at most %d".formatted(end, range.end()));
    }
    Consumer<MerkleFrontier.NodeVisitor> outerNodes =
        visitor ->
            received
                .proof()
                .forEachOuterNode(tree.size(), range.start(), received.entries().size(), visitor);
    // The entries around a gap may be from a diverged execution or a backup, and not compared yet.
    boolean hasConflict =
        indexer.quarantineConflicts(
            outerNodes,
            () -> received.proof().verifyRange(tree, range.start(), received.entries()));
    entries.fillMissingRange(
        range.start(),
        received.entries(),
        nodes ->
            received.proof().verifyRange(tree, range.start(), received.entries().size(), nodes));
    outerNodes.accept(entries::addProvedNode);
    return new StoredRange(new PositionRange(range.start(), end), hasConflict);
  }

  private void onOutcome(PositionRange range, RequestOutcome<StoredRange> outcome) {
    inFlightCount--;
    hasRejectedResponse |=
        outcome instanceof RequestOutcome.Failed<StoredRange> failed
            && failed.cause() == RequestOutcome.Cause.INVALID;
    if (!(outcome instanceof RequestOutcome.Verified<StoredRange> verified)) {
      // To the back, so that a range that no peer can serve does not block the others.
      unrequestedRanges.addLast(range);
      return;
    }
    PositionRange stored = verified.value().range();
    fetchedBytes += verified.sizeBytes();
    missingPositions.remove(stored);
    if (stored.end() < range.end()) {
      unrequestedRanges.addFirst(new PositionRange(stored.end(), range.end()));
    }
    if (assignment != null) {
      assignment.recordStored(range, stored.equals(range), unrequestedRanges);
      ownSegmentCount -= stored.equals(range) && assignment.isAssignedHere(range) ? 1 : 0;
    }
    if (verified.value().hasConflict()) {
      recordConflict(diagnostics, range.start());
      reloadMissingRanges();
    }
    // A reload may find every range stored while outcomes, and their bytes, are still to come.
    if (missingPositions.isEmpty() && inFlightCount == 0) {
      diagnostics.recordEvent("backfill_finished", "fetchedBytes=%d", fetchedBytes);
    }
  }
}
