package io.kestrel.core.archive;

import io.kestrel.core.runtime.Topic;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.sync.history.EntryBackfill;
import io.kestrel.core.sync.index.HistoryIndexer;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.core.sync.request.FastestPeerClient;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.MerkleProof;
import io.kestrel.protocol.merkle.MissingNodeException;
import io.kestrel.protocol.merkle.TreeHead;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes the store hold the verified root of each segment below its retention floor. Those roots
 * prove the archive's objects. Used on the execution stage.
 */
final class RootBackfill {
  private final ArchiveContext context;
  private final EntryStore entries;
  private final HistoryIndexer indexer;
  private final FastestPeerClient peers;

  /** The floor at the last restore. This replica has executed or backfilled the later segments. */
  private long requiredSize;

  private long verifiedSize;
  private long restoreCount;
  private long targetSize;
  private boolean isRunning;

  RootBackfill(ArchiveContext context, HistoryIndexer indexer) {
    this.context = context;
    this.indexer = indexer;
    entries = context.storage().entries();
    peers =
        new FastestPeerClient(
            context.signer().ledger(),
            context.directory(),
            context.client(),
            Topic.SYNC,
            context.environment());
  }

  /** Runs on a worker. */
  static SyncResponse readRoots(ArchiveContext context, SyncRequest.GetSegmentRoots request) {
    EntryStore entries = context.storage().entries();
    int level = context.getSegmentLevel();
    if (request.treeSegmentCount() > entries.getSize() >>> level) {
      return new SyncResponse.Unavailable();
    }
    try {
      SegmentRoots roots =
          SegmentRoots.loadRoots(entries, level, request.firstIndex(), request.count());
      return new SyncResponse.Roots(
          roots.roots(), roots.createProof(entries, request.treeSegmentCount() << level));
    } catch (MissingNodeException _) {
      return new SyncResponse.Unavailable();
    }
  }

  long getVerifiedSize() {
    return verifiedSize;
  }

  boolean isComplete() {
    return verifiedSize >= Math.min(requiredSize, entries.getRetentionFloor());
  }

  /** Called when entries that are not verified may have fallen below the floor. */
  void requireAllRoots() {
    requiredSize = entries.getRetentionFloor();
  }

  void onRestored() {
    restoreCount++;
    verifiedSize = 0;
    requireAllRoots();
  }

  /** Checks the next roots below {@code pinnedSize}, and fetches them if one is absent or wrong. */
  void startNextStep(long pinnedSize) {
    targetSize = pinnedSize;
    verifiedSize = Math.min(verifiedSize, pinnedSize);
    if (isRunning || verifiedSize == pinnedSize) {
      return;
    }
    isRunning = true;
    int level = context.getSegmentLevel();
    MerkleFrontier frontier = entries.copyFrontier();
    TreeHead tree =
        MerkleFrontier.load(frontier, context.getSegmentRange(frontier.getSize()).start())
            .getTreeHead();
    var request =
        new SyncRequest.GetSegmentRoots(
            verifiedSize >>> level,
            (int)
                Math.min(
                    (pinnedSize - verifiedSize) >>> level, SyncRequest.GetSegmentRoots.MAX_COUNT),
            tree.size() >>> level);
    long startRestoreCount = restoreCount;
    Consumer<@Nullable Boolean> onFinished =
        hasConflict -> {
          isRunning = false;
          if (hasConflict != null && startRestoreCount == restoreCount) {
            verifiedSize = (request.firstIndex() + request.count()) << level;
            if (hasConflict) {
              EntryBackfill.recordConflict(context.environment().diagnostics(), verifiedSize);
              verifiedSize = 0;
            } else {
              startNextStep(targetSize);
            }
          }
        };
    context.submitTask(
        Workers.Pool.MAINTENANCE,
        () -> verifyRoots(request, tree, readRoots(context, request)),
        local -> {
          if (local.value() == null) {
            peers.sendRequest(request, response -> storeRoots(request, tree, response), onFinished);
          } else {
            onFinished.accept(false);
          }
        });
  }

  private SegmentRoots verifyRoots(
      SyncRequest.GetSegmentRoots request, TreeHead tree, SyncResponse response) {
    SyncResponse.Roots received = response.requireType(SyncResponse.Roots.class);
    if (received.roots().size() != request.count()) {
      throw new VerificationException(
          "response has rootCount=%d, expected %d"
              .formatted(received.roots().size(), request.count()));
    }
    SegmentRoots roots =
        new SegmentRoots(context.getSegmentLevel(), request.firstIndex(), received.roots());
    roots.verifyProof(received.proof(), tree);
    return roots;
  }

  /** Runs on a worker, and returns whether the roots refuted stored nodes. */
  private boolean storeRoots(
      SyncRequest.GetSegmentRoots request, TreeHead tree, SyncResponse response) {
    SegmentRoots roots = verifyRoots(request, tree, response);
    MerkleProof proof = response.requireType(SyncResponse.Roots.class).proof();
    boolean hasConflict =
        indexer.quarantineConflicts(
            visitor -> roots.forEachNode(proof, tree.size(), visitor), () -> {});
    roots.forEachNode(proof, tree.size(), entries::addProvedNode);
    return hasConflict;
  }
}
