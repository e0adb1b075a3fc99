package io.kestrel.core.archive;

import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.EntryTask;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.ledger.NetworkEpoch;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.merkle.MerkleProof;
import io.kestrel.protocol.merkle.MissingNodeException;
import io.kestrel.protocol.receipt.ProvenRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each topology entry below the retention floor on this disk, with its proof in the tree that
 * ends with its segment. A new client sends nothing before it has verified these entries, so they
 * must not depend on an archive. Used on the execution stage, except for {@link #findPage}.
 */
final class TopologyEntries {
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final ArchiveContext context;
  private final ArchiveFetcher fetcher;
  private final EntryStore entries;

  /** By position: the entries that are stored, and verified against the current roots. */
  private final Map<Long, EntryTask.Page> pages = new ConcurrentHashMap<>();

  private final Map<Long, Long> retryNanosByPosition = new HashMap<>();
  private long verifiedSize;
  private long rootResetCount;
  private boolean isRunning;

  TopologyEntries(ArchiveContext context, ArchiveFetcher fetcher) {
    this.context = context;
    this.fetcher = fetcher;
    entries = context.storage().entries();
  }

  /** Returns the page whose only entry is at {@code position}, or null. Thread-safe. */
  EntryTask.@Nullable Page findPage(long position) {
    return pages.get(position);
  }

  /** Answers the request by which a peer obtains one of these entries, or returns null. */
  @Nullable SyncResponse findResponse(SyncRequest request) {
    if (!(request instanceof SyncRequest.GetEntries(PositionRange range, long treeSize))) {
      return null;
    }
    EntryTask.Page page = pages.get(range.start());
    return page != null && range.end() == range.start() + 1 && treeSize == page.treeSize()
        ? new SyncResponse.Entries(page.entries(), page.proof())
        : null;
  }

  /** Returns the size below which the roots are verified, and no file has an entry to be kept. */
  long getDeletableSize() {
    return streamMissingPositions()
        .filter(position -> position >= entries.getFirstFilePosition())
        .map(position -> context.getSegmentRange(position).start())
        .findFirst()
        .orElse(verifiedSize);
  }

  /**
   * Keeps the next entry below {@code rootsVerifiedSize}, which falls if a root may be replaced.
   */
  void startNextStep(long rootsVerifiedSize) {
    if (rootsVerifiedSize < verifiedSize) {
      rootResetCount++;
      pages.keySet().removeIf(position -> position >= rootsVerifiedSize);
    }
    verifiedSize = rootsVerifiedSize;
    long nowNanos = context.getNowNanos();
    retryNanosByPosition.values().removeIf(retryNanos -> retryNanos <= nowNanos);
    if (!isRunning) {
      streamMissingPositions()
          .filter(position -> !retryNanosByPosition.containsKey(position))
          .findFirst()
          .ifPresent(this::keepEntry);
    }
  }

  private LongStream streamMissingPositions() {
    return context.signer().ledger().getNetworkEpochs().stream()
        .mapToLong(NetworkEpoch::startPosition)
        .filter(position -> position != Entry.NO_POSITION && position < verifiedSize)
        .filter(position -> !pages.containsKey(position));
  }

  private void keepEntry(long position) {
    isRunning = true;
    long startResetCount = rootResetCount;
    context.submitTask(
        Workers.Pool.MAINTENANCE,
        () -> loadStoredPage(position),
        stored -> {
          if (stored.value() != null) {
            finishStep(position, stored.value(), startResetCount);
            return;
          }
          context.submitTask(
              Workers.Pool.MAINTENANCE,
              () -> readLocalPage(position),
              local -> {
                if (local.value() != null) {
                  storePage(position, local.value(), startResetCount);
                } else {
                  fetcher.fetchPage(
                      new PositionRange(position, position + 1),
                      fetched -> storePage(position, fetched, startResetCount));
                }
              });
        });
  }

  private void storePage(long position, EntryTask.@Nullable Page page, long startResetCount) {
    if (page == null) {
      finishStep(position, null, startResetCount);
      return;
    }
    context.submitTask(
        Workers.Pool.MAINTENANCE,
        () -> {
          ProvenRange range = new ProvenRange(position, page.entries(), page.proof());
          context.storage().proofs().addTopologyEntry(range);
          return page;
        },
        stored -> finishStep(position, stored.value(), startResetCount));
  }

  private void finishStep(long position, EntryTask.@Nullable Page page, long startResetCount) {
    isRunning = false;
    if (page == null) {
      retryNanosByPosition.put(position, context.getNowNanos() + RETRY_DELAY_NANOS);
    } else if (startResetCount == rootResetCount) {
      pages.put(position, page);
    }
    startNextStep(verifiedSize);
  }

  /** Blocks. */
  private EntryTask.Page loadStoredPage(long position) {
    return verifyPage(
        context.storage().proofs().readTopologyEntries().reversed().stream()
            .filter(range -> range.firstPosition() == position)
            .findFirst()
            .orElseThrow(() -> new MissingNodeException(0, position)));
  }

  /** Blocks. */
  private EntryTask.Page readLocalPage(long position) {
    List<byte[]> entry = entries.readEntries(new PositionRange(position, position + 1), 1);
    if (entry.isEmpty()) {
      throw new MissingNodeException(0, position);
    }
    long treeSize = context.getSegmentRange(position).end();
    return verifyPage(
        new ProvenRange(
            position, entry, MerkleProof.createRangeProof(entries, position, 1, treeSize)));
  }

  private EntryTask.Page verifyPage(ProvenRange range) {
    long treeSize = context.getSegmentRange(range.firstPosition()).end();
    range
        .proof()
        .verifyRange(context.loadTreeHead(treeSize), range.firstPosition(), range.entries());
    return new EntryTask.Page(range.firstPosition(), range.entries(), range.proof(), treeSize);
  }
}
