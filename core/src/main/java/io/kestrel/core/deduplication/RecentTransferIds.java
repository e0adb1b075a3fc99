package io.kestrel.core.deduplication;

import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.stream.IntStream;

/**
 * The IDs in the own chain's batches that an index look-up may have missed: those that have not
 * executed, and those that executed after a pending request's look-up began.
 */
public final class RecentTransferIds {

  private final long hashSeed;
  private final TransferKeyTable<BatchKeys> occurrences;
  private final Deque<BatchKeys> unexecuted = new ArrayDeque<>();
  private final Deque<BatchKeys> executed = new ArrayDeque<>();

  /**
   * The newest batches, which enter {@link #occurrences} at the next query. Most voters make none.
   */
  private final Deque<BatchKeys> unmapped = new ArrayDeque<>();

  private long unexecutedCount;

  /** The keys of the entries that a batch adds, in their order. */
  private static final class BatchKeys extends TransferKeyTable.KeyList {
    private static final int FIELDS_PER_KEY = 3;

    final long height;
    final int requestCount;

    /** The first field of a key also has the offset of its entry, in the upper half. */
    private long[] fields;

    private int fieldCount;
    long firstPosition = TransferIdIndex.ABSENT;

    BatchKeys(long height, Payload payload) {
      this.height = height;
      this.requestCount = payload.requests().size();
      int entryCount = payload.requests().stream().mapToInt(MarkedRequest::getEntryCount).sum();
      fields = new long[entryCount * FIELDS_PER_KEY];
      RequestKeys.forEachNewKey(payload, this::addKey);
    }

    private void addKey(int bankId, long idHigh, long idLow, int entryOffset) {
      if (fieldCount == fields.length) {
        fields = Arrays.copyOf(fields, Transfer.MAX_KEY_COUNT * fields.length);
      }
      fields[fieldCount++] = (long) entryOffset << Integer.SIZE | Integer.toUnsignedLong(bankId);
      fields[fieldCount++] = idHigh;
      fields[fieldCount++] = idLow;
    }

    int getKeyCount() {
      return fieldCount / FIELDS_PER_KEY;
    }

    long findPosition(int keyIndex) {
      return firstPosition == TransferIdIndex.ABSENT
          ? TransferIdIndex.ABSENT
          : firstPosition + (fields[keyIndex * FIELDS_PER_KEY] >>> Integer.SIZE);
    }

    @Override
    protected TransferKey getKey(int keyIndex) {
      int offset = keyIndex * FIELDS_PER_KEY;
      return new TransferKey((int) fields[offset], fields[offset + 1], fields[offset + 2]);
    }

    @Override
    protected long computeKeyHash(long seed, int keyIndex) {
      int offset = keyIndex * FIELDS_PER_KEY;
      int bankId = (int) fields[offset];
      return TransferKey.computeHash(seed, bankId, fields[offset + 1], fields[offset + 2]);
    }
  }

  public RecentTransferIds(long hashSeed) {

    this.hashSeed = hashSeed;
    this.occurrences = new TransferKeyTable<>(hashSeed);
  }

  /** Returns an empty table for other keys that banks choose. */
  public TransferKeyTable<RequestKeyList> createKeyTable() {
    return new TransferKeyTable<>(hashSeed);
  }

  /** Speeds up the queries for {@code keys} that follow. */
  public void prefetchKeys(RequestKeyList keys) {
    mapBatches();
    occurrences.prefetchSlots(keys, keys.request.getTransferCount());
  }

  public boolean contains(TransferKey key) {
    return findSlot(key) != TransferKeyTable.NO_SLOT;
  }

  /** Returns the position of a recent ID that has executed, or {@link TransferIdIndex#ABSENT}. */
  public long findPosition(TransferKey key) {
    int slot = findSlot(key);
    return slot == TransferKeyTable.NO_SLOT
        ? TransferIdIndex.ABSENT
        : occurrences.getList(slot).findPosition(occurrences.getIndex(slot));
  }

  public boolean repeatsNewKey(Payload payload) {
    BatchKeys batch = new BatchKeys(/* height= */ 0, payload);
    TransferKeyTable<BatchKeys> distinctKeys = new TransferKeyTable<>(hashSeed);
    return !IntStream.range(0, batch.getKeyCount())
        .allMatch(keyIndex -> distinctKeys.addIfAbsent(batch, keyIndex));
  }

  public long getUnexecutedCount() {
    return unexecutedCount;
  }

  public void addCertified(long height, Payload payload) {
    BatchKeys batch = new BatchKeys(height, payload);
    if (batch.getKeyCount() > 0) {
      unexecuted.addLast(batch);
      unmapped.addLast(batch);
      unexecutedCount += batch.getKeyCount();
    }
  }

  public void recordExecuted(long height, Payload executedPayload, long firstPosition) {
    BatchKeys batch = unexecuted.peekFirst();
    if (batch != null && batch.height == height) {
      unexecutedCount -= unexecuted.removeFirst().getKeyCount();
      if (executedPayload.requests().size() < batch.requestCount) {
        // Execution has dropped void requests, whose keys are free again.
        forgetBatch(batch);
        batch = new BatchKeys(height, executedPayload);
        if (batch.getKeyCount() == 0) {
          return;
        }
        occurrences.addKeys(batch, batch.getKeyCount());
      }
      batch.firstPosition = firstPosition;
      executed.addLast(batch);
    }
  }

  /** Forgets the executed batches up to {@code height}, which every pending look-up has seen. */
  public void forgetThrough(long height) {
    while (!executed.isEmpty() && executed.getFirst().height <= height) {
      forgetBatch(executed.removeFirst());
    }
  }

  public void clear() {
    executed.forEach(this::forgetBatch);
    unexecuted.forEach(this::forgetBatch);
    executed.clear();
    unexecuted.clear();
    unexecutedCount = 0;
  }

  private void forgetBatch(BatchKeys batch) {
    if (batch.getRowCount() == 0) {
      unmapped.remove(batch);
    } else {
      occurrences.removeKeys(batch);
    }
  }

  private void mapBatches() {
    while (!unmapped.isEmpty()) {
      BatchKeys batch = unmapped.removeFirst();
      occurrences.addKeys(batch, batch.getKeyCount());
    }
  }

  private int findSlot(TransferKey key) {
    mapBatches();
    return occurrences.findSlot(key);
  }
}
