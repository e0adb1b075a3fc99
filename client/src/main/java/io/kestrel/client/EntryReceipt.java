package io.kestrel.client;

import io.kestrel.client.internal.read.RangeReceipt;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.EntryLayout;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.Receipt;
import java.util.ArrayList;
import java.util.List;

/** A ledger entry with the verified proof of its position. Immutable. */
public sealed class EntryReceipt permits TransferReceipt, CommandReceipt {
  private final RangeReceipt proof;
  private final int index;

  EntryReceipt(RangeReceipt proof, int index) {
    this.proof = proof;
    this.index = index;
  }

  EntryReceipt(EntryReceipt original) {
    this(original.proof, original.index);
  }

  /** Returns a receipt of the matching subclass for each entry that {@code receipt} covers. */
  public static List<EntryReceipt> listEntries(Receipt receipt) {
    RangeReceipt proof = new RangeReceipt(receipt);
    List<byte[]> entries = proof.getRange().entries();
    List<EntryReceipt> receipts = new ArrayList<>(entries.size());
    for (int index = 0; index < entries.size(); index++) {
      receipts.add(
          switch (EntryLayout.getKind(entries.get(index))) {
            case TRANSFER -> new TransferReceipt(proof, index);
            case COMMAND -> new CommandReceipt(proof, index);
            case MEMBERSHIP, TOPOLOGY -> new EntryReceipt(proof, index);
          });
    }
    return receipts;
  }

  /** Returns the entry's index in the global ledger. */
  public final long getPosition() {
    return proof.getRange().firstPosition() + index;
  }

  /** Decodes the entry. */
  public Entry getEntry() {
    return Entry.fromBytes(getEntryBytes());
  }

  /** Returns the entry as the ledger stores it. The caller must not change the array. */
  public final byte[] getEntryBytes() {
    return proof.getRange().entries().get(index);
  }

  /** Returns the range that this receipt retains in memory. */
  public final RangeReceipt getSharedRange() {
    return proof;
  }

  public final Checkpoint getCheckpoint() {
    return proof.getCheckpoint();
  }

  /** Returns the signed checkpoint and the inclusion proof, which disclose no other entry. */
  public final Receipt getProof() {
    return proof.selectEntry(index);
  }

  @Override
  public final String toString() {
    return "Receipt[position=%d, entry=%s]".formatted(getPosition(), getEntry());
  }
}
