package io.kestrel.cli.file;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.Staleness;
import io.kestrel.client.BankClient;
import io.kestrel.client.Feed;
import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.util.List;
import java.util.UUID;

/**
 * Binds a batch name to its rows in the ledger. A row's ID depends on its content, so without this
 * an edited row would be paid in both versions.
 *
 * <p>A claim is a transfer of amount 0, which is recorded as failed. Its ID comes from the name and
 * a revision number, so of two files that compete for a revision only one is recorded. A file gets
 * the next revision only if it has every row of the last one.
 */
final class BatchClaim {
  private static final String NO_CURRENCY = "XXX";

  /** How far back a name without a claim or a recorded row is searched; see the journal. */
  private static final int RECENT_ENTRY_COUNT = 100_000;

  /** The rows of the file that the ledger has. */
  private record RecordedRows(int count, long fileHash) {}

  private final BankClient bank;
  private final NamedBatch batch;
  private final InstructionSpool spool;

  BatchClaim(BankClient bank, NamedBatch batch, InstructionSpool spool) {
    this.bank = bank;
    this.batch = batch;
    this.spool = spool;
  }

  /** Returns false if the name belongs to rows that the file lacks. */
  boolean claimName() throws IOException, InterruptedException {
    Transfer lastClaim = null;
    int revision = 1;
    for (; ; revision++) {
      Transfer claim = createClaim(revision, spool.getFileHash());
      TransferReceipt recorded =
          Staleness.requireCurrent(bank.findTransfers(List.of(claim.id())).join()).get(claim.id());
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
            ? !hasUnclaimedRemovedRow(rows)
            : lastClaim.equals(createClaim(revision - 1, rows.fileHash));
    return hasEveryEarlierRow && submitClaim(createClaim(revision, spool.getFileHash()));
  }

  private Transfer createClaim(int revision, long fileHash) {
    return new FileTag(FileTag.NO_DETAILS, fileHash)
        .appendTo(
            new Transfer(
                TransferIds.deriveForClaim(batch.getName(), revision),
                0,
                0,
                0,
                NO_CURRENCY,
                "batch".getBytes(US_ASCII)));
  }

  private RecordedRows findRecordedRows() throws IOException {
    int count = 0;
    long fileHash = 0;
    spool.startReading();
    while (spool.hasUnreadInstructions()) {
      List<UUID> ids = spool.readPage().stream().map(row -> row.transfer().id()).toList();
      for (UUID id : Staleness.requireCurrent(bank.findTransfers(ids).join()).keySet()) {
        count++;
        fileHash = FileTag.addToFileHash(fileHash, id);
      }
    }
    return new RecordedRows(count, fileHash);
  }

  /** Version 0.1.0 recorded no claims, so only the bank's feed shows the rows of its batches. */
  private boolean hasUnclaimedRemovedRow(RecordedRows rows) {
    long endPosition = bank.getCheckpoint().join().size();
    // That version counted UYW in whole units, so those rows had other IDs.
    boolean mayBeKnown = rows.count > 0 || spool.getTotals().containsKey("UYW");
    long firstPosition = mayBeKnown ? 0 : Math.max(0, endPosition - RECENT_ENTRY_COUNT);
    try (Feed feed = bank.openFeed(firstPosition)) {
      while (true) {
        List<TransferReceipt> entries = feed.readAvailable().join().value();
        if (entries.stream().map(TransferReceipt::getTransfer).anyMatch(batch::isRemovedRow)) {
          return true;
        }
        if (entries.isEmpty() || entries.getLast().getPosition() + 1 >= endPosition) {
          return false;
        }
      }
    }
  }

  private boolean submitClaim(Transfer claim) throws InterruptedException {
    Outcome outcome =
        Retries.repeatWhile(
            () -> bank.submit(claim).join(),
            SubmissionWindow::isTransientRefusal,
            bank.getTimeout());
    return switch (outcome) {
      case Outcome.Saved _ -> true;
      case Outcome.Conflict _ -> false;
      case Outcome.Refused refused -> throw createFailure(refused.detail());
      case Outcome.Unknown unknown -> throw createFailure(unknown.detail());
    };
  }

  private CommandFailure createFailure(String detail) {
    return new CommandFailure(
        "this run sent no payment, since --batch=%s could not be recorded: %s"
            .formatted(batch.getName(), detail));
  }
}
