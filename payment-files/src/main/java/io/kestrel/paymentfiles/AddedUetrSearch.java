package io.kestrel.paymentfiles;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.kestrel.client.TransferReceipt;
import io.kestrel.command.CommandFailure;
import io.kestrel.protocol.entry.ResultCode;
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
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the transactions whose unrecorded ID version 0.2.0 may have seen in a resend: a UETR for a
 * payment under a TxId, or a TxId for one under a UETR. Such a resend left no claim, so only the
 * content leads to the payment.
 *
 * <p>The candidates are the payments that no claim of their run or row precedes. One that certainly
 * has the other kind of ID matches at any date and with any details. A version 4 ID without a claim
 * may be of either kind, so its payment matches only an exact copy.
 */
final class AddedUetrSearch {
  private static final Transfer UPGRADE_CLAIM =
      BankLedger.createClaim(TransferIds.deriveId("upgrade", "0.3.0"), "upgrade/0.3.0");

  private static final Pattern PACS_REFERENCE =
      Pattern.compile("[0-9a-f]{%d}(/file:.*)?".formatted(2 * TransferIds.REFERENCE_HASH_BYTES));
  private static final long MAX_COMPARISON_COUNT = 100_000_000;

  private final LedgerClient bank;
  private final BankLedger ledger;

  /** Selects the transactions that this search covers. */
  private final boolean lacksUetr;

  /** The IDs and the content keys of those that are unrecorded. */
  private final TransferIdMap openKeys = new TransferIdMap();

  /** The UETRs whose claim of a TxId has been read, and whose payment has not. */
  private final Set<UUID> claimantIds = new HashSet<>();

  /** The claims of rows whose payment has not been read. */
  private final Set<UUID> rowClaimIds = new HashSet<>();

  private final Set<UUID> runClaimIds = new HashSet<>();

  private final Map<UUID, List<TransferReceipt>> candidatesByContent = new HashMap<>();

  /** The IDs of the candidates that match whatever their details. */
  private final Set<UUID> otherKindIds = new HashSet<>();

  /** The IDs that {@link #removePaymentsWithAddedUetr} has removed from those. */
  private final Set<UUID> idsWithAddedUetr = new HashSet<>();

  /** By a candidate's details hash, its salt: the TxId that it shares with an earlier entry. */
  private final Map<Long, UUID> sharedSalts = new HashMap<>();

  /** How many entries of the feed may have the ID of a TxId. */
  private long saltCount;

  private long earliestMillis = Long.MAX_VALUE;

  AddedUetrSearch(LedgerClient bank, boolean lacksUetr) {
    this.lacksUetr = lacksUetr;
    this.bank = bank;
    this.ledger = new BankLedger(bank);
  }

