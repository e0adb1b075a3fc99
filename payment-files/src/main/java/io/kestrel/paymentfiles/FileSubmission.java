package io.kestrel.paymentfiles;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.kestrel.client.Outcome;
import io.kestrel.client.PaymentResolver;
import io.kestrel.client.TransferReceipt;
import io.kestrel.command.CommandFailure;
import io.kestrel.protocol.transfer.KeyPolicy;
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
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One run of a validated payment file against the ledger. */
final class FileSubmission {
  private final LedgerClient bank;
  private final LedgerClient.BankStatus status;
  private final InstructionSpool spool;
  private final @Nullable NamedBatch batch;
  private final EarlierPayments earlierPayments;
  private final Function<List<Instruction>, List<RowPlan>> planner;
  private final @Nullable BatchPlanner batchPlanner;
  private final long rowsHash;
  private final SubmissionWindow window;
  private final @Nullable String stopReason;
  private int answeredCount;

  /** Set by the first failed read. No read follows it, since each would wait for a timeout. */
  private @Nullable String readFailure;

  /** Sends nothing but the first row of a {@code --batch}. */
  FileSubmission(
      LedgerClient bank,
      LedgerClient.BankStatus status,
      InstructionSpool spool,
      @Nullable NamedBatch batch,
      EarlierPayments earlierPayments,
      FileOptions options)
      throws IOException, InterruptedException {
    this.bank = bank;
    this.status = status;
    this.spool = spool;
    this.batch = batch;
    this.earlierPayments = earlierPayments;
    stopReason =
        status.staleness() == null
            ? null
            : "refused (no_quorum): not sent, since " + status.staleness();
    if (batch != null) {
      batchPlanner = new BatchPlanner(bank, batch, spool, earlierPayments);
      Function<Instruction, RowPlan> rowPlanner = batchPlanner.bindName(stopReason);
      planner = rows -> rows.stream().map(rowPlanner).toList();
      rowsHash = batchPlanner.getRowsHash();
    } else {
      planner =
          status.keyPolicy() == KeyPolicy.UETR_ONLY
              ? rows ->
                  earlierPayments.planRows(
                      rows.stream().map(row -> row.withKeys(row.transfer().id(), null)).toList())
              : earlierPayments::planRows;
      batchPlanner = null;
      rowsHash = spool.getIdSetHash();
    }
    spool.startReading();
    window =
        new SubmissionWindow(
            spool,
            this::planRows,
            this::submitRow,
            bank.getTimeout(),
            new WindowLimit(System::nanoTime));
    if (stopReason != null) {
      window.stopSending();
    }
  }

  private CompletableFuture<Outcome> submitRow(Instruction row) {
    CompletableFuture<Outcome> submission = bank.submit(createTransfer(row));
    return batchPlanner == null
        ? submission
        : submission.thenCompose(
            outcome ->
                needsReplacementId(row, outcome)
                    ? bank.submit(
                        createTransfer(
                            row.withKeys(
                                BatchPlanner.deriveReplacementId(row.transfer().id()), null)))
                    : CompletableFuture.completedFuture(outcome));
  }

  private boolean needsReplacementId(Instruction row, @Nullable Outcome outcome) {
    return batchPlanner != null && batchPlanner.needsReplacementId(row, outcome);
  }

  private Transfer createTransfer(Instruction row) {
    return FileTag.createForRow(row, rowsHash).attachTo(row.transfer());
  }

  private List<RowPlan> planRows(List<Instruction> rows) {
    return readLedger(() -> planner.apply(rows))
        .orElseGet(
            () ->
                rows.stream()
                    .<RowPlan>map(
                        row ->
                            new RowPlan.Withhold(
                                row, InstructionResult.Status.PENDING, "not sent: " + readFailure))
                    .toList());
  }

  boolean hasMoreResults() {
    return answeredCount < spool.getInstructionCount();
  }

