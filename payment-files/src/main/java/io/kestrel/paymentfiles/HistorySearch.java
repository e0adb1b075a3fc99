package io.kestrel.paymentfiles;

import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Searches the bank's feed for payments of version 0.1.0, which recorded no claims. */
final class HistorySearch {

  private final LedgerClient bank;
  private final boolean isSkipped;
  private final Consumer<String> progressListener;

  HistorySearch(LedgerClient bank, boolean isSkipped, Consumer<String> progressListener) {
    this.bank = bank;
    this.isSkipped = isSkipped;
    this.progressListener = progressListener;
  }

  /**
   * Returns the contents of the rows of the name of {@code batch} that the ledger has and the file
   * lacks. An entry's ID proves that, so no option overrides it. If the name {@code hasClaim}, that
   * shows any row which only an {@link OccurrenceSearch} would find.
   */
  List<Transfer> findRemovedRows(NamedBatch batch, InstructionSpool spool, boolean hasClaim) {
    Map<UUID, Transfer> rowsByContent = new LinkedHashMap<>();
    OccurrenceSearch occurrences = new OccurrenceSearch(batch, spool, progressListener);
    bank.readTransfers(
        receipt -> {
          if (batch.isRemovedRow(receipt.getTransfer())) {
            rowsByContent.putIfAbsent(
                computeContentKey(receipt.getTransfer()), receipt.getTransfer());
          } else if (!isSkipped && !hasClaim && rowsByContent.isEmpty()) {
            occurrences.addFeedEntry(receipt);
          }
        });
    return rowsByContent.isEmpty()
        ? occurrences.findRemovedContent().stream().toList()
        : List.copyOf(rowsByContent.values());
  }

  /**
   * Returns, by the ID of a transaction without a UETR, the entries that may have paid it under
   * one.
   */
  Map<UUID, CandidatePayments> findDroppedUetrs(BankLedger ledger, InstructionSpool spool)
      throws IOException {
    if (isSkipped) {
      return Map.of();
    }
    PaymentMatcher matcher = new PaymentMatcher(spool.getFileHash());
    // The IDs and the content keys of the transactions whose TxId is unused or another payment's.
    TransferIdMap openKeys = new TransferIdMap();
    Map<UUID, TransferReceipt> paymentsByRowId = new HashMap<>();
    boolean hasOpenRow = false;
    spool.startReading();
    while (spool.hasUnreadInstructions()) {
      List<Instruction> rows = spool.readPage().stream().filter(Instruction::lacksUetr).toList();
      PaymentLookup lookup = new PaymentLookup(ids -> Optional.of(ledger.findTransfers(ids)));
      lookup.readPayments(rows);
      for (Instruction row : rows) {
        TransferReceipt payment = lookup.findEntry(lookup.findPaymentId(row));
        if (lookup.isAbsent(row.transfer().id())
            || (payment != null
                && matcher.matchReceipt(row, payment, null)
                    == PaymentMatcher.Match.OTHER_PAYMENT)) {
          openKeys.putValue(row.transfer().id(), row.line());
          openKeys.putValue(computeContentKey(row.transfer()), row.line());
          hasOpenRow = true;
          if (payment != null) {
            paymentsByRowId.put(row.transfer().id(), payment);
          }
        }
      }
    }
    if (!hasOpenRow) {
      return Map.of();
    }
    Map<UUID, List<TransferReceipt>> candidates = new HashMap<>();
    bank.readTransfers(
        receipt -> {
          Transfer transfer = receipt.getTransfer();
          // Version 0.1.0 accepted any UUID as a UETR, so the form of the ID excludes no payment.
          // A failed one without a UETR is no candidate, since a new TxId replaces it.
          if ((receipt.getResult() == ResultCode.OK || TransferIds.isUetr(transfer.id()))
              && transfer.reference().length == 2 * TransferIds.REFERENCE_HASH_BYTES
              && !spool.hasId(transfer.id())
              && openKeys.getValue(computeContentKey(transfer)) != TransferIdMap.ABSENT) {
            candidates
                .computeIfAbsent(computeContentKey(transfer), _ -> new ArrayList<>())
                .add(receipt);
          }
        });
    Map<UUID, CandidatePayments> matches = new HashMap<>();
    spool.startReading();
    while (!candidates.isEmpty() && spool.hasUnreadInstructions()) {
      Instruction row = spool.readInstruction();
      if (openKeys.getValue(row.transfer().id()) != TransferIdMap.ABSENT) {
        Stream<TransferReceipt> entries =
            candidates.getOrDefault(computeContentKey(row.transfer()), List.of()).stream()
                .filter(receipt -> hasEqualContent(row, receipt.getTransfer()));
        matches.computeIfAbsent(
            row.transfer().id(),
            id -> CandidatePayments.collectEntries(entries, paymentsByRowId.get(id)));
      }
    }
    return matches;
  }

  /** Returns the result of {@link AddedUetrSearch}. */
  Map<UUID, CandidatePayments> findAddedUetrs(InstructionSpool spool)
      throws IOException, InterruptedException {
    Map<UUID, CandidatePayments> payments = new HashMap<>();
    if (!isSkipped) {
      payments.putAll(new AddedUetrSearch(bank, /* lacksUetr= */ false).findPayments(spool));
      new AddedUetrSearch(bank, /* lacksUetr= */ true)
          .findPayments(spool)
          .forEach((id, found) -> payments.merge(id, found, CandidatePayments::mergeEntries));
    }
    return payments;
  }

  static UUID computeContentKey(Transfer transfer) {
    return TransferIds.deriveFromBatch("", transfer, 0);
  }

  /** The date decides nothing, since a resend may have a later one. */
  private static boolean hasEqualContent(Instruction row, Transfer recorded) {
    return recorded.equals(row.withAlias(recorded.id()).alias());
  }
}
