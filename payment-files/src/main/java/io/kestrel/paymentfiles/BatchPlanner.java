package io.kestrel.paymentfiles;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.kestrel.client.Outcome;
import io.kestrel.client.PaymentKeys;
import io.kestrel.client.TransferReceipt;
import io.kestrel.command.Retries;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Binds a {@code --batch} name to its rows. A row's ID depends on its content, so an edited row
 * would otherwise be paid in both versions.
 *
 * <p>One row is sent first, with the name's start key as its alternate ID. The ledger records that
 * key once, beside the hash of one file's rows, and only that file sends further rows. Its last row
 * carries the end key, which shows that it has nothing left to pay.
 *
 * <p>A file that loses the race for a name uses up the ID of its first row. If the winner has a row
 * with that ID, it pays it under a replacement ID.
 */
final class BatchPlanner {
  /** Marks the rows hash of a file that sends only one row, and thus no end key. */
  private static final long SINGLE_ROW_BIT = 1;

  private final LedgerClient bank;
  private final NamedBatch batch;
  private final InstructionSpool spool;
  private final EarlierPayments.BatchHistory history;
  private final OccurrenceAssignment assignment;
  private final EarlierPayments earlierPayments;
  private final UUID startKey;
  private final UUID endKey;
  private final long rowsHash;

  /** The IDs that a loser has used up, and whose replacement ID is not recorded. */
  private final Set<UUID> unreplacedIds = new HashSet<>();

  /** The IDs that a single call has recorded, whose entries have no details to match a row by. */
  private final Set<UUID> untaggedIds = new HashSet<>();

  BatchPlanner(
      LedgerClient bank, NamedBatch batch, InstructionSpool spool, EarlierPayments earlierPayments)
      throws IOException {
    this.bank = bank;
    this.batch = batch;
    this.spool = spool;
    this.earlierPayments = earlierPayments;
    history = earlierPayments.readBatch(batch, spool);
    assignment = history.assignment();
    startKey = PaymentKeys.deriveKey("batch-start", batch.getName());
    endKey = PaymentKeys.deriveKey("batch-end", batch.getName());
    // A sorted copy may match other rows with payments from before the migration. It is another
    // file.
    rowsHash =
        (assignment.hashRows() & ~SINGLE_ROW_BIT) | (countNewRows() == 1 ? SINGLE_ROW_BIT : 0);
  }

  long getRowsHash() {
    return rowsHash;
  }

  private int countNewRows() {
    return spool.getInstructionCount() - assignment.getMatchedCount();
  }

  /**
   * Binds the name unless a file has it, and returns the function that plans each row of the spool
   * in order. With a {@code stopReason} it sends nothing.
   */
  Function<Instruction, RowPlan> bindName(@Nullable String stopReason)
      throws IOException, InterruptedException {
    if (!assignment.hasUnmatchedRow()) {
      return row -> new RowPlan.Send(assignment.applyId(row));
    }
    Map<UUID, TransferReceipt> entries = bank.findEntries(List.of(startKey, endKey));
    TransferReceipt start = entries.get(startKey);
    if (start != null && !isBoundByThisFile(start)) {
      return planOtherFile(history, start, entries.get(endKey));
    }
    String holdReason = start == null ? history.holdReason().get() : null;
    if (holdReason != null) {
      return planMatches(history.certainAssignment(), row -> RowPlan.createHold(row, holdReason));
    }
    // A truncated file must not take the name from the complete one. A file that has begun goes on.
    String truncationError = batch.getTruncationError();
    if (truncationError != null && start == null && assignment.getMatchedCount() == 0) {
      throw InstructionSpool.createInvalidInput("the file", truncationError);
    }
    assignment.assignFreeIds();
    if (start != null) {
      return planOwnFile(null, entries.containsKey(endKey));
    }
    return stopReason == null ? sendFirstRow() : planUnboundFile(stopReason);
  }

