package io.kestrel.client;

import io.kestrel.protocol.merkle.RangeTree;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.ProvenRange;
import io.kestrel.protocol.receipt.Receipt;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A verified receipt that the entries of its range share. Thread-safe. */
final class RangeReceipt {
  private final Receipt receipt;
  private @Nullable RangeTree tree;

  RangeReceipt(Receipt receipt) {
    this.receipt = receipt;
  }

  ProvenRange getRange() {
    return receipt.range();
  }

  long sumEntryBytes() {
    return getRange().entries().stream().mapToLong(entry -> entry.length).sum();
  }

  Checkpoint getCheckpoint() {
    return receipt.checkpoint().statement();
  }

  /** Returns a receipt that holds only the entry at {@code index} of the range. */
  synchronized Receipt selectEntry(int index) {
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
}
