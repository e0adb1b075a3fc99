package io.kestrel.core.sync.history;

import io.kestrel.core.store.ArchiveStore;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.merkle.MerkleHashes;
import io.kestrel.protocol.merkle.MerkleProof;
import io.kestrel.protocol.merkle.MissingNodeException;
import io.kestrel.protocol.merkle.TreeHead;
import java.util.List;
import java.util.function.Supplier;

/**
 * Serves the intact blocks of a quarantined segment until its repair, since every other copy may be
 * damaged in another block.
 */
public record DamagedSegmentSource(EntryStore entries) {
  private static final int MAX_ENTRIES_BYTES = 1 << 20;

  /** Returns the blocking step that answers {@code request}. Called on the execution stage. */
  public Supplier<SyncResponse> prepareResponse(SyncRequest.GetEntries request) {
    TreeHead trustedTree = entries.copyFrontier().getTreeHead();
    long start = request.range().start();
    return () -> {
      try {
        List<byte[]> intact =
            entries.readDamagedSegment(
                start, segment -> readIntactPrefix(segment, request.range()));
        // A file is also quarantined if a diverged execution wrote it.
        createProof(start, intact.size(), trustedTree.size())
            .verifyRange(trustedTree, start, intact);
        return new SyncResponse.Entries(
            intact, createProof(start, intact.size(), request.treeSize()));
      } catch (VerificationException | MissingNodeException _) {
        return new SyncResponse.Unavailable();
      }
    };
  }

  private static List<byte[]> readIntactPrefix(ArchiveStore.Segment segment, PositionRange range) {
    for (long count = Math.min(range.end() - range.start(), SyncResponse.Entries.MAX_ENTRY_COUNT);
        ;
        count /= 2) {
      try {
        return segment.readEntries(
            new PositionRange(range.start(), range.start() + count), MAX_ENTRIES_BYTES);
      } catch (VerificationException exception) {
        if (count == 1) {
          throw exception;
        }
      }
    }
  }

  private MerkleProof createProof(long start, int entryCount, long treeSize) {
    return MerkleProof.createRangeProof(this::getNode, start, entryCount, treeSize);
  }

  private Hash getNode(int level, long index) {
    try {
      return entries.getNode(level, index);
    } catch (MissingNodeException _) {
      return 1L << level > entries.getSegmentEntryCount()
          ? MerkleHashes.hashChildren(
              getNode(level - 1, 2 * index), getNode(level - 1, 2 * index + 1))
          : entries.readDamagedSegment(index << level, segment -> segment.getNode(level, index));
    }
  }
}
