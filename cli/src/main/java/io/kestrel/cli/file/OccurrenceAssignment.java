package io.kestrel.cli.file;

import io.kestrel.client.TransferReceipt;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Exchanges the IDs of batch rows with one content, so that each row gets the entry that has its
 * details. After a sort or an insertion, a paid row and an unpaid one would exchange their results.
 * The file's set of IDs does not change.
 */
final class OccurrenceAssignment {
  private final NamedBatch batch;
  private final InstructionSpool spool;

  /** The occurrence numbers of the entries, by {@link #createKey}. */
  private final TransferIdMap recordedOccurrences = new TransferIdMap();

  private final TransferIdMap assignedIds = new TransferIdMap();

  /** The new occurrence number of each row, by its ID in the file's order. */
  private final TransferIdMap occurrences = new TransferIdMap();

  OccurrenceAssignment(NamedBatch batch, InstructionSpool spool) {
    this.batch = batch;
    this.spool = spool;
  }

  void assignIds(BankLedger ledger) throws IOException {
    if (readEntries(ledger)) {
      assignRecordedRows();
      assignOtherRows();
      spool.replaceIds(row -> batch.deriveId(row, occurrences.getValue(row.transfer().id())));
    }
  }

  /** Returns whether any row has an entry with a tag. */
  private boolean readEntries(BankLedger ledger) throws IOException {
    TransferIdMap contentCounts = new TransferIdMap();
    TransferIdMap detailsCounts = new TransferIdMap();
    boolean hasEntry = false;
    spool.startReading();
    while (spool.hasUnreadInstructions()) {
      List<Instruction> rows = spool.readPage();
      Map<UUID, TransferReceipt> receipts = ledger.findRows(rows);
      for (Instruction row : rows) {
        int occurrence = contentCounts.incrementValue(batch.deriveId(row, 1));
        TransferReceipt receipt = receipts.get(row.transfer().id());
        FileTag tag =
            receipt == null ? null : FileTag.findTag(receipt.getTransfer(), row.transfer());
        if (tag != null) {
          hasEntry = true;
          recordedOccurrences.putValue(
              createKey(row, tag.detailsHash(), detailsCounts), occurrence);
        }
      }
    }
    return hasEntry;
  }

  private void assignRecordedRows() throws IOException {
    TransferIdMap detailsCounts = new TransferIdMap();
    spool.startReading();
    while (spool.hasUnreadInstructions()) {
      Instruction row = spool.readInstruction();
      int occurrence =
          recordedOccurrences.getValue(createKey(row, row.detailsHash(), detailsCounts));
      if (occurrence != TransferIdMap.ABSENT) {
        occurrences.putValue(row.transfer().id(), occurrence);
        assignedIds.putValue(batch.deriveId(row, occurrence), row.line());
      }
    }
  }

  private void assignOtherRows() throws IOException {
    TransferIdMap contentCounts = new TransferIdMap();
    spool.startReading();
    while (spool.hasUnreadInstructions()) {
      Instruction row = spool.readInstruction();
      while (occurrences.getValue(row.transfer().id()) == TransferIdMap.ABSENT) {
        int occurrence = contentCounts.incrementValue(batch.deriveId(row, 1));
        if (assignedIds.getValue(batch.deriveId(row, occurrence)) == TransferIdMap.ABSENT) {
          occurrences.putValue(row.transfer().id(), occurrence);
        }
      }
    }
  }

  /** Returns a key of the content, the details, and how often {@code counts} has seen both. */
  private UUID createKey(Instruction row, long detailsHash, TransferIdMap counts) {
    long contentHash = batch.deriveId(row, 1).getMostSignificantBits();
    return new UUID(
        contentHash + counts.incrementValue(new UUID(contentHash, detailsHash)), detailsHash);
  }
}
