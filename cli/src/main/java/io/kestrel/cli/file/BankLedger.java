package io.kestrel.cli.file;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.Staleness;
import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.transfer.Transfer;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The look-ups and claims that precede a file's payments. A claim is a transfer of amount 0. It is
 * recorded as failed, but like any transfer at most once, so it decides between concurrent runs.
 */
final class BankLedger {
  private static final String NO_CURRENCY = "XXX";

  private final LedgerClient bank;

  BankLedger(LedgerClient bank) {
    this.bank = bank;
  }

  static Transfer createClaim(UUID id, String reference) {
    return new Transfer(id, 0, 0, 0, NO_CURRENCY, reference.getBytes(US_ASCII));
  }

  /** Throws {@link CommandFailure} if the ledger is stale. */
  Map<UUID, TransferReceipt> findTransfers(List<UUID> ids) {
    return ids.isEmpty() ? Map.of() : Staleness.requireCurrent(bank.findTransfers(ids).join());
  }

  @Nullable TransferReceipt findTransfer(UUID id) {
    return findTransfers(List.of(id)).get(id);
  }

  Map<UUID, TransferReceipt> findRows(List<Instruction> rows) {
    return findTransfers(rows.stream().map(row -> row.transfer().id()).toList());
  }

  /** Returns the entry that has the ID of {@code claim}, which may be another run's. */
  TransferReceipt submitClaim(Transfer claim) throws InterruptedException {
    Outcome outcome =
        Retries.repeatWhile(
            () -> bank.submit(claim).join(),
            SubmissionWindow::isTransientRefusal,
            bank.getTimeout());
    return switch (outcome) {
      case Outcome.Saved saved -> saved.receipt();
      case Outcome.Conflict conflict -> conflict.receipt();
      case Outcome.Refused refused -> throw createFailure(refused.detail());
      case Outcome.Unknown unknown -> throw createFailure(unknown.detail());
    };
  }

  private static CommandFailure createFailure(String detail) {
    return new CommandFailure(
        "this run sent no payment, since the file's claim could not be recorded: " + detail);
  }
}
