package io.kestrel.client.internal.read;

import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.merkle.RangeTree;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.ProvenRange;
import io.kestrel.protocol.receipt.Receipt;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A verified receipt that the entries of its range share. Thread-safe. */
public final class RangeReceipt {
  /**
   * About the memory of a proof of its own, which an entry gets if it would retain more of others.
   */
  private static final int MAX_EXTRA_BYTES_PER_ENTRY = 2 << 10;

  private final Receipt receipt;
  private @Nullable RangeTree tree;

  public RangeReceipt(Receipt receipt) {
    this.receipt = receipt;
  }

  public ProvenRange getRange() {
    return receipt.range();
  }

  public long sumEntryBytes() {
    return getRange().entries().stream().mapToLong(entry -> entry.length).sum();
  }

  public Checkpoint getCheckpoint() {
    return receipt.checkpoint().statement();
  }

  /** Returns a receipt that holds only the entry at {@code index} of the range. */
  public synchronized Receipt selectEntry(int index) {
    ProvenRange range = receipt.range();
    if (range.entries().size() == 1) {
      return receipt;
    }
    if (tree == null) {
      tree =
          new RangeTree(
              getCheckpoint().size(), range.firstPosition(), range.entries(), range.proof());
    }
    long position = range.firstPosition() + index;
    return new Receipt(
        receipt.checkpoint(),
        new ProvenRange(
            position, List.of(range.entries().get(index)), tree.createInclusionProof(position)));
  }

  /**
   * Gives a proof of its own to each of {@code entries} whose range is mostly other entries.
   * Otherwise a voter could send each entry in a large range, which the application would retain.
   */
  public static void detachSparseEntries(List<TransferReceipt> entries) {
    Map<RangeReceipt, Long> excessBytes = new HashMap<>();
    for (TransferReceipt entry : entries) {
      RangeReceipt range = entry.getSharedRange();
      long previousBytes = excessBytes.computeIfAbsent(range, RangeReceipt::sumEntryBytes);
      excessBytes.put(
          range, previousBytes - entry.getEntryBytes().length - MAX_EXTRA_BYTES_PER_ENTRY);
    }
    entries.replaceAll(
        entry ->
            excessBytes.getOrDefault(entry.getSharedRange(), 0L) > 0
                ? new TransferReceipt(new RangeReceipt(entry.getProof()), 0)
                : entry);
  }
}
