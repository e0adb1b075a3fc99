package io.kestrel.paymentfiles;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.kestrel.client.BankClient;
import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.command.CommandFailure;
import io.kestrel.protocol.transfer.Transfer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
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

  /** Returns the entry that has the submitted ID, or null if {@code outcome} is not final. */
  static @Nullable TransferReceipt findReceipt(@Nullable Outcome outcome) {
    return switch (outcome) {
      case Outcome.Saved saved -> saved.receipt();
      case Outcome.Conflict conflict -> conflict.receipt();
      case null, default -> null;
    };
  }

  /**
   * The caller has read a current head, and reads never go backward. So even a stale answer lacks
   * only the entries of concurrent runs, which claims decide.
   */
  Map<UUID, TransferReceipt> findTransfers(List<UUID> ids) {
    Map<UUID, TransferReceipt> receipts = new HashMap<>();
    for (List<UUID> page : splitIntoPages(ids)) {
      receipts.putAll(bank.findTransfers(page).join().value());
    }
    return receipts;
  }

  /** Returns {@code items} in lists that one look-up takes. */
  static <T> List<List<T>> splitIntoPages(List<T> items) {
    return items.stream().gather(Gatherers.windowFixed(BankClient.MAX_LOOKUP_COUNT)).toList();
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

  /** Records claims whose IDs no run uses for other content. */
  void submitClaims(List<Transfer> claims) throws InterruptedException {
    for (List<Transfer> page : splitIntoPages(claims)) {
      List<CompletableFuture<Outcome>> outcomes = page.stream().map(bank::submit).toList();
      for (int index = 0; index < page.size(); index++) {
        if (findReceipt(outcomes.get(index).join()) == null) {
          submitClaim(page.get(index));
        }
      }
    }
  }

  private static CommandFailure createFailure(String detail) {
    return new CommandFailure(
        "this run sent no payment, since the file's claim could not be recorded: " + detail);
  }
}
