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
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** One run of a validated payment file against the ledger. */
final class FileSubmission {
  private final BankClient bank;
  private final InstructionSpool spool;
  private final PaymentMatcher matcher;
  private final long initialLedgerSize;
  private final boolean hasBatchConflict;

  /** Set if the ledger is stale, and so cannot show which rows are new. */
  private final Outcome.@Nullable Refused staleRefusal;

  private final SubmissionWindow window;

  /** The IDs of the instructions that the ledger has under their alias. */
  private final TransferIdMap aliasedIds = new TransferIdMap();

  private int answeredCount;
  private boolean isLedgerUnreadable;
  private boolean hasStaleAbsence;

  /** Reads what earlier runs have recorded, and claims the name of {@code batch}. Pays nothing. */
  FileSubmission(BankClient bank, InstructionSpool spool, @Nullable NamedBatch batch)
      throws IOException, InterruptedException {
    this.bank = bank;
    this.spool = spool;
    matcher = new PaymentMatcher(spool.getFileHash(), batch);
    try {
      Verified<Checkpoint> head = waitForCurrentHead(bank);
      initialLedgerSize = head.value().size();
      staleRefusal =
          head.freshness().isStale()
              ? new Outcome.Refused(
                  ErrorCode.NO_QUORUM, "not sent, since " + Staleness.describeStaleAnswer(head))
              : null;
      hasBatchConflict =
          staleRefusal == null && batch != null && !new BatchClaim(bank, batch, spool).claimName();
      if (staleRefusal == null) {
        findRecordedAliases();
      }
    } catch (CompletionException exception) {
      throw new CommandFailure(
          "nothing was sent by this run: " + requireNonNull(exception.getCause()).getMessage(),
          exception);
    }
    spool.startReading();
    window = new SubmissionWindow(spool, this::submitInstruction, bank.getTimeout());
    if (hasBatchConflict || staleRefusal != null) {
      window.stopSending();
    }
  }

  /** Returns a stale head once the bank's timeout has passed. */
  private static Verified<Checkpoint> waitForCurrentHead(BankClient bank)
      throws InterruptedException {
    return Retries.repeatWhile(
        () -> bank.getLedgerHead().join(), head -> head.freshness().isStale(), bank.getTimeout());
  }

  private void findRecordedAliases() throws IOException {
    spool.startReading();
    while (spool.hasUnreadInstructions()) {
      List<Instruction> page =
          spool.readPage().stream().filter(row -> row.alias() != null).toList();
      if (page.isEmpty()) {
        continue;
      }
      List<UUID> ids = page.stream().map(row -> requireNonNull(row.alias()).id()).toList();
      Map<UUID, TransferReceipt> receipts =
          Staleness.requireCurrent(bank.findTransfers(ids).join());
      for (int index = 0; index < page.size(); index++) {
        Instruction instruction = page.get(index);
        TransferReceipt receipt = receipts.get(ids.get(index));
        // A TxId need not be unique beside a UETR, so another payment under it is no conflict.
        if (receipt != null
            && receipt.getResult() == ResultCode.OK
            && (instruction.isCsvRow()
                || matcher.matchReceipt(instruction, receipt)
                    != PaymentMatcher.Match.OTHER_PAYMENT)) {
          aliasedIds.putValue(instruction.transfer().id(), instruction.line());
        }
      }
    }
  }

  private CompletableFuture<Outcome> submitInstruction(Instruction instruction) {
    return bank.submit(selectTransfer(instruction));
  }

  /** An alias is selected only if it is recorded, so its submission just returns the receipt. */
  private Transfer selectTransfer(Instruction instruction) {
    return aliasedIds.getValue(instruction.transfer().id()) == TransferIdMap.ABSENT
        ? matcher.createTransfer(instruction)
        : requireNonNull(instruction.alias());
  }

  /** Waits for the next results in the file's order. */
  List<InstructionResult> awaitNextResults() throws IOException, InterruptedException {
    List<SubmissionWindow.Answer> answers = new ArrayList<>();
    List<UUID> unresolvedIds = new ArrayList<>();
    while (hasMoreResults() && answers.size() < BankClient.MAX_LOOKUP_COUNT) {
      SubmissionWindow.Answer answer = window.awaitNextAnswer();
      answers.add(answer);
      answeredCount++;
      if (answer.findReceipt() == null) {
        unresolvedIds.add(selectTransfer(answer.instruction()).id());
      }
    }
    Map<UUID, TransferReceipt> earlierReceipts = findEarlierReceipts(unresolvedIds);
    return answers.stream().map(answer -> createResult(answer, earlierReceipts)).toList();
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
    if (receipt == null) {
      receipt = earlierReceipts.get(selectTransfer(instruction).id());
    }
    if (receipt == null) {
      return hasBatchConflict && !hasLookupFailed()
          ? InstructionResult.createBatchConflict(instruction)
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
