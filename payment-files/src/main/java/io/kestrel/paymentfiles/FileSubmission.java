package io.kestrel.paymentfiles;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.BankClient;
import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.Staleness;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run of a validated payment file against the ledger. */
final class FileSubmission {
  private final LedgerClient bank;
  private final InstructionSpool spool;
  private final PaymentMatcher matcher;
  private final long initialLedgerSize;
  private final boolean isBatch;

  /** Set if this run sends no payment. */
  private final @Nullable Restriction restriction;

  /** The entries of version 0.1.0 that the ledger cannot tell from the rows with these IDs. */
  private final Map<UUID, CandidatePayments> droppedUetrs;

  /** The result of {@link AddedUetrSearch}. */
  private final Map<UUID, CandidatePayments> addedUetrs = new HashMap<>();

  /** The result of {@link ResendSearch}. */
  private final Map<UUID, UUID> resentPaymentIds;

  /** The IDs of the transactions without a UETR whose TxId belongs to another payment. */
  private final Set<UUID> conflictingIds = new HashSet<>();

  private final SubmissionWindow window;
  private final RowSubmitter submitter;
  private final RunClaims runClaims;
  private int answeredCount;
  private boolean isLedgerUnreadable;

  /** Reads what earlier runs have recorded, and makes the file's claims. Pays nothing. */
  FileSubmission(
      LedgerClient bank, InstructionSpool spool, @Nullable NamedBatch batch, HistorySearch history)
      throws IOException, InterruptedException {
    this.bank = bank;
    this.spool = spool;
    isBatch = batch != null;
    matcher = new PaymentMatcher(spool.getFileHash());
    submitter = new RowSubmitter(bank, matcher, isBatch);
    runClaims = new RunClaims(bank, spool.getFileHash());
    BankLedger ledger = new BankLedger(bank);
    try {
      Verified<Checkpoint> head = waitForCurrentHead(bank);
      initialLedgerSize = head.value().size();
      if (head.freshness().isStale()) {
        restriction =
            new Restriction(
                InstructionResult.Status.PENDING,
                "refused (no_quorum): not sent, since " + Staleness.describeStaleAnswer(head),
                this::needsCurrentLedger);
        droppedUetrs = Map.of();
        resentPaymentIds = Map.of();
      } else {
        restriction =
            batch == null
                ? searchAddedUetrs(history)
                : new BatchClaim(ledger, history, batch, spool).claimName();
        submitter.findRecordedRows(ledger, spool);
        submitter.findRejectedRows(ledger, spool);
        runClaims.findUnrecordedRow(ledger, spool);
        droppedUetrs = new HashMap<>(history.findDroppedUetrs(ledger, spool));
        ResendSearch resends = new ResendSearch(bank, matcher);
        resentPaymentIds = resends.findPaymentIds(spool);
        conflictingIds.addAll(resends.listConflictingIds());
        droppedUetrs.keySet().removeAll(resentPaymentIds.keySet());
      }
    } catch (CompletionException exception) {
      throw new CommandFailure(
          "nothing was sent by this run: " + requireNonNull(exception.getCause()).getMessage(),
          exception);
    }
    spool.startReading();
    window =
        new SubmissionWindow(
            spool,
            row -> runClaims.submitAfterClaim(() -> submitRow(row)),
            bank.getTimeout(),
            new WindowLimit(System::nanoTime));
    if (restriction != null) {
      window.stopSending();
    }
  }

  /** Returns false if the result's entry is the row's settled payment in every later ledger too. */
  private boolean needsCurrentLedger(InstructionResult result) {
    return result.status() != InstructionResult.Status.ALREADY_SETTLED
        || (isBatch && !identifiesRow(requireNonNull(result.match()), result.instruction()));
  }

  /** In a batch, an entry that may have other trailing zeros may belong to another row. */
  private boolean identifiesRow(PaymentMatcher.Match match, Instruction row) {
    return (isBatch && row.details().fractionsHash() != 0)
        ? match == PaymentMatcher.Match.SAME_FILE
        : match.hasEqualDetails();
  }

