package io.kestrel.cli.file;

import static java.util.Objects.requireNonNull;

import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.Staleness;
import io.kestrel.client.BankClient;
import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.receipt.Checkpoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** One run of a validated payment file against the ledger. */
final class FileSubmission {
  private static final String BATCH_CONFLICT =
      "not sent: the --batch name has a row that this file lacks or that is still pending, so this"
          + " row may be an edited copy";
  private static final String DETAILS_CONFLICT =
      "not sent: a file with the same IDs and other details was submitted; run that one again, and"
          + " give new payments new IDs";

  private final LedgerClient bank;
  private final InstructionSpool spool;
  private final PaymentMatcher matcher;
  private final long initialLedgerSize;

  /** Set if another file holds a claim that this one needs. */
  private final @Nullable String claimConflict;

  /** Set if the ledger is stale, and so cannot show which rows are new. */
  private final Outcome.@Nullable Refused staleRefusal;

  /** The entries of version 0.1.0 that the ledger cannot tell from the rows with these IDs. */
  private final Map<UUID, TransferReceipt> droppedUetrs = new HashMap<>();

  private final SubmissionWindow window;
  private final RowSubmitter submitter;

  private int answeredCount;
  private boolean isLedgerUnreadable;
  private boolean hasStaleAbsence;

  /** Reads what earlier runs have recorded, and makes the file's claims. Pays nothing. */
  FileSubmission(
      LedgerClient bank, InstructionSpool spool, @Nullable NamedBatch batch, HistorySearch history)
      throws IOException, InterruptedException {
    this.bank = bank;
    this.spool = spool;
    BankLedger ledger = new BankLedger(bank);
    try {
      Verified<Checkpoint> head = waitForCurrentHead(bank);
      initialLedgerSize = head.value().size();
      staleRefusal =
          head.freshness().isStale()
              ? new Outcome.Refused(
                  ErrorCode.NO_QUORUM, "not sent, since " + Staleness.describeStaleAnswer(head))
              : null;
      boolean hasBatchConflict =
          staleRefusal == null
              && batch != null
              && !new BatchClaim(ledger, history, batch, spool).claimName();
      DetailsClaim claim =
          staleRefusal == null && !hasBatchConflict
              ? DetailsClaim.acquireClaim(ledger, spool)
              : DetailsClaim.NONE;
      claimConflict = hasBatchConflict ? BATCH_CONFLICT : claim.isHeld() ? null : DETAILS_CONFLICT;
      matcher = new PaymentMatcher(spool.getFileHash(), claim);
      submitter = new RowSubmitter(bank, matcher);
      if (staleRefusal == null) {
        if (batch != null) {
          new OccurrenceAssignment(batch, spool).assignIds(ledger);
        }
        submitter.findRecordedRows(ledger, spool);
        droppedUetrs.putAll(history.findDroppedUetrs(ledger, spool));
      }
    } catch (CompletionException exception) {
      throw new CommandFailure(
          "nothing was sent by this run: " + requireNonNull(exception.getCause()).getMessage(),
          exception);
    }
    spool.startReading();
    window = new SubmissionWindow(spool, this::submitRow, bank.getTimeout());
    if (claimConflict != null || staleRefusal != null) {
      window.stopSending();
    }
  }

  private CompletableFuture<Outcome> submitRow(Instruction row) {
    TransferReceipt earlier = droppedUetrs.get(row.transfer().id());
    return earlier == null
        ? submitter.submitRow(row)
        : CompletableFuture.completedFuture(new Outcome.Conflict(earlier));
  }

  /**
   * Waits for the payments of earlier runs that are in a batch, since those of version 0.1.0 have
   * no claims. Returns a stale head once the bank's timeout has passed.
   */
  private static Verified<Checkpoint> waitForCurrentHead(LedgerClient bank)
      throws InterruptedException {
    return Retries.repeatWhile(
        () -> bank.getDrainedLedgerHead().join(),
        head -> head.freshness().isStale(),
        bank.getTimeout());
  }

  /** Waits for the next results in the file's order. */
  List<InstructionResult> awaitNextResults() throws IOException, InterruptedException {
    List<SubmissionWindow.Answer> answers = new ArrayList<>();
    List<UUID> unresolvedIds = new ArrayList<>();
    while (hasMoreResults() && answers.size() < BankClient.MAX_LOOKUP_COUNT) {
      SubmissionWindow.Answer answer = window.awaitNextAnswer();
      answers.add(answer);
      answeredCount++;
      UUID unresolvedId = findUnresolvedId(answer);
      if (unresolvedId != null) {
        unresolvedIds.add(unresolvedId);
      }
    }
    Map<UUID, TransferReceipt> earlierReceipts = findEarlierReceipts(unresolvedIds);
    return answers.stream().map(answer -> createResult(answer, earlierReceipts)).toList();
  }

  /** Returns the ID under which another run may have paid the row, if the answer does not tell. */
  private @Nullable UUID findUnresolvedId(SubmissionWindow.Answer answer) {
    TransferReceipt receipt = answer.findReceipt();
    return receipt == null
        ? submitter.selectTransfer(answer.instruction()).id()
        : RowSubmitter.findClaimantId(receipt);
  }

  private Map<UUID, TransferReceipt> findEarlierReceipts(List<UUID> ids) {
    if (ids.isEmpty() || isLedgerUnreadable) {
      return Map.of();
    }
    try {
      Verified<Map<UUID, TransferReceipt>> answer = bank.findTransfers(ids).join();
      hasStaleAbsence |= answer.freshness().isStale() && answer.value().size() < ids.size();
      return answer.value();
    } catch (CompletionException _) {
      isLedgerUnreadable = true;
      return Map.of();
    }
  }

  private InstructionResult createResult(
      SubmissionWindow.Answer answer, Map<UUID, TransferReceipt> earlierReceipts) {
    Instruction instruction = answer.instruction();
    TransferReceipt receipt = answer.findReceipt();
    if (receipt != null && droppedUetrs.containsKey(instruction.transfer().id())) {
      return InstructionResult.createClaimConflict(
          instruction,
          "not sent: it has no UETR, and the accounts, amount and EndToEndId of id=%s, which version 0.1.0 paid at position=%d; remove it if it is that payment, or else give it a new UETR"
              .formatted(receipt.getTransfer().id(), receipt.getPosition()));
    }
    UUID unresolvedId = findUnresolvedId(answer);
    TransferReceipt earlier = unresolvedId == null ? null : earlierReceipts.get(unresolvedId);
    if (receipt == null) {
      receipt = earlier;
    } else if (earlier != null && earlier.getResult() == ResultCode.OK) {
      instruction = instruction.withAlias(earlier.getTransfer().id());
      receipt = earlier;
    }
    if (receipt == null) {
      return claimConflict != null && !hasLookupFailed()
          ? InstructionResult.createClaimConflict(instruction, claimConflict)
          : InstructionResult.createPending(
              instruction, staleRefusal != null ? staleRefusal : answer.outcome());
    }
    boolean isEarlier =
        receipt.getPosition() < initialLedgerSize
            || answer.outcome() == null
            || answer.outcome() instanceof Outcome.Conflict;
    return InstructionResult.createRecorded(
        instruction, receipt, matcher.matchReceipt(instruction, receipt), isEarlier);
  }

  long getInitialLedgerSize() {
    return initialLedgerSize;
  }

  boolean hasMoreResults() {
    return answeredCount < spool.getInstructionCount();
  }

  /** Returns whether a pending result may be that of a payment which an earlier run settled. */
  boolean hasLookupFailed() {
    return isLedgerUnreadable || hasStaleAbsence;
  }
}
