package io.kestrel.cli.file;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.kestrel.cli.common.TransferIdConverter;
import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Submits a row so that it is paid under its ID or its alias, and never both.
 *
 * <p>A look-up misses a run that is in flight, and a row without its UETR cannot look that up. So a
 * row with a UETR and a TxId, or with a UUID that lacks its hyphens, first claims its alias. The
 * other form of the row pays under that ID, so the ledger records only one of the two.
 *
 * <p>A row with a {@code ledger_reference} has no {@link FileTag}, so it first records its tag in a
 * claim. Only the file that holds that claim pays the row.
 */
final class RowSubmitter {
  private static final String CLAIM_PREFIX = "alias/";
  private static final int RECORDED_UNDER_ID = 1;
  private static final int RECORDED_UNDER_ALIAS = 2;
  private static final int PAID_BY_OTHER_FILE = 3;

  private final LedgerClient bank;
  private final PaymentMatcher matcher;
  private final TransferIdMap recordedRows = new TransferIdMap();

  RowSubmitter(LedgerClient bank, PaymentMatcher matcher) {
    this.bank = bank;
    this.matcher = matcher;
  }

  /** Returns the ID of the row that claimed {@code receipt}'s ID, or null if it is no claim. */
  static @Nullable UUID findClaimantId(TransferReceipt receipt) {
    if (receipt.getResult() == ResultCode.OK) {
      return null;
    }
    Transfer recorded = receipt.getTransfer();
    String id = new String(recorded.reference(), US_ASCII).replace(CLAIM_PREFIX, "");
    return TransferIdConverter.isUuid(id)
            && recorded.equals(BankLedger.createClaim(recorded.id(), CLAIM_PREFIX + id))
        ? UUID.fromString(id)
        : null;
  }

  /** Finds the rows that need no claim, among them those of version 0.1.0, which made none. */
  void findRecordedRows(BankLedger ledger, InstructionSpool spool) throws IOException {
    spool.startReading();
    while (spool.hasUnreadInstructions()) {
      List<Instruction> page = spool.readPage();
      List<Instruction> rows = page.stream().filter(row -> row.alias() != null).toList();
      Map<UUID, TransferReceipt> aliases =
          ledger.findTransfers(rows.stream().map(row -> requireNonNull(row.alias()).id()).toList());
      for (Instruction row : rows) {
        TransferReceipt receipt = aliases.get(requireNonNull(row.alias()).id());
        if (receipt != null && mayBePaymentOfRow(row, receipt)) {
          recordedRows.putValue(row.transfer().id(), RECORDED_UNDER_ALIAS);
        }
      }
      ledger.findRows(rows).keySet().forEach(id -> recordedRows.putValue(id, RECORDED_UNDER_ID));
      findReferencedRows(ledger, page.stream().filter(row -> !row.acceptsTag()).toList());
    }
  }

  private void findReferencedRows(BankLedger ledger, List<Instruction> rows) {
    Map<UUID, TransferReceipt> payments = ledger.findRows(rows);
    payments.keySet().forEach(id -> recordedRows.putValue(id, RECORDED_UNDER_ID));
    Map<UUID, Instruction> rowsByClaimId = new HashMap<>();
    for (Instruction row : rows) {
      TransferReceipt payment = payments.get(row.transfer().id());
      if (payment != null && matcher.matchReceipt(row, payment) == PaymentMatcher.Match.SAME_FILE) {
        rowsByClaimId.put(matcher.createRowClaim(row).id(), row);
      }
    }
    for (TransferReceipt claim :
        ledger.findTransfers(List.copyOf(rowsByClaimId.keySet())).values()) {
      Instruction row = requireNonNull(rowsByClaimId.get(claim.getTransfer().id()));
      if (!claim.getTransfer().equals(matcher.createRowClaim(row))) {
        recordedRows.putValue(row.transfer().id(), PAID_BY_OTHER_FILE);
      }
    }
  }

  /** A TxId need not be unique beside a UETR, so another transfer under it is no conflict. */
  private static boolean mayBePaymentOfRow(Instruction row, TransferReceipt aliasReceipt) {
    Transfer alias = requireNonNull(row.alias());
    Transfer recorded = aliasReceipt.getTransfer();
    return aliasReceipt.getResult() == ResultCode.OK
        && (row.isCsvRow() || recorded.equals(alias) || FileTag.findTag(recorded, alias) != null);
  }

  /** An alias or a claim is selected only if its ID is recorded, so its submission pays nothing. */
  Transfer selectTransfer(Instruction row) {
    return switch (recordedRows.getValue(row.transfer().id())) {
      case RECORDED_UNDER_ALIAS -> requireNonNull(row.alias());
      case PAID_BY_OTHER_FILE -> matcher.createRowClaim(row);
      default -> matcher.createTransfer(row);
    };
  }

  CompletableFuture<Outcome> submitRow(Instruction row) {
    if (row.acceptsTag() || recordedRows.getValue(row.transfer().id()) != TransferIdMap.ABSENT) {
      return submitPayment(row);
    }
    return bank.submit(matcher.createRowClaim(row))
        .thenCompose(
            outcome ->
                outcome instanceof Outcome.Saved
                    ? submitPayment(row)
                    : CompletableFuture.completedFuture(outcome));
  }

  private CompletableFuture<Outcome> submitPayment(Instruction row) {
    Transfer transfer = selectTransfer(row);
    if (!row.claimsAlias() || recordedRows.getValue(row.transfer().id()) != TransferIdMap.ABSENT) {
      return bank.submit(transfer);
    }
    return bank.submit(
            BankLedger.createClaim(requireNonNull(row.alias()).id(), CLAIM_PREFIX + transfer.id()))
        .thenCompose(
            outcome ->
                switch (outcome) {
                  case Outcome.Saved _ -> bank.submit(transfer);
                  case Outcome.Conflict(TransferReceipt receipt)
                      when !mayBePaymentOfRow(row, receipt) ->
                      bank.submit(transfer);
                  default -> CompletableFuture.completedFuture(outcome);
                });
  }
}
