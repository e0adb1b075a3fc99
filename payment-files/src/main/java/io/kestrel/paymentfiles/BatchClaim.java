package io.kestrel.paymentfiles;

import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Binds a batch name to its rows in the ledger. A row's ID depends on its content, so without this
 * an edited row would be paid in both versions.
 *
 * <p>A claim's ID comes from the name and a revision number, so of two files that compete for a
 * revision only one is recorded. A file gets the next revision only if it has every row of the last
 * one.
 */
final class BatchClaim {
  private static final String UNFINISHED =
      "not sent: another form of the file has this --batch name and pending rows; run that file"
          + " again, and then this one";
  private static final String REMOVED_ROW =
      "not sent: the --batch name has a row that this file lacks, so this row may be an edited"
          + " copy";
  private static final String AMBIGUOUS_ROW =
      "not sent: the --batch name has a payment that no single row of this file matches, so this"
          + " row may be that payment; restore the earlier rows, or submit only the new ones under"
          + " a new name";
  private static final String UNKNOWN_ORDER =
      "not sent: version 0.1.0 or 0.2.0 paid rows of this --batch name and recorded too little to"
          + " tell which, so this row may be paid; pass --unchanged if the file begins with the"
          + " rows that it ran, unedited and in their order, or else restore them first";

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

  /** Gives the spool's rows their IDs, and returns null if its unpaid rows may be sent. */
  @Nullable Restriction claimName() throws IOException, InterruptedException {
    Transfer lastClaim = null;
    List<Long> fileHashes = new ArrayList<>();
    int revision = 1;
    while (true) {
      Transfer claim =
          createClaim(TransferIds.deriveForClaim(batch.getName(), revision), spool.getFileHash());
      TransferReceipt recorded = ledger.findTransfer(claim.id());
      if (recorded == null) {
        OccurrenceAssignment assignment =
            new OccurrenceAssignment(batch, spool, ledger, fileHashes);
        Restriction restriction = findRestriction(assignment, lastClaim);
        if (restriction != null && ledger.findTransfer(claim.id()) != null) {
          // The tags of a concurrent run cannot be compared without its claim.
          continue;
        }
        if (restriction != null
            || !hasUnpaidRow(assignment)
            || hasIds(lastClaim, spool.getFileHash())) {
          return assignIds(assignment, restriction);
        }
        recorded = ledger.submitClaim(claim);
        if (recorded.getTransfer().equals(claim)) {
          return assignIds(assignment, null);
        }
      }
      revision++;
      lastClaim = recorded.getTransfer();
      FileTag tag = FileTag.parseTag(lastClaim);
      if (tag != null) {
        fileHashes.add(tag.fileHash());
      }
    }
  }

  private @Nullable Restriction assignIds(
      OccurrenceAssignment assignment, @Nullable Restriction restriction)
      throws InterruptedException {
    boolean hasOtherOrder =
        restriction == null
            && spool.getInstructionCount() - assignment.getRecordedCount() > 1
            && !new OrderClaim(ledger, spool.getFileHash(), assignment.getGroups())
                .claimOrder(assignment.getRowsHash());
    spool.replaceIds(assignment::getAssignedId);
    return hasOtherOrder ? createPending(assignment, UNFINISHED) : restriction;
  }

  private @Nullable Restriction findRestriction(
      OccurrenceAssignment assignment, @Nullable Transfer lastClaim) {
    boolean isAmbiguous =
        assignment.getGroups().stream().anyMatch(ContentGroup::hasUnidentifiedPayment);
    Restriction legacyRestriction =
        assignment.hasAmbiguousLegacyPayment() ? createPending(assignment, UNKNOWN_ORDER) : null;
    if (hasIds(lastClaim, spool.getFileHash())) {
      return isAmbiguous && hasUnpaidRow(assignment)
          ? createPending(assignment, UNFINISHED)
          : legacyRestriction;
    }
    if (assignment.hasAmbiguousLegacyGroup()) {
      // A conflict could reject a row that is paid and unedited.
      return legacyRestriction;
    }
    if (!hasUnpaidRow(assignment)
        && (lastClaim == null
            || assignment.getGroups().stream().noneMatch(ContentGroup::hasUnmatchedPayment))) {
      return null;
    }
    if (!hasIds(lastClaim, assignment.hashRecordedIds(List.of()))) {
      List<Transfer> removedRows = history.findRemovedRows(batch, spool, lastClaim != null);
      if (lastClaim != null && !hasIds(lastClaim, assignment.hashRecordedIds(removedRows))) {
        return createPending(assignment, UNFINISHED);
      }
      if (!removedRows.isEmpty()) {
        return createConflict(assignment, REMOVED_ROW);
      }
    }
    return isAmbiguous ? createConflict(assignment, AMBIGUOUS_ROW) : legacyRestriction;
  }

  /** The unfinished file may still pay a row that has no entry of its own. */
  private static Restriction createPending(OccurrenceAssignment assignment, String detail) {
    return new Restriction(
        InstructionResult.Status.PENDING,
        detail,
        result ->
            result.findOwnReceipt().isEmpty()
                || isAmbiguous(assignment, result)
                || assignment.isAmbiguousLegacyPayment(result.getTransferId()));
  }

  private static Restriction createConflict(OccurrenceAssignment assignment, String detail) {
    return new Restriction(
        InstructionResult.Status.CONFLICT,
        detail,
        result -> result.match() == null || isAmbiguous(assignment, result));
  }

  private static boolean isAmbiguous(OccurrenceAssignment assignment, InstructionResult result) {
    return assignment.isAmbiguous(result.instruction().transfer().id());
  }

  private boolean hasUnpaidRow(OccurrenceAssignment assignment) {
    return assignment.getRecordedCount() < spool.getInstructionCount();
  }

  private static boolean hasIds(@Nullable Transfer claim, long fileHash) {
    return claim != null && claim.equals(createClaim(claim.id(), fileHash));
  }

  private static Transfer createClaim(UUID id, long fileHash) {
    return new FileTag(FileTag.NO_DETAILS, fileHash).appendTo(BankLedger.createClaim(id, "batch"));
  }
}
