package io.kestrel.cli.file;

import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.util.UUID;

/**
 * Binds a batch name to its rows in the ledger. A row's ID depends on its content, so without this
 * an edited row would be paid in both versions.
 *
 * <p>A claim's ID comes from the name and a revision number, so of two files that compete for a
 * revision only one is recorded. A file gets the next revision only if it has every row of the last
 * one.
 */
final class BatchClaim {
  /** The rows of the file that the ledger has. */
  private record RecordedRows(int count, long fileHash) {}

  private final BankLedger ledger;
  private final HistorySearch history;
  private final NamedBatch batch;
  private final InstructionSpool spool;

  BatchClaim(BankLedger ledger, HistorySearch history, NamedBatch batch, InstructionSpool spool) {
    this.ledger = ledger;
    this.history = history;
    this.batch = batch;
    this.spool = spool;
  }

  /** Returns false if the name belongs to rows that the file lacks. */
  boolean claimName() throws IOException, InterruptedException {
    Transfer lastClaim = null;
    int revision = 1;
    for (; ; revision++) {
      Transfer claim = createClaim(revision, spool.getFileHash());
      TransferReceipt recorded = ledger.findTransfer(claim.id());
      if (recorded == null) {
        break;
      }
      lastClaim = recorded.getTransfer();
      if (lastClaim.equals(claim)) {
        return true;
      }
    }
    RecordedRows rows = findRecordedRows();
    if (rows.count == spool.getInstructionCount()) {
      return true;
    }
    boolean hasEveryEarlierRow =
        lastClaim == null
            ? !history.hasRemovedRow(batch)
            : lastClaim.equals(createClaim(revision - 1, rows.fileHash));
    Transfer claim = createClaim(revision, spool.getFileHash());
    return hasEveryEarlierRow && ledger.submitClaim(claim).getTransfer().equals(claim);
  }

  private Transfer createClaim(int revision, long fileHash) {
    return new FileTag(FileTag.NO_DETAILS, fileHash)
        .appendTo(
            BankLedger.createClaim(TransferIds.deriveForClaim(batch.getName(), revision), "batch"));
  }

  private RecordedRows findRecordedRows() throws IOException {
    int count = 0;
    long fileHash = 0;
    spool.startReading();
    while (spool.hasUnreadInstructions()) {
      for (UUID id : ledger.findRows(spool.readPage()).keySet()) {
        count++;
        fileHash = FileTag.addToFileHash(fileHash, id);
      }
    }
    return new RecordedRows(count, fileHash);
  }
}