  /** Returns a restriction if the search fails, so that the message still gets an answer. */
  private @Nullable Restriction searchAddedUetrs(HistorySearch history)
      throws IOException, InterruptedException {
    try {
      addedUetrs.putAll(history.findAddedUetrs(spool));
      return null;
    } catch (CommandFailure failure) {
      return new Restriction(
          InstructionResult.Status.PENDING,
          requireNonNull(failure.getMessage()),
          this::needsCurrentLedger);
    }
  }

  private CompletableFuture<Outcome> submitRow(Instruction row) {
    UUID rowId = row.transfer().id();
    if (conflictingIds.contains(rowId)) {
      return submitter.claimConflict(row);
    }
    CandidatePayments earlier =
        (droppedUetrs.containsKey(rowId) ? droppedUetrs : addedUetrs).get(rowId);
    if (earlier != null) {
      TransferReceipt candidate = earlier.entries().getFirst();
      return row.claimsAlias()
          ? submitter.claimPending(row, candidate)
          : CompletableFuture.completedFuture(new Outcome.Conflict(candidate));
    }
    UUID paymentId = resentPaymentIds.get(rowId);
    if (paymentId != null && row.alias() != null) {
      return submitter.claimResend(row, paymentId);
    }
    return runClaims.hasUnrecordedRow() && !row.isCsvRow() && row.details().fractionsHash() != 0
        ? submitter.submitTransactionWithFractions(row)
        : submitter.submitRow(row);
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
    PaymentLookup lookup = new PaymentLookup(this::findTransfers);
    while (hasMoreResults() && answers.size() < BankClient.MAX_LOOKUP_COUNT) {
      SubmissionWindow.Answer answer = window.awaitNextAnswer();
      answers.add(answer);
      answeredCount++;
      Optional.ofNullable(answer.findReceipt()).ifPresent(lookup::addEntry);
    }
    List<Instruction> rows = answers.stream().map(SubmissionWindow.Answer::instruction).toList();
    lookup.readPayments(rows);
    lookup.readEntries(
        rows.stream().flatMap(row -> Stream.ofNullable(resentPaymentIds.get(row.transfer().id()))));
    lookup.readEntries(
        answers.stream()
            .filter(answer -> !answer.instruction().acceptsTag() && !holdsRowClaim(answer))
            .map(answer -> lookup.findPaymentId(answer.instruction()))
            .filter(id -> lookup.findEntry(id) != null)
            .map(PaymentMatcher::deriveRowClaimId));
    AddedUetrCheck check =
        new AddedUetrCheck(
            answers.stream().map(answer -> createResult(answer, lookup)).toList(),
            () -> new PaymentLookup(this::findTransfers));
    if (!window.isStopped() && !isLedgerUnreadable) {
      check.claimUndecidedPayments(submitter);
    }
    return runClaims.claimResults(check.listCheckedResults(), lookup).stream()
        .map(
            result ->
                restriction == null
                    ? result
                    : restriction.restrictResult(result, isLedgerUnreadable))
        .toList();
  }

  /**
   * A stale answer suffices: an entry is final, and an absent payment only leaves its row pending.
   */
  private Optional<Map<UUID, TransferReceipt>> findTransfers(List<UUID> ids) {
    try {
      return isLedgerUnreadable
          ? Optional.empty()
          : Optional.of(bank.findTransfers(ids).join().value());
    } catch (CompletionException _) {
      isLedgerUnreadable = true;
      return Optional.empty();
    }
  }

  private boolean holdsRowClaim(SubmissionWindow.Answer answer) {
    return answer.outcome() instanceof Outcome.Saved(TransferReceipt receipt)
        && submitter.needsRowClaim(answer.instruction())
        && receipt.getTransfer().equals(answer.instruction().transfer());
  }

