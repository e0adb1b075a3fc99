package io.kestrel.cli.file;

import io.kestrel.cli.common.CommandFailure;
import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/**
 * Finds the transactions whose unrecorded UETR version 0.2.0 may have accepted for a payment under
 * a TxId. Such a resend left no claim, so only the content leads to the payment.
 *
 * <p>A bank's first message records the upgrade claim. Only payments before it are candidates, so a
 * transaction with a later settlement date needs no search.
 */
final class AddedUetrSearch {
  private static final Transfer UPGRADE_CLAIM =
      BankLedger.createClaim(TransferIds.deriveId("upgrade", "0.3.0"), "upgrade/0.3.0");
  private static final long MAX_COMPARISON_COUNT = 100_000_000;

  private final LedgerClient bank;
  private final BankLedger ledger;

  /** The IDs and the content keys of the unrecorded transactions that have a UETR. */
  private final TransferIdMap openKeys = new TransferIdMap();

  /** The UETRs whose claim of a TxId has been read, and whose payment has not. */
  private final Set<UUID> claimantIds = new HashSet<>();

  private final Map<UUID, List<TransferReceipt>> candidatesByContent = new HashMap<>();
  private final Map<UUID, TransferReceipt> candidatesById = new HashMap<>();

  AddedUetrSearch(LedgerClient bank) {
    this.bank = bank;
    this.ledger = new BankLedger(bank);
  }

  /** Returns, by a transaction's UETR, a payment that the transaction may be a resend of. */
  Map<UUID, TransferReceipt> findPayments(InstructionSpool spool)
      throws IOException, InterruptedException {
    boolean hasOpenRow = false;
    long earliestMillis = Long.MAX_VALUE;
    spool.startReading();
    while (spool.hasUnreadInstructions()) {
      List<Instruction> rows = spool.readPage();
      if (rows.getFirst().isCsvRow()) {
        return Map.of();
      }
      Map<UUID, TransferReceipt> recorded = ledger.findRows(rows);
      hasOpenRow |= recorded.size() < rows.size();
      for (Instruction row : rows) {
        if (!row.lacksUetr() && !recorded.containsKey(row.transfer().id())) {
          openKeys.putValue(row.transfer().id(), row.line());
          openKeys.putValue(HistorySearch.computeContentKey(row.transfer()), row.line());
          earliestMillis = Math.min(earliestMillis, row.earliestMillis());
        }
      }
    }
    if (!hasOpenRow) {
      return Map.of();
    }
    TransferReceipt claim = ledger.findTransfer(UPGRADE_CLAIM.id());
    if (claim == null) {
      claim = ledger.submitClaim(UPGRADE_CLAIM);
    }
    if (earliestMillis <= InstructionResult.getChainTime(claim).toEpochMilli()) {
      bank.readTransfers(claim.getPosition(), entry -> addFeedEntry(entry, spool));
    }
    return candidatesByContent.isEmpty() ? Map.of() : compareCandidates(spool);
  }

  private void addFeedEntry(TransferReceipt entry, InstructionSpool spool) {
    Transfer transfer = entry.getTransfer();
    UUID claimantId = RowSubmitter.findClaimantId(entry);
    if (claimantId != null) {
      claimantIds.add(claimantId);
    } else if (!claimantIds.remove(transfer.id())
        && entry.getResult() == ResultCode.OK
        && transfer.reference().length >= 2 * TransferIds.REFERENCE_HASH_BYTES
        && !spool.hasId(transfer.id())) {
      UUID contentKey = HistorySearch.computeContentKey(transfer);
      if (openKeys.getValue(contentKey) != TransferIdMap.ABSENT) {
        candidatesByContent.computeIfAbsent(contentKey, _ -> new ArrayList<>()).add(entry);
        candidatesById.put(transfer.id(), entry);
      }
    }
  }

  private Map<UUID, TransferReceipt> compareCandidates(InstructionSpool spool) throws IOException {
    Map<UUID, TransferReceipt> payments = new HashMap<>();
    long comparisonCount = 0;
    spool.startReading();
    while (spool.hasUnreadInstructions()) {
      Instruction row = spool.readInstruction();
      if (openKeys.getValue(row.transfer().id()) == TransferIdMap.ABSENT || keepsTxId(row)) {
        continue;
      }
      List<TransferReceipt> candidates =
          candidatesByContent.getOrDefault(
              HistorySearch.computeContentKey(row.transfer()), List.of());
      comparisonCount += candidates.size();
      if (comparisonCount > MAX_COMPARISON_COUNT) {
        throw new CommandFailure(
            "not sent: over %d comparisons with payments of earlier versions are needed; split the message, or pass --skip-history if they paid none of its transactions"
                .formatted(MAX_COMPARISON_COUNT));
      }
      candidates.stream()
          .filter(candidate -> mayBeResend(row, candidate))
          .findFirst()
          .ifPresent(payment -> payments.put(row.transfer().id(), payment));
    }
    return payments;
  }

  /** Returns whether {@link RowSubmitter} finds the row's payment by its TxId. */
  private boolean keepsTxId(Instruction row) {
    Transfer alias = row.alias();
    TransferReceipt payment = alias == null ? null : candidatesById.get(alias.id());
    return payment != null && RowSubmitter.mayBePaymentOfRow(row, payment);
  }

  private static boolean mayBeResend(Instruction row, TransferReceipt payment) {
    Transfer recorded = payment.getTransfer();
    Transfer expected = row.createTransferWithId(recorded.id());
    if (recorded.equals(expected)) {
      // Version 0.1.0 recorded no details, and a new UETR must resolve a conflict with its
      // payments.
      return !TransferIds.isUetr(recorded.id())
          && !row.getEndToEndId().equals("NOTPROVIDED")
          && row.earliestMillis() <= InstructionResult.getChainTime(payment).toEpochMilli();
    }
    FileTag tag = FileTag.findTag(recorded, expected);
    return tag != null
        && tag.detailsHash() == FileTag.hashDetails(recorded.id(), row.details().text());
  }
}