  private Function<Instruction, RowPlan> sendFirstRow() throws IOException, InterruptedException {
    Instruction first = findFirstRow();
    Transfer transfer =
        FileTag.createForRow(first, rowsHash)
            .attachTo(first.withKeys(first.transfer().id(), startKey).transfer());
    Outcome outcome =
        Retries.repeatWhile(
            () -> bank.submit(transfer).join(),
            SubmissionWindow::isTransientRefusal,
            bank.getTimeout());
    if (outcome instanceof Outcome.Saved(TransferReceipt receipt)
        && receipt.getTransfer().equals(transfer)) {
      return planOwnFile(new RowPlan.Sent(first, outcome), /* hasEndKey= */ false);
    }
    if (!SubmissionWindow.isFinal(outcome)) {
      return planUnboundFile(InstructionResult.describePending(outcome));
    }
    Map<UUID, TransferReceipt> entries = bank.findEntries(List.of(startKey, endKey));
    TransferReceipt start = entries.get(startKey);
    if (start == null) {
      return planUnboundFile("not sent: the --batch name could not be recorded");
    }
    return isBoundByThisFile(start)
        ? planOwnFile(null, entries.containsKey(endKey))
        : planOtherFile(earlierPayments.readBatch(batch, spool), start, entries.get(endKey));
  }

  /**
   * Two files' first rows have the same ID or different content, so the loser's ID never passes for
   * the winner's payment.
   */
  private Instruction findFirstRow() throws IOException {
    Comparator<Instruction> order =
        Comparator.<Instruction, UUID>comparing(row -> batch.deriveId(row.transfer(), 1))
            .thenComparingInt(assignment::getOccurrence);
    Instruction first = null;
    spool.startReading();
    while (spool.hasUnreadInstructions()) {
      Instruction row = spool.readInstruction();
      if ((first == null || order.compare(row, first) < 0)
          && !assignment.isMatched(assignment.applyId(row).transfer().id())) {
        first = row;
      }
    }
    return assignment.applyId(requireNonNull(first));
  }

  /**
   * Returns whether {@code outcome} shows that the loser of the name has used up the ID of {@code
   * row}.
   */
  boolean needsReplacementId(Instruction row, @Nullable Outcome outcome) {
    return outcome instanceof Outcome.Conflict(TransferReceipt receipt)
        && row.transfer().alternateId() == null
        && startKey.equals(receipt.getTransfer().alternateId())
        && !receipt.getTransfer().id().equals(row.transfer().id());
  }

  static UUID deriveReplacementId(UUID id) {
    return PaymentKeys.deriveKey("batch-replacement", id.toString());
  }

  private boolean isBoundByThisFile(TransferReceipt start) {
    FileTag tag = FileTag.findTag(start.getTransfer());
    return tag != null && tag.rowsHash() == rowsHash;
  }

  /**
   * The result shows no IDs, since another file may still take the name, and give them to other
   * rows.
   */
  private static Function<Instruction, RowPlan> planUnboundFile(String detail) {
    return row ->
        new RowPlan.Withhold(
            row.withKeys(TransferIds.NO_ID, null), InstructionResult.Status.PENDING, detail);
  }

  private Function<Instruction, RowPlan> planOwnFile(RowPlan.@Nullable Sent sent, boolean hasEndKey)
      throws IOException {
    UUID firstId = (sent == null ? findFirstRow() : sent.row()).transfer().id();
    AtomicInteger remainingCount = new AtomicInteger(countNewRows() - 1);
    return spooledRow -> {
      Instruction row = assignment.applyId(spooledRow);
      UUID id = row.transfer().id();
      if (id.equals(firstId)) {
        return sent == null ? new RowPlan.Send(row) : sent;
      }
      return !hasEndKey && !assignment.isMatched(id) && remainingCount.decrementAndGet() == 0
          ? new RowPlan.SendLast(row, endKey)
          : new RowPlan.Send(row);
    };
  }