  /** Waits for the next results in the file's order. */
  List<InstructionResult> awaitNextResults() throws IOException, InterruptedException {
    List<SubmissionWindow.Answer> answers = new ArrayList<>();
    int characterCount = 0;
    while (hasMoreResults()
        && answers.size() < InstructionSpool.MAX_PAGE_ROW_COUNT
        && characterCount < InstructionSpool.MAX_PAGE_CHARACTER_COUNT) {
      answers.add(window.awaitNextAnswer());
      answeredCount++;
      characterCount += answers.getLast().plan().row().details().getCharacterCount();
    }
    // An earlier run may have recorded these. A stale answer suffices, since an entry is final.
    List<Transfer> openTransfers =
        answers.stream()
            .filter(FileSubmission::isOpen)
            .map(answer -> createTransfer(answer.plan().row()))
            .toList();
    Map<UUID, Outcome> recordedOutcomes =
        readLedger(() -> findOutcomes(openTransfers)).orElse(Map.of());
    List<InstructionResult> results =
        answers.stream().map(answer -> createResult(answer, recordedOutcomes)).toList();
    return readLedger(() -> earlierPayments.reviseResults(results, spool, batch))
        .orElseGet(() -> results.stream().map(this::withdrawUnrevisedResult).toList());
  }

  /** Returns, by ID, the outcomes of those of {@code transfers} whose keys are all recorded. */
  private Map<UUID, Outcome> findOutcomes(List<Transfer> transfers) {
    Map<UUID, TransferReceipt> entries = new HashMap<>();
    Set<UUID> requestedKeys = new HashSet<>();
    Map<UUID, Outcome> outcomes = new HashMap<>();
    List<UUID> missingKeys = new ArrayList<>();
    do {
      entries.putAll(bank.findEntries(missingKeys));
      missingKeys.clear();
      for (Transfer transfer : transfers) {
        PaymentResolver resolver = PaymentResolver.resolveTransfer(transfer, entries::get);
        resolver.listMissingKeys().stream().filter(requestedKeys::add).forEach(missingKeys::add);
        if (resolver.listMissingKeys().isEmpty()) {
          outcomes.computeIfAbsent(transfer.id(), _ -> resolver.findOutcome());
        }
      }
    } while (!missingKeys.isEmpty());
    return outcomes;
  }

  private static boolean isOpen(SubmissionWindow.Answer answer) {
    Outcome outcome = answer.outcome();
    return !(answer.plan() instanceof RowPlan.Withhold)
        && (outcome == null || !SubmissionWindow.isFinal(outcome));
  }

  private InstructionResult createResult(
      SubmissionWindow.Answer answer, Map<UUID, Outcome> recordedOutcomes) {
    Instruction row = answer.plan().row();
    if (answer.plan() instanceof RowPlan.Withhold plan) {
      return InstructionResult.createUnsent(row, plan.status(), plan.detail());
    }
    Outcome recorded = recordedOutcomes.get(row.transfer().id());
    return switch (recorded == null || needsReplacementId(row, recorded)
        ? answer.outcome()
        : recorded) {
      case Outcome.Saved(TransferReceipt receipt) -> {
        Match match =
            FileTag.createForRow(row, rowsHash)
                .matchTransfer(row.transfer(), receipt.getTransfer());
        boolean isEarlier =
            isOpen(answer)
                || match != Match.SAME_FILE
                || receipt.getPosition() < status.ledgerSize();
        yield InstructionResult.createRecorded(row, receipt, match, isEarlier);
      }
      case Outcome.Conflict(TransferReceipt receipt) ->
          InstructionResult.createRecorded(
              row, receipt, Match.OTHER_PAYMENT, /* isEarlier= */ true);
      case null ->
          InstructionResult.createUnsent(
              row, InstructionResult.Status.PENDING, requireNonNullElse(stopReason, "not sent"));
      case Outcome outcome -> InstructionResult.createPending(row, outcome);
    };
  }

  private InstructionResult withdrawUnrevisedResult(InstructionResult result) {
    TransferReceipt receipt = result.receipt();
    return receipt != null && receipt.getPosition() < status.migrationPosition().orElseThrow()
        ? InstructionResult.createUnsent(
            result.instruction(), InstructionResult.Status.PENDING, "unknown: " + readFailure)
        : result;
  }

  private <T> Optional<T> readLedger(Supplier<T> reader) {
    try {
      return readFailure == null ? Optional.of(reader.get()) : Optional.empty();
    } catch (CompletionException exception) {
      readFailure = String.valueOf(requireNonNull(exception.getCause()).getMessage());
    } catch (CommandFailure failure) {
      readFailure = String.valueOf(failure.getMessage());
    }
    return Optional.empty();
  }
}
