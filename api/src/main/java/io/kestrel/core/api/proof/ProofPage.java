package io.kestrel.core.api.proof;

import com.google.protobuf.ByteString;
import io.kestrel.core.api.call.CallException;
import io.kestrel.core.api.call.Failures;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.PositionRange;
import io.kestrel.protocol.api.CallRange;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.ProvenEntries;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.merkle.MerkleProof;
import io.kestrel.protocol.merkle.MissingNodeException;
import io.kestrel.protocol.merkle.ParentHashCache;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.FeedScan;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.receipt.ProvenRange;
import java.util.List;
import java.util.function.Predicate;

/**
 * Collects the proofs of one frame under one checkpoint, up to a size limit. Runs on any thread.
 */
public final class ProofPage {
  /** A page ends with the entry that reaches this size. */
  public static final int MAX_PAGE_BYTES = 256 << 10;

  private final EntryStore store;
  private final NodeCache nodes;
  private final ParentHashCache parents = new ParentHashCache();
  private final long ledgerSize;
  private final ProvenEntries.Builder page = ProvenEntries.newBuilder();
  private final ByteWriter writer = new ByteWriter(2048);
  private int sizeBytes;

  public ProofPage(EntryStore store, Certified<Checkpoint> checkpoint) {
    this(store, checkpoint.statement().size());
    page.setCheckpoint(FrameBytes.encode(checkpoint));
  }

  /** Creates a page for a client that holds the checkpoint of {@code ledgerSize}. */
  public ProofPage(EntryStore store, long ledgerSize) {
    this.store = store;
    this.nodes = new NodeCache(store);
    this.ledgerSize = ledgerSize;
  }

  /** Returns the entry at {@code position}, or throws {@link CallException} if it is not held. */
  public static byte[] readEntry(EntryStore store, long position) {
    return readEntries(store, position, 1, MAX_PAGE_BYTES).getFirst();
  }

  private static List<byte[]> readEntries(EntryStore store, long start, long count, int maxBytes) {
    List<byte[]> entries = store.readEntries(new PositionRange(start, start + count), maxBytes);
    if (entries.isEmpty()) {
      throw new CallException(Failures.createMissingHistory(start));
    }
    return entries;
  }

  public long getLedgerSize() {
    return ledgerSize;
  }

  boolean isFull() {
    return sizeBytes >= MAX_PAGE_BYTES;
  }

  /** Returns 1 to {@code maxCount} entries from {@code start}, which is below the ledger size. */
  public List<byte[]> readRange(long start, long maxCount) {
    requireCovered(start);
    long count = Math.min(Math.min(maxCount, ProvenRange.MAX_ENTRY_COUNT), ledgerSize - start);
    return readEntries(store, start, count, Math.max(1, MAX_PAGE_BYTES - sizeBytes));
  }

  public void addRange(long callId, long start, List<byte[]> entries) {
    requireCovered(start + entries.size() - 1);
    MerkleProof proof;
    try {
      proof = MerkleProof.createRangeProof(nodes, start, entries.size(), ledgerSize, parents);
    } catch (MissingNodeException _) {
      throw new CallException(Failures.createMissingHistory(start));
    }
    writer.reset().write(new ProvenRange(start, entries, proof));
    sizeBytes += writer.getSize();
    page.addRanges(
        CallRange.newBuilder()
            .setCallId(callId)
            .setRange(ByteString.copyFrom(writer.getBuffer(), 0, writer.getSize())));
  }

  /**
   * Proves the entries at the ascending {@code positions} that the checkpoint covers, with one
   * range per consecutive run.
   */
  public void addPositions(long callId, long[] positions) {
    int index = 0;
    while (index < positions.length && positions[index] < ledgerSize && !isFull()) {
      int runLength = 1;
      while (index + runLength < positions.length
          && positions[index + runLength] == positions[index] + runLength) {
        runLength++;
      }
      List<byte[]> entries = readRange(positions[index], runLength);
      addRange(callId, positions[index], entries);
      index += entries.size();
    }
  }

  /**
   * Proves the entries that match {@code filter} among {@code count} from {@code start}, with one
   * range per run. Its size limit is {@link FeedScan#MAX_ANSWER_BYTES}.
   */
  public void addMatchingEntries(long callId, long start, long count, Predicate<byte[]> filter) {
    long end = Math.min(start + count, ledgerSize);

    long position = start;
    while (position < end && sizeBytes < FeedScan.MAX_ANSWER_BYTES) {
      List<byte[]> entries = readEntries(store, position, end - position, MAX_PAGE_BYTES);
      int runStart = 0;
      for (int index = 0; index <= entries.size(); index++) {
        if (index == entries.size() || !filter.test(entries.get(index))) {
          if (runStart < index) {
            addRange(callId, position + runStart, entries.subList(runStart, index));
          }
          runStart = index + 1;
        }
      }
      position += entries.size();
    }
  }

  public void addConsistencyProof(long oldSize) {
    try {
      for (Hash hash : MerkleProof.createConsistencyProof(store, oldSize, ledgerSize).hashes()) {
        page.addConsistencyProof(FrameBytes.encode(hash));
      }
    } catch (MissingNodeException _) {
      throw new CallException(
          Failures.createMissingConsistencyProof(
              oldSize, /* isArchived= */ oldSize < store.getDroppedSize()));
    }
  }

  public ProvenEntries build() {
    return page.build();
  }

  private void requireCovered(long position) {
    if (position >= ledgerSize) {
      throw new CallException(
          ErrorCode.NOT_FOUND,
          "position=%d, expected below checkpoint_size=%d".formatted(position, ledgerSize));
    }
  }
}