  private Function<Instruction, RowPlan> planOtherFile(
      EarlierPayments.BatchHistory earlierMatches,
      TransferReceipt start,
      @Nullable TransferReceipt end)
      throws IOException {
    OccurrenceAssignment matches = earlierMatches.certainAssignment();
    boolean hasUncertainRow =
        matches.getMatchedCount() < earlierMatches.assignment().getMatchedCount();
    matches.readPayments(this::readLabels);
    matches.matchRows(row -> listRowLabels(row, 1));
    // A spreadsheet drops trailing zeros. If a file has some, they count unless all its rows match
    // without them.
    TransferIdMap undecidedRows = new TransferIdMap();
    matches.matchRows(
        row -> {
          if (batch.hasTrailingZeros()) {
            undecidedRows.putValue(row.transfer().id(), row.line());
          }
          return listRowLabels(row, 2);
        });
    FileTag tag = FileTag.findTag(start.getTransfer());
    boolean isFinished =
        (end != null && !unreplacedIds.contains(end.getTransfer().id()))
            || tag == null
            || (tag.rowsHash() & SINGLE_ROW_BIT) != 0;
    String reason =
        "the --batch name belongs to %s with other rows, which recorded id=%s at position=%d; %ssubmit only the payments that it lacks under a new name, and no edited copy of its rows"
            .formatted(
                isFinished ? "a file" : "an unfinished file",
                start.getTransfer().id(),
                start.getPosition(),
                isFinished ? "" : "run that file again; ");
    Function<Instruction, RowPlan> unmatchedPlanner =
        row -> {
          UUID untaggedId = findUntaggedId(row, matches);
          if (untaggedId != null) {
            return batch.getRowCount(row.transfer()) == 1
                    && !matches.isRecorded(batch.deriveId(row.transfer(), 2))
                ? new RowPlan.Send(row.withKeys(untaggedId, null))
                : RowPlan.createHold(
                    row,
                    "it may be the row that was cancelled or paid by its id=%s, which 'transfer get' shows; %s"
                        .formatted(untaggedId, reason));
          }
          return isFinished && !hasUncertainRow
              ? new RowPlan.Withhold(row, InstructionResult.Status.CONFLICT, "not sent: " + reason)
              : RowPlan.createHold(row, reason);
        };
    Function<Instruction, RowPlan> planner = planMatches(matches, unmatchedPlanner);
    return row ->
        matches.hasUnmatchedRow()
                && undecidedRows.getValue(row.transfer().id()) != TransferIdMap.ABSENT
            ? unmatchedPlanner.apply(row.withKeys(TransferIds.NO_ID, null))
            : planner.apply(row);
  }

  /**
   * Returns one of {@link #untaggedIds} that a row with the content of {@code row} has, or null.
   */
  private @Nullable UUID findUntaggedId(Instruction row, OccurrenceAssignment matches) {
    for (int occurrence = 1; !untaggedIds.isEmpty(); occurrence++) {
      UUID id = batch.deriveId(row.transfer(), occurrence);
      if (untaggedIds.contains(id)) {
        return id;
      }
      if (occurrence >= batch.getRowCount(row.transfer()) && !matches.isRecorded(id)) {
        break;
      }
    }
    return null;
  }

  /** Sending a matched row records nothing. The ID of any other may be that of another payment. */
  private static Function<Instruction, RowPlan> planMatches(
      OccurrenceAssignment matches, Function<Instruction, RowPlan> unmatchedPlanner) {
    return row ->
        matches.isAssigned(row)
            ? new RowPlan.Send(matches.applyId(row))
            : unmatchedPlanner.apply(row.withKeys(TransferIds.NO_ID, null));
  }

  private Map<UUID, List<String>> readLabels(List<UUID> ids) {
    Map<UUID, List<String>> labels = new HashMap<>();
    bank.findEntries(ids)
        .forEach(
            (id, entry) -> {
              TransferReceipt payment = entry;
              if (entry.getResult() == ResultCode.DUPLICATE_ALTERNATE_ID) {
                UUID replacementId = deriveReplacementId(id);
                payment = bank.findEntries(List.of(replacementId)).get(replacementId);
              }
              if (payment == null) {
                unreplacedIds.add(id);
              } else {
                if (FileTag.findTag(payment.getTransfer()) == null) {
                  untaggedIds.add(id);
                }
                labels.put(
                    id, listLabels(payment.getTransfer(), FileTag.findTag(payment.getTransfer())));
              }
            });
    return labels;
  }

  /**
   * Returns the first {@code count} of {@link #listLabels} for each details hash of {@code row}.
   */
  private static List<String> listRowLabels(Instruction row, int count) {
    return Stream.of(row.hashDetails(), row.hashFourthReleaseDetails())
        .distinct()
        .map(hash -> new FileTag(hash, 0, row.details().fractionsHash()))
        .flatMap(tag -> listLabels(row.transfer(), tag).stream().limit(count))
        .toList();
  }

  /** Returns a row's label with its trailing zeros, and that without them. */
  private static List<String> listLabels(Transfer transfer, @Nullable FileTag tag) {
    if (tag == null) {
      return List.of();
    }
    String label = tag.detailsHash() + ";" + new String(transfer.reference(), US_ASCII);
    return List.of(tag.variantHash() + ";" + label, ";" + label);
  }
}
