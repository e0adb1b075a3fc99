package io.kestrel.paymentfiles;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which run of a pacs.008 message reports a payment as settled, since all send identical
 * transfers.
 *
 * <p>Before it sends a row, a run either wins the file's first-run claim or records its rerun
 * claim. So only the first run has sent a payment that precedes the rerun claim. For each later
 * payment, the runs that sent it compete for a claim.
 *
 * <p>A CSV file has none of these claims, since they add an entry and a look-up for each page.
 */
final class RunClaims {
  private static final String RUN_PREFIX = "run/";

  private final LedgerClient bank;
  private final UUID nonce = UUID.randomUUID();
  private final Transfer firstRunClaim;
  private final Transfer rerunClaim;
  private @Nullable CompletableFuture<Outcome> registration;
  private boolean hasUnrecordedRow;

  /** Ends the claims of results, since each page would wait for a timeout. */
  private volatile boolean hasTimedOut;

  RunClaims(LedgerClient bank, long fileHash) {
    this.bank = bank;
    firstRunClaim = BankLedger.createClaim(deriveFirstRunClaimId(fileHash), RUN_PREFIX + nonce);
    rerunClaim =
        BankLedger.createClaim(TransferIds.deriveId("rerun", Long.toString(fileHash)), "rerun");
  }

  static UUID deriveFirstRunClaimId(long fileHash) {
    return TransferIds.deriveId("first-run", Long.toString(fileHash));
  }

  static boolean isFirstRunClaim(Transfer recorded) {
    return recorded.amount() == 0
        && new String(recorded.reference(), US_ASCII).startsWith(RUN_PREFIX);
  }

  boolean hasUnrecordedRow() {
    return hasUnrecordedRow;
  }

  /** A run whose rows are all recorded pays nothing, so it needs no claim. */
  void findUnrecordedRow(BankLedger ledger, InstructionSpool spool) throws IOException {
    spool.startReading();
    while (!hasUnrecordedRow && spool.hasUnreadInstructions()) {
      List<Instruction> rows = spool.readPage();
      if (rows.getFirst().isCsvRow()) {
        return;
      }
      hasUnrecordedRow = ledger.findRows(rows).size() < rows.size();
    }
  }

  /** Calls {@code submitter} once this run's claim is recorded, or returns the claim's outcome. */
  CompletableFuture<Outcome> submitAfterClaim(Supplier<CompletableFuture<Outcome>> submitter) {
    if (!hasUnrecordedRow) {
      return submitter.get();
    }
    if (registration == null
        || (registration.isDone() && BankLedger.findReceipt(registration.join()) == null)) {
      registration =
          bank.submit(firstRunClaim)
              .thenCompose(
                  outcome ->
                      outcome instanceof Outcome.Conflict
                          ? bank.submit(rerunClaim)
                          : CompletableFuture.completedFuture(outcome));
    }
    return registration.thenCompose(
        outcome ->
            BankLedger.findReceipt(outcome) == null
                ? CompletableFuture.completedFuture(outcome)
                : submitter.get());
  }

  /**
   * Returns {@code results}, with those that another run reports as already settled. A failed
   * look-up or claim changes no result, since each payment has its receipt.
   */
  List<InstructionResult> claimResults(List<InstructionResult> results, PaymentLookup lookup) {
    if (results.stream().allMatch(result -> result.instruction().isCsvRow())) {
      return results;
    }
    if (results.stream().anyMatch(result -> result.status() == InstructionResult.Status.SETTLED)) {
      lookup.readEntries(Stream.of(rerunClaim.id()));
    }
    TransferReceipt runClaim =
        registration == null ? null : BankLedger.findReceipt(registration.join());
    TransferReceipt rerun = lookup.findEntry(rerunClaim.id());
    List<CompletableFuture<InstructionResult>> claimedResults =
        results.stream().map(result -> claimResult(result, runClaim, rerun)).toList();
    return claimedResults.stream().map(CompletableFuture::join).toList();
  }

  private CompletableFuture<InstructionResult> claimResult(
      InstructionResult result,
      @Nullable TransferReceipt runClaim,
      @Nullable TransferReceipt rerun) {
    if (result.status() != InstructionResult.Status.SETTLED) {
      return CompletableFuture.completedFuture(result);
    }
    TransferReceipt payment = requireNonNull(result.receipt());
    if (runClaim == null || payment.getPosition() < runClaim.getPosition()) {
      return CompletableFuture.completedFuture(createAlreadySettled(result));
    }
    if (hasTimedOut || rerun == null || payment.getPosition() < rerun.getPosition()) {
      return CompletableFuture.completedFuture(result);
    }
    UUID claimId = TransferIds.deriveId("result", payment.getTransfer().id().toString());
    return bank.submit(BankLedger.createClaim(claimId, "result/" + nonce))
        .thenApply(
            outcome -> {
              if (outcome instanceof Outcome.Unknown) {
                hasTimedOut = true;
              }
              return outcome instanceof Outcome.Conflict ? createAlreadySettled(result) : result;
            });
  }

  private static InstructionResult createAlreadySettled(InstructionResult result) {
    return InstructionResult.createRecorded(
        result.instruction(),
        requireNonNull(result.receipt()),
        requireNonNull(result.match()),
        /* isEarlier= */ true);
  }
}