  /**
   * Only a payment's entry gives a final result. A claim without its payment leaves the row
   * pending.
   */
  private InstructionResult createResult(SubmissionWindow.Answer answer, PaymentLookup lookup) {
    Instruction row = answer.instruction();
    UUID rowId = row.transfer().id();
    if (conflictingIds.contains(rowId) && answer.findReceipt() == null) {
      return InstructionResult.createPending(row, answer.outcome());
    }
    CandidatePayments droppedUetr = droppedUetrs.get(rowId);
    if (droppedUetr != null) {
      return InstructionResult.createUnsent(
          row,
          InstructionResult.Status.CONFLICT,
          "not sent: it has no UETR, and %s; %s"
              .formatted(
                  droppedUetr.describeEntries("version 0.1.0"),
                  droppedUetr.describeNextStep(describeReplacement(droppedUetr))));
    }
    CandidatePayments addedUetr = addedUetrs.get(rowId);
    if (addedUetr != null) {
      return InstructionResult.createUnsent(
          row,
          InstructionResult.Status.PENDING,
          "not sent: it has %s, and version 0.2.0 recorded no ID that a resend added; %s"
              .formatted(
                  addedUetr.describeEntries("an earlier version"),
                  addedUetr.describeNextStep("pass --skip-history")));
    }
    UUID paymentId = resentPaymentIds.getOrDefault(rowId, lookup.findPaymentId(row));
    TransferReceipt payment = lookup.findEntry(paymentId);
    if (lookup.isAbsent(paymentId) && answer.findReceipt() != null) {
      return InstructionResult.createUnsent(
          row, InstructionResult.Status.PENDING, describeOtherClaim(row, paymentId));
    }
    // A resend with only the TxId would be paid again, or rejected, until its claims are recorded.
    Transfer alias = row.alias();
    boolean hasUnclaimedId =
        !row.isCsvRow()
            && alias != null
            && answer.findReceipt() == null
            && (lookup.findEntry(alias.id()) == null || resentPaymentIds.containsKey(rowId));
    PaymentMatcher.Match match = payment == null ? null : matchPayment(answer, payment, lookup);
    if (payment == null || match == null || hasUnclaimedId) {
      return InstructionResult.createPending(row, answer.outcome());
    }
    boolean isNew = payment.getPosition() >= initialLedgerSize;
    // The searches that precede the payments have not seen this entry.
    if (isNew && !identifiesRow(match, row) && (isBatch || !row.isCsvRow())) {
      return new InstructionResult(
          row,
          InstructionResult.Status.PENDING,
          null,
          match,
          "",
          "a concurrent run recorded id=%s at position=%d"
              .formatted(paymentId, payment.getPosition()));
    }
    boolean isSentByThisRun =
        isNew
            && match == PaymentMatcher.Match.SAME_FILE
            && paymentId.equals(rowId)
            && answer.outcome() != null
            && !(answer.outcome() instanceof Outcome.Conflict);
    return InstructionResult.createRecorded(row, payment, match, !isSentByThisRun);
  }

  private static String describeReplacement(CandidatePayments candidates) {
    if (candidates.transactionIdPayment() != null) {
      return "give it a new TxId and a new UETR";
    }
    return candidates.entries().stream()
            .anyMatch(entry -> TransferIds.isFromTransactionId(entry.getTransfer().id()))
        ? "pass --skip-history"
        : "give it a new UETR";
  }

  private static String describeOtherClaim(Instruction row, UUID paymentId) {
    return row.isCsvRow()
        ? "not sent: an unfinished run of another file has claimed this ID; run that file again,"
            + " and then this one"
        : "not sent: an unfinished run has claimed the TxId for UETR %s; resend the transaction with that UETR"
            .formatted(paymentId);
  }

  /** Returns null if the claim that holds the payment's tag could not be read. */
  private PaymentMatcher.@Nullable Match matchPayment(
      SubmissionWindow.Answer answer, TransferReceipt payment, PaymentLookup lookup) {
    Instruction row = answer.instruction();
    if (resentPaymentIds.containsKey(row.transfer().id())) {
      return matcher.matchFile(row, requireNonNull(FileTag.parseTag(payment.getTransfer())));
    }
    if (row.acceptsTag()) {
      return matcher.matchReceipt(row, payment, null);
    }
    if (holdsRowClaim(answer)) {
      return PaymentMatcher.Match.SAME_FILE;
    }
    UUID claimId = PaymentMatcher.deriveRowClaimId(payment.getTransfer().id());
    return lookup.isKnown(claimId)
        ? matcher.matchReceipt(
            row, payment, PaymentMatcher.findClaimedTag(payment, lookup.findEntry(claimId)))
        : null;
  }

  long getInitialLedgerSize() {
    return initialLedgerSize;
  }

  boolean hasMoreResults() {
    return answeredCount < spool.getInstructionCount();
  }
}