  /** Returns, by a transaction's ID, the payments that the transaction may be a resend of. */
  Map<UUID, CandidatePayments> findPayments(InstructionSpool spool)
      throws IOException, InterruptedException {
    boolean hasOpenRow = false;
    spool.startReading();
    while (spool.hasUnreadInstructions()) {
      List<Instruction> page = spool.readPage();
      if (page.getFirst().isCsvRow()) {
        return Map.of();
      }
      List<Instruction> rows = filterCoveredRows(page);
      Map<UUID, TransferReceipt> recorded = ledger.findRows(rows);
      hasOpenRow |= recorded.size() < rows.size();
      for (Instruction row : rows) {
        if (!recorded.containsKey(row.transfer().id())) {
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
    boolean mayHaveCopy = earliestMillis <= InstructionResult.getChainTime(claim).toEpochMilli();
    bank.readTransfers(entry -> addFeedEntry(entry, spool, mayHaveCopy));
    return candidatesByContent.isEmpty() ? Map.of() : compareCandidates(spool);
  }

  /** Both searches cover a transaction that has dropped the UETR with which it was held back. */
  private List<Instruction> filterCoveredRows(List<Instruction> page) {
    List<Instruction> rowsWithoutUetr = page.stream().filter(Instruction::lacksUetr).toList();
    if (lacksUetr) {
      return rowsWithoutUetr;
    }
    Map<UUID, TransferReceipt> claims =
        ledger.findTransfers(
            rowsWithoutUetr.stream()
                .map(row -> RowSubmitter.derivePendingClaimId(row.transfer()))
                .toList());
    return page.stream()
        .filter(
            row ->
                !row.lacksUetr()
                    || claims.containsKey(RowSubmitter.derivePendingClaimId(row.transfer())))
        .toList();
  }

  private void addFeedEntry(TransferReceipt entry, InstructionSpool spool, boolean mayHaveCopy) {
    saltCount += mayHaveTransactionId(entry) ? 1 : 0;
    Transfer transfer = entry.getTransfer();
    UUID claimantId = RowSubmitter.findClaimantId(entry);
    if (claimantId != null) {
      claimantIds.add(claimantId);
      return;
    }
    if (PaymentMatcher.isRowClaim(transfer)) {
      rowClaimIds.add(transfer.id());
      return;
    }
    if (RunClaims.isFirstRunClaim(transfer)) {
      runClaimIds.add(transfer.id());
      return;
    }
    boolean isUnderUetr = claimantIds.remove(transfer.id()) && TransferIds.isUetr(transfer.id());
    // A failed entry is no candidate for a new UETR, since its replacement has one.
    if (rowClaimIds.remove(PaymentMatcher.deriveRowClaimId(transfer.id()))
        || (!lacksUetr && entry.getResult() != ResultCode.OK)
        || !hasPacsReference(transfer)
        || hasRunClaim(transfer)) {
      return;
    }
    boolean isUnderTxId = TransferIds.isFromTransactionId(transfer.id());
    boolean hasOtherIdKind = lacksUetr ? isUnderUetr : isUnderTxId;
    UUID contentKey = HistorySearch.computeContentKey(transfer);
    boolean mayBeCopy =
        mayHaveCopy || earliestMillis <= InstructionResult.getChainTime(entry).toEpochMilli();
    if ((hasOtherIdKind || (mayBeCopy && !isUnderUetr && !isUnderTxId))
        && !spool.hasId(transfer.id())
        && openKeys.getValue(contentKey) != TransferIdMap.ABSENT) {
      candidatesByContent.computeIfAbsent(contentKey, _ -> new ArrayList<>()).add(entry);
      if (hasOtherIdKind) {
        otherKindIds.add(transfer.id());
      }
    }
  }

  private boolean hasRunClaim(Transfer payment) {
    FileTag tag = FileTag.parseTag(payment);
    return tag != null && runClaimIds.contains(RunClaims.deriveFirstRunClaimId(tag.fileHash()));
  }

  private Map<UUID, CandidatePayments> compareCandidates(InstructionSpool spool)
      throws IOException {
    if (lacksUetr) {
      findSharedSalts(spool);
    } else {
      removePaymentsWithAddedUetr();
    }
    Map<UUID, CandidatePayments> payments = new HashMap<>();
    long comparisonCount = 0;
    spool.startReading();
    while (spool.hasUnreadInstructions()) {
      for (Instruction row : filterNewRows(spool.readPage())) {
        List<TransferReceipt> candidates = listCandidates(row);
        comparisonCount += candidates.size();
        checkComparisonCount(comparisonCount);
        Stream<TransferReceipt> entries =
            candidates.stream().filter(candidate -> mayBeResend(row, candidate.getTransfer()));
        payments.computeIfAbsent(
            row.transfer().id(), _ -> CandidatePayments.collectEntries(entries, null));
      }
    }
    return payments;
  }

  private List<TransferReceipt> listCandidates(Instruction row) {
    return candidatesByContent.getOrDefault(
        HistorySearch.computeContentKey(row.transfer()), List.of());
  }

  private static void checkComparisonCount(long comparisonCount) {
    if (comparisonCount > MAX_COMPARISON_COUNT) {
      throw new CommandFailure(
          "not sent: over %d comparisons with payments of earlier versions are needed; split the message, or pass --skip-history if they paid none of its transactions"
              .formatted(MAX_COMPARISON_COUNT));
    }
  }

  /** Version 0.2.0 recorded no claim for a TxId that an earlier claim or payment had. */
  private void findSharedSalts(InstructionSpool spool) throws IOException {
    Set<String> detailsTexts = new HashSet<>();
    Set<Long> detailsHashes = new HashSet<>();
    long comparisonCount = 0;
    spool.startReading();
    while (spool.hasUnreadInstructions()) {
      for (Instruction row : filterNewRows(spool.readPage())) {
        for (TransferReceipt candidate : listCandidates(row)) {
          FileTag tag = findTagOfPossibleCopy(row, candidate);
          if (tag != null) {
            detailsTexts.add(row.details().text());
            detailsHashes.add(tag.detailsHash());
          }
          checkComparisonCount(++comparisonCount + detailsTexts.size() * saltCount);
        }
      }
    }
    if (detailsTexts.isEmpty()) {
      return;
    }
    bank.readTransfers(
        entry -> {
          if (mayHaveTransactionId(entry)) {
            UUID salt = entry.getTransfer().id();
            detailsTexts.stream()
                .map(text -> FileTag.hashDetails(salt, text))
                .filter(detailsHashes::contains)
                .forEach(hash -> sharedSalts.put(hash, salt));
          }
        });
  }

  /** A copy has the payment's settlement date, and no version with tags paid before that date. */
  private @Nullable FileTag findTagOfPossibleCopy(Instruction row, TransferReceipt candidate) {
    Transfer recorded = candidate.getTransfer();
    return otherKindIds.contains(recorded.id())
            || InstructionResult.getChainTime(candidate).toEpochMilli() < row.earliestMillis()
        ? null
        : FileTag.findTag(recorded, row.createTransferWithId(recorded.id()));
  }

  private static boolean mayHaveTransactionId(TransferReceipt entry) {
    return RowSubmitter.findClaimantId(entry) != null || hasPacsReference(entry.getTransfer());
  }

  private static boolean hasPacsReference(Transfer transfer) {
    return PACS_REFERENCE.matcher(new String(transfer.reference(), US_ASCII)).matches();
  }

  /** A claim names the one UETR of such a payment. */
  private void removePaymentsWithAddedUetr() {
    PaymentLookup lookup = new PaymentLookup(ids -> Optional.of(ledger.findTransfers(ids)));
    AddedUetrClaims.readChains(
        otherKindIds.stream().map(AddedUetrClaims::createForPayment).toList(), lookup);
    otherKindIds.stream()
        .filter(id -> AddedUetrClaims.createForPayment(id).findWinnerId(lookup) != null)
        .forEach(idsWithAddedUetr::add);
    otherKindIds.removeAll(idsWithAddedUetr);
  }

  /** Returns the open rows for whose TxId {@link RowSubmitter} finds no payment. */
  private List<Instruction> filterNewRows(List<Instruction> page) {
    List<Instruction> rows =
        page.stream()
            .filter(row -> openKeys.getValue(row.transfer().id()) != TransferIdMap.ABSENT)
            .toList();
    Map<UUID, TransferReceipt> aliases =
        ledger.findTransfers(
            rows.stream()
                .flatMap(row -> Stream.ofNullable(row.alias()))
                .map(Transfer::id)
                .toList());
    return rows.stream()
        .filter(
            row -> {
              Transfer alias = row.alias();
              TransferReceipt entry = alias == null ? null : aliases.get(alias.id());
              return entry == null || !RowSubmitter.mayBePaymentOfRow(row, entry);
            })
        .toList();
  }

  private boolean mayBeResend(Instruction row, Transfer recorded) {
    Transfer expected = row.createTransferWithId(recorded.id());
    FileTag tag = FileTag.findTag(recorded, expected);
    // The UETR that the row has dropped may be the one that a claim names.
    if (otherKindIds.contains(recorded.id())
        || (row.lacksUetr() && idsWithAddedUetr.contains(recorded.id()))) {
      return tag != null || recorded.equals(expected);
    }
    if (tag == null) {
      return false;
    }
    UUID salt = sharedSalts.getOrDefault(tag.detailsHash(), recorded.id());
    return tag.detailsHash() == FileTag.hashDetails(salt, row.details().text());
  }
}
